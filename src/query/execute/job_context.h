#pragma once

#include "common/memory_budget.h"
#include "common/worker_pool.h"

namespace trafmat {

class SpillDirectory;

// Where the work of one evaluation runs and is charged.
struct JobContext {
  WorkerPool& workers;
  MemoryBudget& memory;
  Priority priority;
  SpillDirectory* spills = nullptr;  // For intermediate results, if set.
};

}  // namespace trafmat
