#pragma once

#include <algorithm>
#include <chrono>
#include <type_traits>

#include "common/async.h"
#include "common/result.h"

// In both functions, `attempt` returns a Task of a Result, and by default only retryable errors are
// retried.
namespace trafmat {

// For background work that no client repeats. kDataLoss ends when a read error passes or a file is
// restored.
[[nodiscard]] inline bool is_retryable_or_data_loss(ErrorCode code) {
  return is_retryable(code) || code == ErrorCode::kDataLoss;
}

// Repeats `attempt()` while `should_retry(error, delay)` returns true. The delay before a retry
// starts at 5 ms and doubles up to `max_delay`.
template <typename Attempt, typename Predicate>
std::invoke_result_t<Attempt> retry_with_backoff(Duration max_delay, Attempt attempt,
                                                 Predicate should_retry,
                                                 bool (*is_retried)(ErrorCode) = is_retryable) {
  for (Duration delay = std::chrono::milliseconds(5);; delay = std::min(2 * delay, max_delay)) {
    auto result = co_await attempt();
    if (result || !is_retried(result.error().code) || !should_retry(result.error(), delay)) {
      co_return result;
    }
    co_await sleep_for(delay);
  }
}

// Repeats `attempt(deadline)` until `timeout` has passed.
template <typename Attempt>
std::invoke_result_t<Attempt, TimePoint> retry_attempt(Duration timeout, Attempt attempt) {
  const TimePoint deadline = Clock::now() + timeout;
  co_return co_await retry_with_backoff(
      std::chrono::milliseconds(40), [&] { return attempt(deadline); },
      [&](const Error&, Duration delay) { return Clock::now() + 2 * delay < deadline; });
}

}  // namespace trafmat
