#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <utility>

#include "common/future.h"
#include "common/worker_pool.h"

namespace trafmat {

// Limits the total weight of running tasks, which start in arrival order. A task heavier than the
// capacity runs alone. A background task is ordered as if it arrived kBackgroundDelay later.
// Confined to one executor.
class WeightedSemaphore {
 public:
  explicit WeightedSemaphore(std::uint64_t capacity) : capacity_(capacity) {}

  template <typename T>
  Task<T> run_task(std::uint64_t weight, Task<T> task, Priority priority = Priority::kQuery) {
    const Future<bool> admission;
    const TimePoint rank =
        Clock::now() +
        (priority == Priority::kBackgroundQuery ? kBackgroundDelay : Duration::zero());
    waiters_.insert(std::ranges::upper_bound(waiters_, rank, {}, &Waiter::rank),
                    {weight, rank, admission});
    admit_waiters();
    co_await admission.wait();
    T result = co_await std::move(task);
    running_weight_ -= weight;
    admit_waiters();
    co_return result;
  }

 private:
  static constexpr Duration kBackgroundDelay = std::chrono::seconds(1);

  struct Waiter {
    std::uint64_t weight = 0;
    TimePoint rank;
    Future<bool> admission;
  };

  void admit_waiters() {
    while (!waiters_.empty() &&
           (running_weight_ == 0 || running_weight_ + waiters_.front().weight <= capacity_)) {
      running_weight_ += waiters_.front().weight;
      waiters_.front().admission.set_value(true);
      waiters_.pop_front();
    }
  }

  const std::uint64_t capacity_;
  std::uint64_t running_weight_ = 0;
  std::deque<Waiter> waiters_;
};

}  // namespace trafmat
