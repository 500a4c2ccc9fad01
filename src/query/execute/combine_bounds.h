#pragma once

#include <span>

#include "query/execute/shard_report.h"

namespace trafmat {

// Adds the bounds of `reports` into as few of them as possible and empties the others. A report's
// bounds then no longer describe its own shard, but their sum, which is all that a plan depends on,
// is unchanged.
void combine_bounds(std::span<ShardReport> reports);

}  // namespace trafmat
