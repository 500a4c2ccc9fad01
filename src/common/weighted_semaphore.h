#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <type_traits>
#include <utility>

#include "common/fair_queue.h"
#include "common/future.h"

namespace trafmat {

// Limits the total weight of running tasks, which start in the order of a FairQueue. A task heavier
// than the capacity runs alone. Unlike FairSemaphore, it never refuses. Thread-safe.
class WeightedSemaphore {
 public:
  explicit WeightedSemaphore(std::uint64_t capacity);

  // A queued task follows the priority and the principal of the caller's work context. If T is a
  // Result and that work is cancelled, it leaves the queue and returns kTimeout.
  template <typename T>
  Task<T> run_task(std::uint64_t weight, Task<T> task, Priority priority = Priority::kQuery) {
    constexpr bool kIsCancellable = std::is_constructible_v<T, Error>;
    if (!try_acquire_weight(weight, priority)) {
      [[maybe_unused]] Status status = co_await acquire_weight(weight, priority, kIsCancellable);
      if constexpr (kIsCancellable) {
        TRAFMAT_CO_TRY(std::move(status));
      }
    }
    T result = co_await std::move(task);
    release_weight(weight);
    co_return result;
  }

  [[nodiscard]] std::size_t get_waiter_count() const;

 private:
  struct State;

  // Fails if a task is queued.
  [[nodiscard]] bool try_acquire_weight(std::uint64_t weight, Priority priority);
  Task<Status> acquire_weight(std::uint64_t weight, Priority priority, bool is_cancellable);
  void release_weight(std::uint64_t weight);

  std::shared_ptr<State> state_;  // Shared with the callbacks of work contexts.
};

}  // namespace trafmat
