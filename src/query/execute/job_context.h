#pragma once

#include <cstddef>
#include <type_traits>
#include <utility>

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

// Runs `function`, whose time is proportional to `ranked_count` entries of rankings. A few take
// less time than a job waits for a worker, so they stay on the caller's executor.
template <typename Function, typename T = std::invoke_result_t<Function&>>
Task<T> run_on_rankings(JobContext context, std::size_t ranked_count, Function function) {
  constexpr std::size_t kMaxInlineRankedCount = 128;
  if (ranked_count <= kMaxInlineRankedCount) {
    co_return function();
  }
  co_return co_await context.workers.run(context.priority, std::move(function));
}

}  // namespace trafmat
