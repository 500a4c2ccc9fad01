#pragma once

#include <semaphore.h>

#include <array>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <mutex>
#include <optional>
#include <thread>
#include <type_traits>
#include <utility>
#include <vector>

#include "common/async.h"

namespace trafmat {

// In decreasing order of urgency.
enum class Priority : std::uint8_t {
  kIngest = 0,
  kSeal = 1,
  kUrgentQuery = 2,
  kQuery = 3,
  kBackgroundQuery = 4,
};

// Threads for CPU-bound work. Jobs are not preempted, so each should take a few milliseconds at
// most. Callers bound the number of jobs that they have outstanding. Thread-safe.
//
// kIngest, kSeal and the query priorities have one queue each, served in that order. Calls in one
// queue take turns. Between two turns of the query queue, a few jobs go to the call with the most
// urgent priority and then the fewest remaining jobs, so short queries finish first and none
// starves. Background queries occupy at most half of the threads, so that a burst of them leaves
// processors for messages and for other jobs.
class WorkerPool {
 public:
  explicit WorkerPool(std::size_t thread_count, const char* thread_name = "worker",
                      int nice_increment = 0);
  ~WorkerPool();

  [[nodiscard]] std::size_t get_thread_count() const { return threads_.size(); }

  // The CPU time that finished jobs in the queue of `priority` have used.
  [[nodiscard]] Duration get_cpu_time(Priority priority) const;

  // The wall-clock time for which threads have had a job to run, averaged over the threads. Unlike
  // CPU time, it includes waiting for a processor.
  [[nodiscard]] Duration get_busy_time();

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
  struct JobGroup;

  using GroupQueue = std::deque<std::shared_ptr<JobGroup>>;

  void enqueue_group(std::shared_ptr<JobGroup> group);
  // The next three functions require mutex_.
  [[nodiscard]] bool can_start_job(const JobGroup& group) const;
  // Returns the group and index of the next job of a queue in which one can start.
  std::pair<std::shared_ptr<JobGroup>, std::size_t> take_job(GroupQueue& queue);
  // Advances busy_time_, then adds `change` to the unfinished jobs of `priority`.
  void count_jobs(Priority priority, std::ptrdiff_t change);
  void run_worker();

  mutable std::mutex mutex_;
  // Not a condition variable: before glibc 2.41, signalling one can wait for a preempted worker.
  sem_t wakeups_{};
  std::size_t idle_count_ = 0;  // Workers that wait for a wakeup that has not been posted.
  std::array<GroupQueue, 3> queues_;
  std::size_t query_job_count_ = 0;
  std::array<Duration, 3> cpu_times_{};
  std::ptrdiff_t unfinished_foreground_count_ = 0;
  std::ptrdiff_t unfinished_background_count_ = 0;
  std::ptrdiff_t running_background_count_ = 0;
  std::ptrdiff_t max_background_count_;
  Duration busy_time_{};  // Up to count_time_.
  TimePoint count_time_;
  bool stopped_ = false;
  std::vector<std::thread> threads_;
};

}  // namespace trafmat
