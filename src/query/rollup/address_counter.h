#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "common/result.h"
#include "matrix/layer.h"
#include "query/rollup/bounded_ranking.h"

namespace trafmat {

// For each ranking, increasing addresses whose totals are needed even if they are small.
using WatchList = std::array<std::vector<std::uint32_t>, kRankingCount>;
// The totals of the addresses of a WatchList.
using WatchedValues = std::array<std::vector<std::uint64_t>, kRankingCount>;

struct AddressCounts {
  // These three are not multiplied by the sampling rate.
  std::uint64_t packet_count = 0;
  std::uint64_t length_packet_count = 0;  // Those that have a length.
  std::uint64_t byte_count = 0;
  BoundedRankings rankings;  // Every entry is exact.
  std::vector<WatchedValues> watched_values;
};

// Scratch memory, for each link or each entry of a volume.
inline constexpr std::size_t kCounterBytesPerLink = 40;

// Returns the scratch memory of count_addresses().
[[nodiscard]] std::size_t estimate_counter_bytes(std::span<const LayerPtr> layers);

// Sums the packets and bytes of `layers`, each times `sampling_rate`, by address and by prefix. Of
// many links, it counts only those in the largest /16 prefixes and in those of `watch_lists`. No
// unlisted value is much above 1/512 of the total. The layers may be packed, but their links must
// be in memory. Fails only if a volume is unreadable. Takes O(stored links + volume entries) time.
Result<AddressCounts> count_addresses(std::span<const LayerPtr> layers, std::uint32_t sampling_rate,
                                      std::span<const WatchList* const> watch_lists);

}  // namespace trafmat
