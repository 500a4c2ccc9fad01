#pragma once

#include <array>
#include <condition_variable>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <mutex>
#include <optional>
#include <thread>
#include <type_traits>
#include <vector>

#include "common/async.h"

namespace trafmat {

// In decreasing order of urgency.
enum class Priority : std::uint8_t { kIngest = 0, kSeal = 1, kQuery = 2 };

// Threads for CPU-bound work. Jobs start in priority order, then in submission order, and are not
// preempted, so each should take a few milliseconds at most. Callers bound the number of jobs that
// they have outstanding. Thread-safe.
class WorkerPool {
 public:
  explicit WorkerPool(std::size_t thread_count, const char* thread_name = "worker");
  ~WorkerPool();

  [[nodiscard]] std::size_t get_thread_count() const { return threads_.size(); }

  // The CPU time that finished jobs of `priority` have used.
  [[nodiscard]] Duration get_cpu_time(Priority priority) const;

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
  // Concurrent calls of equal priority take turns, so a short one does not wait for a long one.
  Task<> run_parallel(Priority priority, std::size_t count,
                      std::function<void(std::size_t)> function);

  // Waits for running jobs and discards queued and later ones. Idempotent.
  void stop();

 private:
  struct JobGroup;

  void enqueue_group(Priority priority, std::shared_ptr<JobGroup> group);
  void run_worker();

  mutable std::mutex mutex_;
  std::condition_variable work_available_;
  std::array<std::deque<std::shared_ptr<JobGroup>>, 3> queues_;  // Indexed by Priority.
  std::array<Duration, 3> cpu_times_{};
  bool stopped_ = false;
  std::vector<std::thread> threads_;
};

}  // namespace trafmat
