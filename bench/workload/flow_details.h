#pragma once

#include <algorithm>
#include <cstdint>
#include <span>

#include "common/packet_details.h"

// The lengths and services of the packets of the profiles before kPortScan.
namespace trafmat {

// Half of the links send mostly full packets, and the others small ones.
[[nodiscard]] constexpr std::uint32_t draw_length(std::uint64_t link_random,
                                                  std::uint64_t packet_random) {
  constexpr std::uint32_t kMinLength = 40;
  constexpr std::uint32_t kMaxLength = 1500;
  const std::uint32_t range = (link_random & 1) != 0 ? 4096 : 256;
  return std::min(kMinLength + (static_cast<std::uint32_t>(packet_random >> 52) & (range - 1)),
                  kMaxLength);
}

struct FlowDetailOptions {
  std::uint64_t feed_key = 0;
  std::uint64_t shared_key = 0;  // Equal in all feeds.
  std::uint64_t first_sequence = 0;
  bool has_services = false;
};

// Writes one element of `details` for each of `headers`.
void generate_flow_details(FlowDetailOptions options, std::span<const PacketHeader> headers,
                           PacketDetails* details);

}  // namespace trafmat
