#pragma once

#include <vector>

#include "common/async.h"
#include "common/memory_budget.h"
#include "common/result.h"
#include "common/summary.h"
#include "common/worker_pool.h"
#include "matrix/layer.h"

namespace trafmat {

// Returns the exact metrics of the sum of `layers`, computed in parallel in this process without
// storing the sum. Scratch memory is charged to `memory`, unless it is null. Returns
// kInvalidArgument for options out of range and kOverloaded if `memory` stays exhausted.
Task<Result<Summary>> summarize_layers(std::vector<LayerPtr> layers, QueryOptions options,
                                       WorkerPool& workers, Priority priority = Priority::kQuery,
                                       MemoryBudget* memory = nullptr);

}  // namespace trafmat
