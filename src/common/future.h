#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "common/async.h"
#include "common/notifier.h"

namespace trafmat {

// A value that is set once, from any thread, and awaited by any number of coroutines. Copies
// refer to the same value, so one type serves the producer and the consumers.
template <typename T>
class Future {
 public:
  // The first call wins; later values are discarded.
  void set_value(T value) const {
    const std::shared_ptr<State> state = state_;  // A resumed waiter may destroy *this.
    if (!state->claimed.exchange(true)) {
      state->value.emplace(std::move(value));
      state->ready.notify_all();
    }
  }

  [[nodiscard]] bool is_ready() const { return state_->ready.get_version() != 0; }

  // Aborts unless is_ready(). A sole consumer may move from the result.
  [[nodiscard]] T& get_value() const {
    TRAFMAT_CHECK(is_ready());
    return *state_->value;
  }

  // Returns a copy of the value.
  Task<T> wait() const {
    return [](Future self) -> Task<T> {
      co_await self.state_->ready.wait_for_change(0);
      co_return self.get_value();
    }(*this);
  }

  // Return whether the value was set in time.
  Task<bool> wait_until(TimePoint deadline) const {
    return [](Future self, TimePoint limit) -> Task<bool> {
      co_return co_await self.state_->ready.wait_for_change(0, limit);
    }(*this, deadline);
  }
  Task<bool> wait_for(Duration timeout) const { return wait_until(Clock::now() + timeout); }

  // As wait_until(), but also returns false once the caller's work is cancelled.
  Task<bool> wait_unless_cancelled(TimePoint deadline = TimePoint::max()) const {
    return [](Future self, TimePoint limit) -> Task<bool> {
      co_return co_await self.state_->ready.wait_unless_cancelled(0, limit);
    }(*this, deadline);
  }

 private:
  struct State {
    std::atomic<bool> claimed = false;
    std::optional<T> value;
    Notifier ready;
  };

  std::shared_ptr<State> state_ = std::make_shared<State>();
};

// Starts `task` on `executor`. It runs to completion even if nothing awaits the result.
template <typename T>
Future<T> start_task(const Executor& executor, Task<T> task) {
  Future<T> future;
  spawn_task(executor, [](Task<T> body, Future<T> result) -> Task<> {
    result.set_value(co_await std::move(body));
  }(std::move(task), future));
  return future;
}

// Runs `tasks` concurrently on the caller's executor and returns all results in the same order.
template <typename T>
Task<std::vector<T>> gather_results(std::vector<Task<T>> tasks) {
  const Executor executor = co_await asio::this_coro::executor;
  std::vector<Future<T>> futures;
  futures.reserve(tasks.size());
  for (Task<T>& task : tasks) {
    futures.push_back(start_task(executor, std::move(task)));
  }
  std::vector<T> results;
  results.reserve(futures.size());
  for (const Future<T>& future : futures) {
    co_await future.wait_until(TimePoint::max());
    results.push_back(std::move(future.get_value()));
  }
  co_return results;
}

}  // namespace trafmat
