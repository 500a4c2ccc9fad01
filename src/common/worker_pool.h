#pragma once

#include <array>
#include <cstddef>
#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <thread>
#include <type_traits>
#include <utility>

#include "common/async.h"
#include "common/work_context.h"

namespace trafmat {

// Threads for CPU-bound work, which a FairQueue shares between classes and principals. A job runs
// in the work context of its caller, even if that is cancelled. Jobs are not preempted, so each
// should take a few milliseconds at most. Callers bound the number of jobs that they have
// outstanding. Thread-safe.
class WorkerPool {
 public:
  explicit WorkerPool(std::size_t thread_count, const char* thread_name = "worker",
                      int nice_increment = 0);
  ~WorkerPool();

  [[nodiscard]] std::size_t get_thread_count() const;

  // The CPU time that the jobs in the class of `priority` have used. All reads count as one.
  [[nodiscard]] Duration get_cpu_time(Priority priority) const;

  // The wall-clock time for which threads have had a job to run, averaged over the threads. Unlike
  // CPU time, it includes waiting for a processor.
  [[nodiscard]] Duration get_busy_time();

  // The load signal: how long a call of this class has recently waited for a thread, plus how long
  // its jobs waited for a processor. A mean over about the last second, but at least the age of the
  // oldest call that has not started.
  [[nodiscard]] Duration get_queueing_delay(Priority priority) const;

  // Whether further work would delay the current jobs: during the last few hundred milliseconds,
  // nearly all threads had jobs, or jobs mostly waited for processors that other processes used.
  [[nodiscard]] bool is_saturated() const;

  void post(Priority priority, std::function<void()> job);

  // Calls `function` on a worker, then resumes the caller on its own executor.
  template <typename Function, typename T = std::invoke_result_t<Function&>>
  Task<T> run(Priority priority, Function function) {
    if constexpr (std::is_void_v<T>) {
      co_await run_parallel(priority, 1, [&](std::size_t) { function(); });
    } else {
      std::optional<T> result;
      co_await run_parallel(priority, 1, [&](std::size_t) { result.emplace(function()); });
      co_return std::move(*result);
    }
  }

  // Calls `function(index)` for every index in [0, count), starting them in increasing order.
  Task<> run_parallel(Priority priority, std::size_t count,
                      std::function<void(std::size_t)> function);

  // Waits for running jobs and discards queued and later ones. Idempotent.
  void stop();

 private:
  class State;

  std::unique_ptr<State> state_;
};

}  // namespace trafmat
