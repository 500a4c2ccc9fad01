#pragma once

#include <cstdint>
#include <deque>
#include <utility>

#include "common/future.h"

namespace trafmat {

// Limits the total weight of running tasks, which start in arrival order. A task heavier than the
// capacity runs alone. Confined to one executor.
class WeightedSemaphore {
 public:
  explicit WeightedSemaphore(std::uint64_t capacity) : capacity_(capacity) {}

  template <typename T>
  Task<T> run_task(std::uint64_t weight, Task<T> task) {
    const Future<bool> admission;
    waiters_.push_back({weight, admission});
    admit_waiters();
    co_await admission.wait();
    T result = co_await std::move(task);
    running_weight_ -= weight;
    admit_waiters();
    co_return result;
  }

 private:
  struct Waiter {
    std::uint64_t weight = 0;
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
