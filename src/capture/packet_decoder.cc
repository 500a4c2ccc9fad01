#include "capture/packet_decoder.h"

#include <algorithm>

#include "capture/byte_reader.h"

namespace trafmat {
namespace {

// Each read_ function below consumes one header and returns the EtherType of what follows.
// All are inlined so that the ByteReader stays in registers.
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
constexpr EtherType kServiceVlan = 0x88A8;
constexpr EtherType kMacsec = 0x88E5;
constexpr EtherType kBackboneBridge = 0x88E7;
constexpr EtherType kServiceHeader = 0x894F;
constexpr EtherType kLegacyServiceVlan1 = 0x9100;
constexpr EtherType kLegacyServiceVlan2 = 0x9200;
constexpr EtherType kOtherProtocol = 0xFFFF;

constexpr std::size_t kMinIpv4HeaderBytes = 20;
constexpr std::size_t kIpv6HeaderBytes = 40;
constexpr std::size_t kUdpHeaderBytes = 8;
constexpr std::uint8_t kUdpProtocol = 17;

// For links that identify the protocol only by the IP version field.
EtherType peek_ip_version(const ByteReader& reader, EtherType fallback) {
  const ByteSpan bytes = reader.get_remaining();
  if (bytes.empty() || bytes[0] >> 4 == 4) {
    return kIpv4;
  }
  return bytes[0] >> 4 == 6 ? kIpv6 : fallback;
}

// IEEE 802.2 carries an EtherType only in a SNAP header with an organization code of 0 (RFC 1042)
// or 0xF8 (IEEE 802.1H).
[[gnu::always_inline]] inline EtherType read_llc(ByteReader& reader) {
  if (reader.read_u16() != 0xAAAA) {
    return kOtherProtocol;
  }
  const std::uint32_t control_and_organization = reader.read_u32();
  const bool has_ether_type =
      control_and_organization == 0x03000000 || control_and_organization == 0x030000F8;
  return has_ether_type ? reader.read_u16() : kOtherProtocol;
}

[[gnu::always_inline]] inline EtherType read_type_or_length(ByteReader& reader) {
  const EtherType type = reader.read_u16();
  return type >= kMinEtherType ? type : read_llc(reader);
}

[[gnu::always_inline]] inline EtherType read_linux_cooked(ByteReader& reader,
                                                          std::size_t protocol_offset,
                                                          std::size_t header_bytes) {
  constexpr EtherType kLinuxLlc = 0x0004;
  reader.skip_bytes(protocol_offset);
  const EtherType type = reader.read_u16();
  reader.skip_bytes(header_bytes - protocol_offset - sizeof(type));
  return type == kLinuxLlc ? read_llc(reader) : type;
}

[[gnu::always_inline]] inline EtherType read_bsd_loopback(ByteReader& reader) {
  const std::uint32_t family = reader.read_u32();  // In either byte order.
  switch (std::min(family, boost::endian::endian_reverse(family))) {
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

[[gnu::always_inline]] inline EtherType read_cisco_hdlc(ByteReader& reader) {
  reader.skip_bytes(2);
  return reader.read_u16();
}

[[gnu::always_inline]] inline EtherType read_ppp(ByteReader& reader) {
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
    case 0x0F00:  // LINKTYPE_PPP_HDLC also permits the address and control of Cisco HDLC.
    case 0x8F00:
      return reader.read_u16();
    default:
      return kOtherProtocol;
  }
}

[[gnu::always_inline]] inline EtherType read_mpls_stack(ByteReader& reader) {
  constexpr std::uint32_t kBottomOfStack = 0x100;
  while ((reader.read_u32() & kBottomOfStack) == 0 && !reader.is_overrun()) {
  }
  return peek_ip_version(reader, kBridgedEthernet);
}

[[gnu::always_inline]] inline EtherType read_link_header(LinkLayer link_layer, ByteReader& reader) {
  switch (link_layer) {
    [[likely]] case LinkLayer::kEthernet:
      reader.skip_bytes(12);
      return read_type_or_length(reader);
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
      return read_ppp(reader);
    case LinkLayer::kPppoe:
      return kPppoeSession;
    case LinkLayer::kCiscoHdlc:
      return read_cisco_hdlc(reader);
    case LinkLayer::kMpls:
      return kMpls;
  }
  return kOtherProtocol;
}

// Every iteration consumes bytes, and an overrun yields kOtherProtocol, so the loop terminates.
[[gnu::always_inline]] inline EtherType skip_encapsulation(EtherType type, ByteReader& reader) {
  while (type != kIpv4) [[unlikely]] {
    switch (type) {
      case kVlan:
      case kServiceVlan:
      case kLegacyServiceVlan1:
      case kLegacyServiceVlan2:
        reader.skip_bytes(2);
        type = read_type_or_length(reader);
        break;
      case kMpls:
      case kMplsMulticast:
        return read_mpls_stack(reader);
      case kPppoeSession:
        reader.skip_bytes(6);
        type = read_ppp(reader);
        break;
      default:
        return type;
    }
  }
  return type;
}

std::size_t get_ipv4_header_bytes(ByteSpan header) { return std::size_t{header[0] & 0xFU} * 4; }

HeaderStatus check_ipv4_header(ByteSpan header) {
  if (header.size() < kMinIpv4HeaderBytes) {
    return HeaderStatus::kTruncated;
  }
  const bool is_valid = header[0] >> 4 == 4 && get_ipv4_header_bytes(header) >= kMinIpv4HeaderBytes;
  return is_valid ? HeaderStatus::kValid : HeaderStatus::kMalformed;
}

// Leaves `reader` at the outermost network header.
[[gnu::always_inline]] inline HeaderStatus find_network_header(LinkLayer link_layer,
                                                               ByteReader& reader) {
  const EtherType type = skip_encapsulation(read_link_header(link_layer, reader), reader);
  if (reader.is_overrun()) {
    return HeaderStatus::kTruncated;
  }
  switch (type) {
    [[likely]] case kIpv4:
      return check_ipv4_header(reader.get_remaining());
    case kIpv6:
      return HeaderStatus::kIpv6;
    case kTrill:
    case kBridgedEthernet:
    case kMacsec:
    case kBackboneBridge:
    case kServiceHeader:
      return HeaderStatus::kUnsupportedEncapsulation;
    default:
      return HeaderStatus::kNotIp;
  }
}

PacketHeader read_addresses(const std::uint8_t* ipv4_header) {
  return {boost::endian::load_big_u32(ipv4_header + 12),
          boost::endian::load_big_u32(ipv4_header + 16), 0};
}

// The fast path: returns an IPv4 header without options that is raw, or follows Ethernet and at
// most one VLAN tag. Returns null for any other packet.
[[gnu::always_inline]] inline const std::uint8_t* find_plain_ipv4_header(
    const CapturedPacket& packet) {
  const ByteSpan bytes = packet.bytes;
  std::size_t offset = 0;
  if (packet.link_layer == LinkLayer::kEthernet && bytes.size() >= 18) [[likely]] {
    offset = boost::endian::load_big_u16(&bytes[12]) == kVlan ? 18 : 14;
    if (boost::endian::load_big_u16(&bytes[offset - 2]) != kIpv4) {
      return nullptr;
    }
  } else if (packet.link_layer != LinkLayer::kRawIp) {
    return nullptr;
  }
  return bytes.size() >= offset + kMinIpv4HeaderBytes && bytes[offset] == 0x45 ? &bytes[offset]
                                                                               : nullptr;
}

[[gnu::noinline]] void decode_any_packet(const CapturedPacket& packet, PacketHeader& header) {
  ByteReader reader(packet.bytes);
  const HeaderStatus status = find_network_header(packet.link_layer, reader);
  header = status == HeaderStatus::kValid ? read_addresses(reader.get_remaining().data())
                                          : PacketHeader{0, 0, static_cast<std::uint8_t>(status)};
}

}  // namespace

Result<LinkLayer> get_link_layer(std::uint32_t link_type) {
  switch (link_type) {
    case 0:    // NULL
    case 108:  // LOOP
      return LinkLayer::kBsdLoopback;
    case 1:
      return LinkLayer::kEthernet;
    case 9:   // PPP
    case 50:  // PPP_HDLC
      return LinkLayer::kPpp;
    case 12:   // DLT_RAW
    case 101:  // RAW
      return LinkLayer::kRawIp;
    case 51:
      return LinkLayer::kPppoe;
    case 104:
      return LinkLayer::kCiscoHdlc;
    case 113:
      return LinkLayer::kLinuxSll;
    case 219:
      return LinkLayer::kMpls;
    case 228:
      return LinkLayer::kIpv4;
    case 229:
      return LinkLayer::kIpv6;
    case 276:
      return LinkLayer::kLinuxSll2;
    default:
      return make_error(ErrorCode::kInvalidArgument,
                        "unsupported link type {}; supported are Ethernet, raw IP, Linux SLL and "
                        "SLL2, BSD loopback, PPP, PPPoE, Cisco HDLC and MPLS",
                        link_type);
  }
}

PacketHeader decode_packet(const CapturedPacket& packet) {
  PacketHeader header{};
  decode_packets({&packet, 1}, &header);
  return header;
}

void decode_packets(std::span<const CapturedPacket> packets, PacketHeader* headers) {
  for (const CapturedPacket& packet : packets) {
    if (const std::uint8_t* ipv4_header = find_plain_ipv4_header(packet)) [[likely]] {
      *headers++ = read_addresses(ipv4_header);
    } else {
      decode_any_packet(packet, *headers++);
    }
  }
}

std::optional<ByteSpan> find_udp_payload(const CapturedPacket& packet) {
  ByteReader reader(packet.bytes);
  const HeaderStatus status = find_network_header(packet.link_layer, reader);
  const ByteSpan header = reader.get_remaining();
  constexpr unsigned kFragmentOffsetMask = 0x1FFF;
  if (status == HeaderStatus::kValid && header[9] == kUdpProtocol &&
      (boost::endian::load_big_u16(&header[6]) & kFragmentOffsetMask) == 0) {
    reader.skip_bytes(get_ipv4_header_bytes(header));
  } else if (status == HeaderStatus::kIpv6 && header.size() >= kIpv6HeaderBytes &&
             header[6] == kUdpProtocol) {
    reader.skip_bytes(kIpv6HeaderBytes);
  } else {
    return std::nullopt;
  }
  reader.skip_bytes(4);  // Ports.
  const std::size_t datagram_bytes = reader.read_u16();
  reader.skip_bytes(2);  // Checksum.
  if (reader.is_overrun() || datagram_bytes < kUdpHeaderBytes) {
    return std::nullopt;
  }
  return reader.read_bytes(datagram_bytes - kUdpHeaderBytes);
}

}  // namespace trafmat
