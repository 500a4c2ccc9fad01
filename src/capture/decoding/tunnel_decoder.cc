#include "capture/decoding/tunnel_decoder.h"

#include "capture/files/packet_reader.h"

namespace trafmat {
namespace {

// Each read_ function consumes a tunnel's header and returns the first header of its payload.
using Payload = std::optional<LinkLayer>;

Payload read_erspan_type_3(PacketReader& reader) {
  reader.skip_bytes(10);
  const std::uint16_t flags = reader.read_u16();
  reader.skip_bytes((flags & 1) != 0 ? 8 : 0);  // The platform's subheader.
  switch (flags >> 10 & 0x1F) {
    case 0:
      return LinkLayer::kEthernet;
    case 2:
      return LinkLayer::kRawIp;
    default:
      return std::nullopt;
  }
}

Payload read_gre(PacketReader& reader) {
  constexpr std::uint16_t kHasChecksum = 0x8000;
  constexpr std::uint16_t kHasKey = 0x2000;
  constexpr std::uint16_t kHasSequence = 0x1000;
  constexpr std::uint16_t kRoutingAndVersion = 0x4007;
  const std::uint16_t flags = reader.read_u16();
  const std::uint16_t type = reader.read_u16();
  if ((flags & kRoutingAndVersion) != 0) {
    return std::nullopt;
  }
  for (const std::uint16_t field : {kHasChecksum, kHasKey, kHasSequence}) {
    reader.skip_bytes((flags & field) != 0 ? 4 : 0);
  }
  switch (type) {
    case 0x88BE:  // ERSPAN type II has a sequence number and a header. Type I has neither.
      reader.skip_bytes((flags & kHasSequence) != 0 ? 8 : 0);
      return LinkLayer::kEthernet;
    case 0x22EB:
      return read_erspan_type_3(reader);
    default:
      return find_link_layer_of_ether_type(type);
  }
}

Payload read_vxlan(PacketReader& reader) {
  constexpr std::uint32_t kHasNetworkId = 0x08000000;
  constexpr std::uint32_t kHasNextProtocol = 0x04000000;  // The Generic Protocol Extension.
  const std::uint32_t flags = reader.read_u32();
  reader.skip_bytes(4);
  if ((flags & kHasNetworkId) == 0) {
    return std::nullopt;
  }
  switch ((flags & kHasNextProtocol) != 0 ? flags & 0xFF : 3) {
    case 1:
    case 2:
      return LinkLayer::kRawIp;
    case 3:
      return LinkLayer::kEthernet;
    case 5:
      return LinkLayer::kMpls;
    default:
      return std::nullopt;
  }
}

Payload read_geneve(PacketReader& reader) {
  const std::uint32_t word = reader.read_u32();
  reader.skip_bytes(4 + std::size_t{word >> 24 & 0x3F} * 4);
  return word >> 30 == 0 ? find_link_layer_of_ether_type(static_cast<std::uint16_t>(word))
                         : std::nullopt;
}

Payload read_gtp(PacketReader& reader) {
  constexpr std::uint16_t kHasExtension = 0x0400;
  constexpr std::uint16_t kHasOptionalFields = 0x0700;
  const std::uint16_t flags_and_type = reader.read_u16();
  if ((flags_and_type & 0xF0FF) != 0x30FF) {  // Version 1, with a user's packet.
    return std::nullopt;
  }
  reader.skip_bytes(6);
  if ((flags_and_type & kHasOptionalFields) != 0) {
    bool has_extension = (reader.read_u32() & 0xFF) != 0 && (flags_and_type & kHasExtension) != 0;
    for (; has_extension; has_extension = reader.read_u8() != 0) {
      reader.skip_bytes(std::size_t{reader.read_u8()} * 4 - 2);
    }
  }
  return LinkLayer::kRawIp;
}

Payload read_tzsp(PacketReader& reader) {
  constexpr std::uint8_t kPaddingTag = 0;
  constexpr std::uint8_t kEndTag = 1;
  // Version 1, a received or transmitted packet, and Ethernet.
  if ((reader.read_u32() & ~0x00010000U) != 0x01000001) {
    return std::nullopt;
  }
  for (std::uint8_t tag = reader.read_u8(); tag != kEndTag && !reader.is_overrun();
       tag = reader.read_u8()) {
    reader.skip_bytes(tag == kPaddingTag ? 0 : reader.read_u8());
  }
  return LinkLayer::kEthernet;
}

Payload read_udp_tunnel(PacketReader& reader) {
  const auto destination_port = static_cast<std::uint16_t>(reader.read_u32());
  reader.skip_bytes(4);
  switch (destination_port) {
    case 2152:
      return read_gtp(reader);
    case 4754:
      return read_gre(reader);
    case 4789:
    case 4790:
    case 8472:  // Linux's default.
      return read_vxlan(reader);
    case 6081:
      return read_geneve(reader);
    case 6635:
      return LinkLayer::kMpls;
    case 37008:
      return read_tzsp(reader);
    default:
      return std::nullopt;
  }
}

Payload read_tunnel(std::uint8_t protocol, PacketReader& reader) {
  switch (protocol) {
    case 4:
      return LinkLayer::kIpv4;
    case kUdpProtocol:
      return read_udp_tunnel(reader);
    case 41:
      return LinkLayer::kIpv6;
    case 47:
      return read_gre(reader);
    case 97:  // EtherIP.
      reader.skip_bytes(2);
      return LinkLayer::kEthernet;
    case 137:
      return LinkLayer::kMpls;
    case 143:  // Ethernet, as SRv6 carries it.
      return LinkLayer::kEthernet;
    default:
      return std::nullopt;
  }
}

}  // namespace

std::optional<CapturedPacket> find_tunneled_packet(const IpPayload& payload) {
  PacketReader reader(payload.bytes);
  const Payload link_layer = read_tunnel(payload.protocol, reader);
  if (!link_layer || payload.fragment_offset != 0) {
    return std::nullopt;
  }
  const ByteSpan bytes = reader.get_remaining();
  return CapturedPacket(*link_layer, bytes,
                        bytes.size() + payload.wire_bytes - payload.bytes.size());
}

}  // namespace trafmat
