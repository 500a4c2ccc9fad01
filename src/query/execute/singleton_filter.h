#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "query/execute/axis_ranker.h"
#include "query/execute/totals_partition.h"

namespace trafmat {

// In a scan or a flood, most addresses are *singletons*: they have one entry, which therefore holds
// their totals. This finds nearly all of them with a bitmap of hashes. Holds up to 1 MiB of
// reusable scratch memory, plus 4 bytes per entry.
class SingletonFilter {
 public:
  // Offers singletons to `ranker`, removes them from `partition`, and returns their number.
  std::size_t rank_singletons(TotalsPartition& partition, AxisRanker& ranker);

 private:
  std::vector<std::uint32_t> bitmap_;
  std::vector<NarrowEntry::Word> collisions_;
};

}  // namespace trafmat
