#pragma once

#include "query/execute/axis_ranker.h"
#include "query/execute/totals_partition.h"

namespace trafmat {

// Removes all entries of most addresses that `ranker` cannot select. Both of its thresholds must
// have positive values.
void filter_partition(TotalsPartition& partition, const AxisRanker& ranker);

}  // namespace trafmat
