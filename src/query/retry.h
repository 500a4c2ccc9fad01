#pragma once

#include <algorithm>
#include <chrono>
#include <type_traits>

#include "common/async.h"
#include "common/result.h"

namespace trafmat {

// Repeats `attempt(deadline)`, which returns a Task of a Result, while its error is retryable and
// `timeout` has not passed. This hides takeovers from queries.
template <typename Attempt>
std::invoke_result_t<Attempt, TimePoint> retry_attempt(Duration timeout, Attempt attempt) {
  constexpr Duration kMinDelay = std::chrono::milliseconds(5);
  constexpr Duration kMaxDelay = std::chrono::milliseconds(40);
  const TimePoint deadline = Clock::now() + timeout;
  for (Duration delay = kMinDelay;; delay = std::min(2 * delay, kMaxDelay)) {
    auto result = co_await attempt(deadline);
    if (result || !is_retryable(result.error().code) || Clock::now() + 2 * delay >= deadline) {
      co_return result;
    }
    co_await sleep_for(delay);
  }
}

}  // namespace trafmat
