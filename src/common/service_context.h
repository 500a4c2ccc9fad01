#pragma once

#include <cstddef>

#include "common/memory_budget.h"
#include "common/metrics.h"
#include "common/runtime.h"
#include "common/worker_pool.h"

namespace trafmat {

// The process-wide resources that services share. Declare it before the services and call stop()
// before destroying them.
struct ServiceContext {
  ServiceContext(std::size_t loop_count, std::size_t worker_count, std::size_t memory_limit_bytes)
      : memory(memory_limit_bytes),
        runtime(loop_count, /*has_query_loop=*/loop_count > 1),
        workers(worker_count) {}
  ~ServiceContext() { stop(); }

  // Workers stop first because their jobs refer to the frames of suspended coroutines.
  void stop() {
    workers.stop();
    runtime.stop();
  }

  Metrics metrics;
  MemoryBudget memory;
  Runtime runtime;
  WorkerPool workers;
};

}  // namespace trafmat
