#include "capture/decoding/link_decoder.h"

#include <algorithm>

#include "capture/files/packet_reader.h"

namespace trafmat {
namespace {

// Each read_ function below consumes one header and returns the EtherType of what follows.
using EtherType = std::uint16_t;
constexpr EtherType kMinEtherType = 0x0600;  // A smaller value is an IEEE 802.3 length.
constexpr EtherType kIpv4 = 0x0800;
constexpr EtherType kTrill = 0x22F3;
constexpr EtherType kBridgedEthernet = 0x6558;
constexpr EtherType kVlan = 0x8100;
constexpr EtherType kIpv6 = 0x86DD;
constexpr EtherType kMpls = 0x8847;
constexpr EtherType kMplsMulticast = 0x8848;
constexpr EtherType kPppoeSession = 0x8864;
constexpr EtherType kJumboLlc = 0x8870;
constexpr EtherType kServiceVlan = 0x88A8;
constexpr EtherType kMacsec = 0x88E5;
constexpr EtherType kBackboneBridge = 0x88E7;
constexpr EtherType kFabricPath = 0x8903;
constexpr EtherType kCiscoMetadata = 0x8909;
constexpr EtherType kVnTag = 0x8926;
constexpr EtherType kHsrTag = 0x892F;
constexpr EtherType kPortExtensionTag = 0x893F;
constexpr EtherType kServiceHeader = 0x894F;
constexpr EtherType kCiscoTimestampTag = 0x8988;
constexpr EtherType kLegacyServiceVlan1 = 0x9100;
constexpr EtherType kLegacyServiceVlan2 = 0x9200;
constexpr EtherType kLegacyServiceVlan3 = 0x9300;
constexpr EtherType kArista = 0xD28B;
constexpr EtherType kRedundancyTag = 0xF1C1;
// Values that no protocol has.
constexpr EtherType kOpaquePayload = 0xFFFE;  // It may contain IP.
constexpr EtherType kOtherProtocol = 0xFFFF;

constexpr std::size_t kMacAddressPairBytes = 12;

// For links that identify the protocol only by the IP version field.
EtherType peek_ip_version(const PacketReader& reader, EtherType fallback) {
  const ByteSpan bytes = reader.get_remaining();
  if (bytes.empty() || bytes[0] >> 4 == 4) {
    return kIpv4;
  }
  return bytes[0] >> 4 == 6 ? kIpv6 : fallback;
}

// IEEE 802.2 carries an EtherType only in a SNAP header with an organization code of 0 (RFC 1042)
// or 0xF8 (IEEE 802.1H).
EtherType read_llc(PacketReader& reader) {
  if (reader.read_u16() != 0xAAAA) {
    return kOtherProtocol;
  }
  const std::uint32_t control_and_organization = reader.read_u32();
  const bool has_ether_type =
      control_and_organization == 0x03000000 || control_and_organization == 0x030000F8;
  return has_ether_type ? reader.read_u16() : kOtherProtocol;
}

EtherType read_type_or_length(PacketReader& reader) {
  const EtherType type = reader.read_u16();
  return type >= kMinEtherType ? type : read_llc(reader);
}

EtherType read_linux_cooked(PacketReader& reader, std::size_t protocol_offset,
                            std::size_t header_bytes) {
  constexpr EtherType kLinuxLlc = 0x0004;
  reader.skip_bytes(protocol_offset);
  const EtherType type = reader.read_u16();
  reader.skip_bytes(header_bytes - protocol_offset - sizeof(type));
  return type == kLinuxLlc ? read_llc(reader) : type;
}

// Reads a small 32-bit value in either byte order.
std::uint32_t read_host_order_code(PacketReader& reader) {
  const std::uint32_t code = reader.read_u32();
  return std::min(code, boost::endian::endian_reverse(code));
}

EtherType read_bsd_loopback(PacketReader& reader) {
  switch (read_host_order_code(reader)) {
    case 2:
      return kIpv4;
    case 24:  // AF_INET6 on NetBSD and OpenBSD, FreeBSD, and macOS.
    case 28:
    case 30:
      return kIpv6;
    default:
      return kOtherProtocol;
  }
}

EtherType read_tag(PacketReader& reader, std::size_t tag_bytes) {
  reader.skip_bytes(tag_bytes);
  return read_type_or_length(reader);
}

EtherType read_ethernet(PacketReader& reader) { return read_tag(reader, kMacAddressPairBytes); }

EtherType read_ppp(PacketReader& reader) {
  if (as_string_view(reader.get_remaining()).starts_with('\xff')) {
    reader.skip_bytes(2);  // The optional address and control fields.
  }
  unsigned protocol = reader.read_u8();
  if (protocol % 2 == 0) {  // An odd first byte is a compressed protocol field.
    protocol = protocol << 8 | reader.read_u8();
  }
  switch (protocol) {
    case 0x0021:
      return kIpv4;
    case 0x0057:
      return kIpv6;
    case 0x0281:
    case 0x0283:
      return kMpls;
    default:
      return kOtherProtocol;
  }
}

// Captures of serial links mix up PPP and Cisco HDLC, which their address fields tell apart.
EtherType read_serial(PacketReader& reader, bool is_cisco_by_default) {
  const std::uint8_t address = PacketReader(reader).read_u8();
  if (address == 0x0F || address == 0x8F || (is_cisco_by_default && address != 0xFF)) {
    return static_cast<EtherType>(reader.read_u32());
  }
  return read_ppp(reader);
}

EtherType read_juniper(PacketReader& reader, bool is_ethernet) {
  constexpr std::uint32_t kMagic = 0x4D4743;
  constexpr std::uint32_t kHasExtensions = 0x80;
  constexpr std::uint32_t kLacksLinkHeader = 0x02;
  const std::uint32_t magic_and_flags = reader.read_u32();
  if (magic_and_flags >> 8 != kMagic) {
    return kOtherProtocol;
  }
  if ((magic_and_flags & kHasExtensions) != 0) {
    reader.skip_bytes(reader.read_u16());
  }
  if ((magic_and_flags & kLacksLinkHeader) == 0) {
    return is_ethernet ? read_ethernet(reader) : read_serial(reader, false);
  }
  switch (read_host_order_code(reader)) {
    case 2:
    case 3:  // After the last label was removed.
      return kIpv4;
    case 6:
    case 7:
      return kIpv6;
    case 4:
    case 5:
    case 8:
      return kMpls;
    default:
      return kOtherProtocol;
  }
}

EtherType read_arista_header(PacketReader& reader) {
  constexpr std::uint16_t kTimestampSubtype = 1;
  if (reader.read_u16() != kTimestampSubtype) {
    return kOpaquePayload;
  }
  switch (reader.read_u16() & 0xF0) {  // The other digits are the time scale and the hardware.
    case 0x10:
      return read_tag(reader, 8);
    case 0x20:
      return read_tag(reader, 6);
    default:
      return kOpaquePayload;
  }
}

EtherType read_macsec(PacketReader& reader) {
  constexpr std::uint8_t kHasChannelId = 0x20;
  constexpr std::uint8_t kEncrypted = 0x08;
  const std::uint8_t control = reader.read_u8();
  if ((control & kEncrypted) != 0) {
    return kOpaquePayload;
  }
  return read_tag(reader, (control & kHasChannelId) != 0 ? 13 : 5);
}

EtherType read_service_header(PacketReader& reader) {
  const std::uint32_t base = reader.read_u32();
  const std::size_t word_count = std::max<std::size_t>(base >> 16 & 0x3F, 1);
  reader.skip_bytes(4 * (word_count - 1));
  switch (base & 0xFF) {
    case 1:
      return kIpv4;
    case 2:
      return kIpv6;
    case 3:
      return kBridgedEthernet;
    case 5:
      return kMpls;
    default:
      return kOpaquePayload;
  }
}

// Returns whether `bytes` is an Ethernet frame with an intact IPv4 header after any VLAN tags.
bool is_ethernet_with_ipv4(ByteSpan bytes) {
  PacketReader reader(bytes);
  EtherType type = read_ethernet(reader);
  while (type == kVlan || type == kServiceVlan) {
    type = read_tag(reader, 2);
  }
  return type == kIpv4 && has_ipv4_checksum(reader.get_remaining());
}

// Returns whether an IP packet of `total_bytes` fills `wire_bytes`, apart from a frame check
// sequence, a trailer or the padding of a short frame.
bool fills_frame(std::size_t total_bytes, std::size_t wire_bytes) {
  constexpr std::size_t kMaxTrailerBytes = 32;
  return total_bytes >= kMinIpv4HeaderBytes && total_bytes <= wire_bytes &&
         wire_bytes - total_bytes <= kMaxTrailerBytes;
}

// A mirror session that truncates packets leaves no trace of their size. Returns whether `bytes`
// begins with an IPv6 header whose addresses are in ranges that routed packets use.
bool is_truncated_ipv6(ByteSpan bytes, std::size_t wire_bytes) {
  const auto is_unicast = [](std::uint8_t first_byte) {
    return first_byte >> 5 == 1 || first_byte >> 1 == 0xFC >> 1;  // 2000::/3 or fc00::/7.
  };
  return bytes.size() > 24 &&
         kIpv6HeaderBytes + boost::endian::load_big_u16(&bytes[4]) > wire_bytes &&
         is_unicast(bytes[8]) && (is_unicast(bytes[24]) || bytes[24] == 0xFF);
}

// Labels do not name their payload, and a pseudowire without a control word begins with a MAC
// address, whose first digit can be an IP version. Returns kBridgedEthernet for anything but IP.
EtherType identify_mpls_payload(ByteSpan bytes, std::size_t uncaptured_bytes) {
  const EtherType type = peek_ip_version(PacketReader(bytes), kBridgedEthernet);
  if (bytes.size() < kMinIpv4HeaderBytes || type == kBridgedEthernet) {
    return type;
  }
  const std::size_t wire_bytes = bytes.size() + uncaptured_bytes;
  // Checksum offload and address rewriting leave wrong checksums in genuine headers. The usual
  // first byte, 0x45, would be a MAC multicast prefix that no protocol uses.
  const bool is_intact =
      type == kIpv4
          ? bytes[0] == 0x45 || has_ipv4_checksum(bytes) ||
                (has_ipv4_version_and_length(bytes) &&
                 fills_frame(boost::endian::load_big_u16(&bytes[2]), wire_bytes))
          : fills_frame(kIpv6HeaderBytes + boost::endian::load_big_u16(&bytes[4]), wire_bytes) ||
                is_truncated_ipv6(bytes, wire_bytes);
  return is_intact && !is_ethernet_with_ipv4(bytes) ? type : kBridgedEthernet;
}

// A control word (RFC 4385) begins with the digit 0, as many MAC addresses do.
EtherType read_pseudowire(PacketReader& reader) {
  constexpr std::size_t kControlWordBytes = 4;
  const ByteSpan bytes = reader.get_remaining();
  const bool may_have_control_word =
      bytes.size() > kControlWordBytes && bytes[0] >> 4 == 0 && !is_ethernet_with_ipv4(bytes);
  // Ethernet's control word has only a sequence number (RFC 4448).
  if (may_have_control_word && ((bytes[0] == 0 && bytes[1] == 0) ||
                                is_ethernet_with_ipv4(bytes.subspan(kControlWordBytes)))) {
    reader.skip_bytes(kControlWordBytes);
  }
  return kBridgedEthernet;
}

EtherType read_mpls_stack(PacketReader& reader, std::size_t uncaptured_bytes, bool decapsulates) {
  constexpr std::uint32_t kBottomOfStack = 0x100;
  while ((reader.read_u32() & kBottomOfStack) == 0 && !reader.is_overrun()) {
  }
  const EtherType type = identify_mpls_payload(reader.get_remaining(), uncaptured_bytes);
  return type == kBridgedEthernet && decapsulates ? read_pseudowire(reader) : type;
}

EtherType read_link_header(LinkLayer link_layer, PacketReader& reader) {
  switch (link_layer) {
    [[likely]] case LinkLayer::kEthernet:
      return read_ethernet(reader);
    case LinkLayer::kRawIp:
      return peek_ip_version(reader, kIpv4);
    case LinkLayer::kIpv4:
      return kIpv4;
    case LinkLayer::kIpv6:
      return kIpv6;
    case LinkLayer::kBsdLoopback:
      return read_bsd_loopback(reader);
    case LinkLayer::kLinuxSll:
      return read_linux_cooked(reader, 14, 16);
    case LinkLayer::kLinuxSll2:
      return read_linux_cooked(reader, 0, 20);
    case LinkLayer::kPpp:
    case LinkLayer::kCiscoHdlc:
      return read_serial(reader, link_layer == LinkLayer::kCiscoHdlc);
    case LinkLayer::kPppoe:
      return kPppoeSession;
    case LinkLayer::kJuniperEthernet:
    case LinkLayer::kJuniperSerial:
      return read_juniper(reader, link_layer == LinkLayer::kJuniperEthernet);
    case LinkLayer::kErf:  // CaptureParser unwraps the supported types of record.
      return kOpaquePayload;
    case LinkLayer::kOther:
      break;
    case LinkLayer::kMpls:
      return kMpls;
  }
  return kOtherProtocol;
}

// Returns nullopt unless `type` is a header that precedes the network header.
std::optional<EtherType> read_encapsulation(EtherType type, PacketReader& reader,
                                            std::size_t uncaptured_bytes, bool decapsulates) {
  switch (type) {
    case kVlan:
    case kServiceVlan:
    case kLegacyServiceVlan1:
    case kLegacyServiceVlan2:
    case kLegacyServiceVlan3:
      return read_tag(reader, 2);
    case kVnTag:
    case kHsrTag:
    case kRedundancyTag:
      return read_tag(reader, 4);
    case kPortExtensionTag:
    case kCiscoTimestampTag:
      return read_tag(reader, 6);
    case kCiscoMetadata:  // A version, and the length of the options in words.
      return read_tag(reader, std::size_t{reader.read_u16() & 0xFFU} * 4);
    case kFabricPath:
      return read_tag(reader, 2 + kMacAddressPairBytes);
    case kBackboneBridge:
      return read_tag(reader, 4 + kMacAddressPairBytes);
    case kArista:
      return read_arista_header(reader);
    case kMacsec:
      return read_macsec(reader);
    case kJumboLlc:
      return read_llc(reader);
    case kMpls:
    case kMplsMulticast:
      return read_mpls_stack(reader, uncaptured_bytes, decapsulates);
    case kPppoeSession:
      reader.skip_bytes(6);
      return read_ppp(reader);
    case kBridgedEthernet:
      return decapsulates ? read_ethernet(reader) : kOpaquePayload;
    case kServiceHeader:
      return decapsulates ? read_service_header(reader) : kOpaquePayload;
    case kTrill:  // The first word has the length of the options, which follow two nicknames.
      return decapsulates ? read_tag(reader, std::size_t{reader.read_u16() >> 6 & 0x1FU} * 4 + 4 +
                                                 kMacAddressPairBytes)
                          : kOpaquePayload;
    default:
      return std::nullopt;
  }
}

HeaderStatus classify_payload(EtherType type, ByteSpan bytes) {
  switch (type) {
    [[likely]] case kIpv4:
      if (bytes.size() < kMinIpv4HeaderBytes) {
        return HeaderStatus::kTruncated;
      }
      return has_ipv4_version_and_length(bytes) ? HeaderStatus::kValid : HeaderStatus::kMalformed;
    case kIpv6:
      return HeaderStatus::kIpv6;
    case kOpaquePayload:
      return HeaderStatus::kUnsupportedEncapsulation;
    default:
      return HeaderStatus::kNotIp;
  }
}

EtherType read_first_release_link_header(LinkLayer link_layer, PacketReader& reader) {
  if (link_layer == LinkLayer::kCiscoHdlc) {
    return static_cast<EtherType>(reader.read_u32());
  }
  return link_layer == LinkLayer::kPpp ? read_ppp(reader) : read_link_header(link_layer, reader);
}

}  // namespace

NetworkPacket find_first_release_packet(const CapturedPacket& packet) {
  PacketReader reader(packet.bytes);
  EtherType type = read_first_release_link_header(packet.link_layer, reader);
  // An overrun yields kOtherProtocol.
  while (type == kVlan || type == kServiceVlan || type == kLegacyServiceVlan1 ||
         type == kLegacyServiceVlan2 || type == kPppoeSession) {
    type = read_encapsulation(type, reader, 0, false).value_or(kOtherProtocol);
  }
  if (type == kMpls || type == kMplsMulticast) {
    read_mpls_stack(reader, 0, false);
    type = peek_ip_version(reader, kOpaquePayload);
  } else if (type == kTrill || type == kBridgedEthernet || type == kMacsec ||
             type == kBackboneBridge || type == kServiceHeader) {
    type = kOpaquePayload;
  }
  const ByteSpan bytes = reader.get_remaining();
  return {reader.is_overrun() ? HeaderStatus::kTruncated : classify_payload(type, bytes), bytes,
          packet.get_uncaptured_bytes()};
}

// Flattened so that the PacketReader stays in registers.
[[gnu::flatten]] NetworkPacket find_network_packet(const CapturedPacket& packet,
                                                   bool decapsulates) {
  const std::size_t uncaptured_bytes = packet.get_uncaptured_bytes();
  PacketReader reader(packet.bytes);
  EtherType type = read_link_header(packet.link_layer, reader);
  // Every iteration consumes bytes or yields kOpaquePayload, so the loop terminates.
  while (type != kIpv4 && !reader.is_overrun()) {
    const std::optional<EtherType> next =
        read_encapsulation(type, reader, uncaptured_bytes, decapsulates);
    if (!next) {
      break;
    }
    type = *next;
  }
  const ByteSpan bytes = reader.get_remaining();
  return {reader.is_overrun() ? HeaderStatus::kTruncated : classify_payload(type, bytes), bytes,
          uncaptured_bytes};
}

std::size_t count_mtu_overhead_bytes(const CapturedPacket& packet) {
  PacketReader reader(packet.bytes);
  std::size_t overhead_bytes = 0;
  for (std::optional type = read_link_header(packet.link_layer, reader);
       type && !reader.is_overrun();) {
    const bool is_overhead = type == kPppoeSession || type == kMpls || type == kMplsMulticast;
    const std::size_t remaining_bytes = reader.get_remaining().size();
    type = read_encapsulation(*type, reader, packet.get_uncaptured_bytes(), false);
    overhead_bytes += is_overhead ? remaining_bytes - reader.get_remaining().size() : 0;
  }
  return overhead_bytes;
}

}  // namespace trafmat
