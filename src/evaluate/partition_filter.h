#pragma once

#include "common/bytes.h"
#include "evaluate/axis_ranker.h"
#include "evaluate/totals_partition.h"

namespace trafmat {

// Returns all entries of a subset of the addresses of `partition`, which includes every address
// that precedes a threshold of `ranker`. The result refers to `storage`, which is replaced. Takes
// O(n) time and at most max(2n, 2^18) bytes of scratch memory for n entries.
[[nodiscard]] TotalsPartition filter_partition(const TotalsPartition& partition,
                                               const AxisRanker& ranker, ByteBuffer& storage);

}  // namespace trafmat
