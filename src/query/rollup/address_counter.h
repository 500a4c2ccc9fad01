#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "matrix/layer.h"
#include "query/rollup/bounded_ranking.h"

namespace trafmat {

// For each ranking, increasing addresses whose totals are needed even if they are small.
using WatchList = std::array<std::vector<std::uint32_t>, kRankingCount>;
// The totals of the addresses of a WatchList.
using WatchedValues = std::array<std::vector<std::uint64_t>, kRankingCount>;

struct AddressCounts {
  std::uint64_t packet_count = 0;  // Not multiplied by the sampling rate.
  BoundedRankings rankings;        // Every entry is exact.
  std::vector<WatchedValues> watched_values;
};

inline constexpr std::size_t kCounterBytesPerLink = 40;  // Scratch memory.

// Sums the packets of `layers`, each times `sampling_rate`, by address and by prefix. Of many
// links, it counts only those in the largest /16 prefixes and in those of `watch_lists`. No
// unlisted value is much above 1/512 of the packets. The layers may be packed, but must be in
// memory. Takes O(stored links) time.
[[nodiscard]] AddressCounts count_addresses(std::span<const LayerPtr> layers,
                                            std::uint32_t sampling_rate,
                                            std::span<const WatchList* const> watch_lists);

}  // namespace trafmat
