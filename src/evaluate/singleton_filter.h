#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "evaluate/axis_ranker.h"
#include "evaluate/totals_partition.h"

namespace trafmat {

// In a scan or a flood, most addresses are *singletons*: they have one entry, and those entries
// have the same totals. This removes them from a partition in one pass, with one bit per hash.
// Holds 1 MiB of reusable scratch memory, plus 4 bytes per entry.
class SingletonFilter {
 public:
  struct Remainder {
    TotalsPartition partition;  // All entries of the other addresses. Valid until the next call.
    std::size_t singleton_count = 0;
  };

  // Returns nullopt if `ranker` could select a singleton, or if `partition` is too small or varied
  // to gain from the filter. The result refers to the wide entries of `partition`.
  [[nodiscard]] std::optional<Remainder> remove_singletons(const TotalsPartition& partition,
                                                           const AxisRanker& ranker);

 private:
  std::vector<std::uint32_t> bitmap_;
  ByteBuffer entries_;
};

}  // namespace trafmat
