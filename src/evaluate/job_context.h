#pragma once

#include "common/memory_budget.h"
#include "common/worker_pool.h"

namespace trafmat {

// Where the work of one evaluation runs and is charged.
struct JobContext {
  WorkerPool& workers;
  MemoryBudget& memory;
  Priority priority;
};

}  // namespace trafmat
