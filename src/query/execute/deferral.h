#pragma once

#include <chrono>
#include <cstddef>
#include <functional>
#include <utility>

#include "common/async.h"
#include "common/clock.h"
#include "query/execute/job_context.h"

namespace trafmat {

// Suspends a background evaluation on one node while a condition holds. The total time is limited,
// so that a series of queries cannot starve it. One coroutine uses it at a time.
class Deferral {
 public:
  explicit Deferral(Duration max_total_time = std::chrono::seconds(20))
      : remaining_time_(max_total_time) {}

  // Workers also call `condition`. Without one, nothing is deferred.
  void set_condition(std::function<bool()> condition) { condition_ = std::move(condition); }

  [[nodiscard]] bool is_waiting() const { return is_waiting_; }

  // A caller with a reservation passes its `memory`, and does not wait while that is critical.
  Task<> wait_while_required(const MemoryBudget* memory = nullptr);

  // As WorkerPool::run_parallel, but no job starts while a deferral is required.
  Task<> run_jobs(JobContext context, std::size_t job_count,
                  std::function<void(std::size_t)> run_job);

 private:
  [[nodiscard]] bool is_required(const MemoryBudget* memory) const;

  std::function<bool()> condition_;
  Duration remaining_time_;
  bool is_waiting_ = false;
};

}  // namespace trafmat
