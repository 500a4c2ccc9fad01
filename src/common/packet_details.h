#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "common/packet_header.h"

namespace trafmat {

// A port below kFirstHighPort, or one of the three values after it.
using PortClass = std::uint16_t;
inline constexpr std::uint16_t kFirstHighPort = 32768;
inline constexpr PortClass kUnrecordedPort = 0xFFFD;  // The input states no service.
inline constexpr PortClass kNoPort = 0xFFFE;          // The packet has none, or it is not captured.
inline constexpr PortClass kHighPort = 0xFFFF;        // Any port from kFirstHighPort.

[[nodiscard]] constexpr PortClass classify_port(std::uint16_t port) {
  return port < kFirstHighPort ? port : kHighPort;
}

// TCP, UDP, DCCP, SCTP and UDP-Lite begin with both ports.
[[nodiscard]] constexpr bool has_ports(std::uint8_t protocol) {
  return protocol == 6 || protocol == 17 || protocol == 33 || protocol == 132 || protocol == 136;
}

// The protocol in bits 39..32, the source's PortClass in 31..16 and the destination's in 15..0.
using ServiceKey = std::uint64_t;
inline constexpr int kServiceKeyBits = 40;

struct [[gnu::packed]] Service {
  [[nodiscard]] static constexpr Service from_key(ServiceKey key) {
    return {static_cast<PortClass>(key), static_cast<PortClass>(key >> 16),
            static_cast<std::uint8_t>(key >> 32)};
  }
  [[nodiscard]] static constexpr Service from_ports(std::uint8_t protocol, std::uint16_t source,
                                                    std::uint16_t destination) {
    return has_ports(protocol)
               ? Service{classify_port(destination), classify_port(source), protocol}
               : without_ports(protocol);
  }
  [[nodiscard]] static constexpr Service without_ports(std::uint8_t protocol) {
    return {kNoPort, kNoPort, protocol};
  }

  [[nodiscard]] constexpr ServiceKey get_key() const {
    return ServiceKey{protocol} << 32 | ServiceKey{source_port} << 16 | destination_port;
  }
  bool operator==(const Service&) const = default;

  PortClass destination_port = kUnrecordedPort;
  PortClass source_port = kUnrecordedPort;
  std::uint8_t protocol = 0;
};

inline constexpr ServiceKey kUnrecordedService = Service{}.get_key();

inline constexpr std::uint32_t kMaxPacketLength = (1U << 24) - 1;

// The optional fields of a packet, in an array that is parallel to that of its PacketHeader.
struct [[gnu::packed, gnu::may_alias]] PacketDetails {
  bool operator==(const PacketDetails&) const = default;

  // In bytes, with the IP header, and at most kMaxPacketLength. At 0, the packet has no details.
  std::uint32_t length = 0;
  Service service;
};
static_assert(sizeof(PacketDetails) == sizeof(PacketHeader));

// Empty, or one element for each header.
using DetailSpan = std::span<const PacketDetails>;

// As subspan(), but an empty span stays empty.
[[nodiscard]] constexpr DetailSpan slice_details(DetailSpan details, std::size_t offset,
                                                 std::size_t count = std::dynamic_extent) {
  return details.empty() ? details : details.subspan(offset, count);
}

// Appends `details` for `added_count` headers to `output`, which has those of `earlier_count`.
// Headers without details get placeholders only if others have them.
template <typename Vector>
void append_details(DetailSpan details, std::size_t added_count, std::size_t earlier_count,
                    Vector& output) {
  if (!details.empty() || !output.empty()) {
    output.resize(earlier_count);
    output.insert(output.end(), details.begin(), details.end());
    output.resize(earlier_count + added_count);
  }
}

// What a collector keeps of each packet.
enum class DetailLevel : std::uint8_t { kPackets, kBytes, kServices };

// A batch with details has at most this many headers, and counts twice toward a frame's limit.
inline constexpr std::size_t kMaxDetailedBatchHeaderCount = kMaxBatchHeaderCount / 2;

}  // namespace trafmat
