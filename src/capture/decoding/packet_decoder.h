#pragma once

#include <cstdint>
#include <span>
#include <type_traits>

#include "capture/decoding/captured_packet.h"
#include "capture/decoding/ip_packet.h"
#include "common/packet_header.h"

namespace trafmat {

// Returns the network packet that counts: the outermost, or with `decapsulates` the innermost.
[[nodiscard]] NetworkPacket find_counted_packet(const CapturedPacket& packet, bool decapsulates);

// The fast path: returns an IPv4 header without options that is raw, or follows Ethernet and at
// most one VLAN tag. Returns null for any other packet.
[[nodiscard, gnu::always_inline]] inline const std::uint8_t* find_plain_ipv4_header(
    const CapturedPacket& packet) {
  const ByteSpan bytes = packet.bytes;
  if (packet.link_layer == LinkLayer::kEthernet && bytes.size() >= 14 + kMinIpv4HeaderBytes)
      [[likely]] {
    // The little-endian constants are the EtherTypes 0x8100 and 0x0800, then the header's 0x45.
    const std::size_t offset = load_unaligned<std::uint16_t>(&bytes[12]) == 0x0081 ? 18 : 14;
    const bool is_plain =
        (load_unaligned<std::uint32_t>(&bytes[offset - 2]) & 0xFFFFFF) == 0x450008 &&
        bytes.size() >= offset + kMinIpv4HeaderBytes;
    return is_plain ? &bytes[offset] : nullptr;
  }
  const bool is_plain = packet.link_layer == LinkLayer::kRawIp &&
                        bytes.size() >= kMinIpv4HeaderBytes && bytes[0] == 0x45;
  return is_plain ? bytes.data() : nullptr;
}

// Calls `visit(packet, ipv4_header)` for the leading packets of find_plain_ipv4_header() until it
// returns false, and returns the number of calls that returned true.
template <typename Visitor>
[[nodiscard, gnu::always_inline]] inline std::size_t visit_plain_packets(
    std::span<const CapturedPacket> packets, Visitor visit) {
  auto packet = packets.begin();
  // With a constant `link_layer`, each loop compiles to the instructions of that link layer only.
  const auto visit_link_layer = [&](auto link_layer) {
    const auto first_packet = packet;
    for (; packet != packets.end() && packet->link_layer == link_layer; ++packet) {
      const std::uint8_t* ipv4_header = find_plain_ipv4_header(*packet);
      if (ipv4_header == nullptr || !visit(*packet, ipv4_header)) [[unlikely]] {
        break;
      }
    }
    return packet != first_packet;
  };
  do {
    visit_link_layer(std::integral_constant<LinkLayer, LinkLayer::kEthernet>{});
  } while (visit_link_layer(std::integral_constant<LinkLayer, LinkLayer::kRawIp>{}));
  return static_cast<std::size_t>(packet - packets.begin());
}

// `ipv4_header` is the result of find_plain_ipv4_header(packet).
[[nodiscard, gnu::always_inline]] inline PacketDetails read_plain_details(
    const CapturedPacket& packet, const std::uint8_t* ipv4_header) {
  return read_ipv4_details({ipv4_header, packet.bytes.data() + packet.bytes.size()},
                           packet.get_uncaptured_bytes());
}

// Returns the fields of find_counted_packet(). If that is not IPv4, they are 0 and the status
// gives the reason.
[[nodiscard, gnu::always_inline]] inline DecodedPacket decode_packet_fields(
    const CapturedPacket& packet, bool decapsulates = false) {
  const std::uint8_t* ipv4_header = find_plain_ipv4_header(packet);
  if (ipv4_header != nullptr && !decapsulates) [[likely]] {
    return {read_ipv4_addresses(ipv4_header), read_plain_details(packet, ipv4_header)};
  }
  const NetworkPacket network = find_counted_packet(packet, decapsulates);
  return {network.get_header(), network.get_details()};
}

[[nodiscard]] inline PacketHeader decode_packet(const CapturedPacket& packet,
                                                bool decapsulates = false) {
  return decode_packet_fields(packet, decapsulates).header;
}

}  // namespace trafmat
