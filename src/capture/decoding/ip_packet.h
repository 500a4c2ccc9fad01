#pragma once

#include <algorithm>
#include <array>
#include <boost/endian/conversion.hpp>
#include <cstddef>
#include <cstdint>
#include <optional>

#include "common/bytes.h"
#include "common/packet_details.h"
#include "common/packet_header.h"

namespace trafmat {

inline constexpr std::size_t kMinIpv4HeaderBytes = 20;
inline constexpr std::size_t kIpv6HeaderBytes = 40;
inline constexpr std::size_t kUdpHeaderBytes = 8;
inline constexpr std::size_t kPortPairBytes = 4;
inline constexpr std::uint8_t kTcpProtocol = 6;
inline constexpr std::uint8_t kUdpProtocol = 17;

[[nodiscard]] inline PacketHeader read_ipv4_addresses(const std::uint8_t* header) {
  return {boost::endian::load_big_u32(header + 12), boost::endian::load_big_u32(header + 16), 0};
}

// Whether the total length of an IPv4 header is usable. Segmentation offload leaves it 0.
[[nodiscard]] inline bool has_ipv4_total_length(const std::uint8_t* header) {
  return boost::endian::load_big_u16(header + 2) >= kMinIpv4HeaderBytes;
}

// A table needs no branch between TCP and UDP, which a processor cannot predict.
inline constexpr std::array<bool, 256> kHasPortsByProtocol = [] {
  std::array<bool, 256> table{};
  for (std::size_t protocol = 0; protocol < table.size(); ++protocol) {
    table[protocol] = has_ports(static_cast<std::uint8_t>(protocol));
  }
  return table;
}();

// `packet` has at least the addresses of an IPv4 header, and may end with link-layer padding.
[[nodiscard, gnu::always_inline]] inline PacketDetails read_ipv4_details(
    ByteSpan packet, std::size_t uncaptured_bytes) {
  const std::size_t length =
      has_ipv4_total_length(packet.data())
          ? boost::endian::load_big_u16(&packet[2])
          : std::min<std::size_t>(packet.size() + uncaptured_bytes, kMaxPacketLength);
  const std::size_t offset = std::size_t{packet[0] & 0xFU} * 4;
  const bool is_later_fragment = (boost::endian::load_big_u16(&packet[6]) & 0x1FFF) != 0;
  const std::uint8_t protocol = packet[9];
  std::uint32_t ports = std::uint32_t{kNoPort} << 16 | kNoPort;
  if (kHasPortsByProtocol[protocol] && !is_later_fragment &&
      offset + kPortPairBytes <= std::min(length, packet.size())) [[likely]] {
    // Applies classify_port() to both, also without a branch.
    static_assert(kFirstHighPort == 0x8000 && kHighPort == 0xFFFF);
    ports = boost::endian::load_big_u32(&packet[offset]);
    ports |= (ports >> 15 & 0x00010001) * kHighPort;
  }
  return {static_cast<std::uint32_t>(length),
          {static_cast<PortClass>(ports), static_cast<PortClass>(ports >> 16), protocol}};
}

struct DecodedPacket {
  bool operator==(const DecodedPacket&) const = default;

  PacketHeader header{};
  PacketDetails details;
};

// A packet from its network header on. With kValid, `bytes` has both addresses of an IPv4 header.
struct NetworkPacket {
  [[nodiscard]] PacketHeader get_header() const {
    return status == HeaderStatus::kValid ? read_ipv4_addresses(bytes.data())
                                          : PacketHeader{0, 0, static_cast<std::uint8_t>(status)};
  }
  [[nodiscard]] PacketDetails get_details() const {
    return status == HeaderStatus::kValid ? read_ipv4_details(bytes, uncaptured_bytes)
                                          : PacketDetails{};
  }

  HeaderStatus status = HeaderStatus::kNotIp;
  ByteSpan bytes;
  std::size_t uncaptured_bytes = 0;  // Those that follow `bytes` on the wire.
};

// What follows an IPv4 header, or an IPv6 header and its extension headers.
struct IpPayload {
  [[nodiscard]] bool is_fragment() const { return fragment_offset != 0 || has_more_fragments; }

  ByteSpan addresses;  // The source, then the destination.
  std::uint8_t protocol = 0;
  ByteSpan bytes;  // The captured ones, without link-layer padding.
  std::size_t wire_bytes = 0;
  std::size_t header_bytes = 0;
  std::uint32_t fragment_id = 0;
  std::size_t fragment_offset = 0;  // In bytes.
  bool has_more_fragments = false;
};

// Returns nullopt unless `packet` is IPv4 or IPv6 and its headers were captured.
[[nodiscard]] std::optional<IpPayload> find_ip_payload(const NetworkPacket& packet);

struct UdpDatagram {
  std::uint16_t source_port = 0;
  std::uint16_t destination_port = 0;
  ByteSpan payload;  // The captured part.
};

// Returns nullopt unless `payload` begins with a UDP header.
[[nodiscard]] std::optional<UdpDatagram> find_udp_datagram(const IpPayload& payload);

// Returns `initial` plus the big-endian 16-bit words of `bytes`, in ones' complement arithmetic.
[[nodiscard]] std::uint16_t sum_checksum_words(ByteSpan bytes, std::uint64_t initial = 0);

// Returns whether `bytes` begins with a whole IPv4 header whose checksum is right.
[[nodiscard]] bool has_ipv4_checksum(ByteSpan bytes);

[[nodiscard]] inline std::size_t get_ipv4_header_bytes(ByteSpan header) {
  return std::size_t{header[0] & 0xFU} * 4;
}

// Requires a non-empty `header`.
[[nodiscard]] inline bool has_ipv4_version_and_length(ByteSpan header) {
  return header[0] >> 4 == 4 && get_ipv4_header_bytes(header) >= kMinIpv4HeaderBytes;
}

}  // namespace trafmat
