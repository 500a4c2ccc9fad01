#pragma once

#include <cstdint>
#include <optional>
#include <utility>

#include "common/fair_queue.h"
#include "common/future.h"

namespace trafmat {

// Limits the total weight of running tasks, which start in the order of a FairQueue. A task heavier
// than the capacity runs alone. Unlike FairSemaphore, it never refuses. Confined to one executor.
class WeightedSemaphore {
 public:
  explicit WeightedSemaphore(std::uint64_t capacity)
      : capacity_(capacity), waiters_(static_cast<double>(capacity)) {}

  template <typename T>
  Task<T> run_task(std::uint64_t weight, Task<T> task, Priority priority = Priority::kQuery) {
    const WorkAttributes work = get_work_attributes();
    const Waiter waiter{weight, inherit_priority(priority, work), work.principal};
    waiters_.push_back(waiter.priority, waiter.principal, waiter);
    admit_waiters();
    co_await waiter.admission.wait();
    T result = co_await std::move(task);
    running_weight_ -= weight;
    admit_waiters();
    co_return result;
  }

 private:
  struct Waiter {
    std::uint64_t weight = 0;
    Priority priority = Priority::kQuery;
    PrincipalId principal = kSharedPrincipal;
    Future<bool> admission;
  };

  void admit_waiters() {
    const TimePoint now = Clock::now();
    while (std::optional<Waiter> next = waiters_.pop_item(now)) {
      if (running_weight_ > 0 && running_weight_ + next->weight > capacity_) {
        waiters_.push_front(next->priority, next->principal, *next);
        return;
      }
      running_weight_ += next->weight;
      waiters_.charge_cost(next->priority, next->principal, static_cast<double>(next->weight), now);
      next->admission.set_value(true);
    }
  }

  const std::uint64_t capacity_;
  std::uint64_t running_weight_ = 0;
  FairQueue<Waiter> waiters_;
};

}  // namespace trafmat
