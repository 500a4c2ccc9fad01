#pragma once

#include <algorithm>
#include <cstdint>

#include "common/cut.h"
#include "common/summary.h"

namespace trafmat {

// Whether `options` need the totals of every address.
[[nodiscard]] inline bool needs_full_exchange(const QueryOptions& options) {
  return options.count_unique_addresses || options.top_count > kStoredTopCount;
}

// Returns the packets of a cut with the default metrics that would cost as much.
[[nodiscard]] inline std::uint64_t estimate_cost_packets(const Cut& cut,
                                                         const QueryOptions& options) {
  constexpr std::uint64_t kFullExchangeCostFactor = 8;
  return count_packets(cut) * (needs_full_exchange(options) ? kFullExchangeCostFactor : 1);
}

// Whether a range of `cut` ends within a window of kMinLevel.
[[nodiscard]] inline bool is_open_cut(const Cut& cut) {
  return std::ranges::any_of(cut, [](const FeedRange& entry) {
    return entry.range.end != align_to_window(entry.range.end, kMinLevel);
  });
}

}  // namespace trafmat
