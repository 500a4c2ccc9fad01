#include "feed_protocol/leader_channel.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include "common/future.h"
#include "common/retry.h"

namespace trafmat {
namespace {

// No silent leader is replaced sooner than kLeaderPollDelay.
constexpr Duration kLeaderPollDelay = std::chrono::milliseconds(200);
constexpr Duration kLeaderPollInterval = std::chrono::milliseconds(30);
constexpr Duration kMaxRetryDelay = std::chrono::milliseconds(80);
// A retry waits behind the bytes of the expired attempts, so the time per byte grows geometrically.
constexpr Duration kInitialTimePerByte = std::chrono::microseconds(4);
constexpr int kTransferTimeFactor = 4;
constexpr Duration kMaxTransferTime = std::chrono::hours(1);

}  // namespace

Task<Result<RpcPayload>> LeaderChannel::send_with_retry(Call call, RetryPredicate should_retry) {
  std::uint64_t generation = 0;
  const Duration base_timeout = call.options.timeout;
  Duration transfer_time =
      kInitialTimePerByte * static_cast<Duration::rep>(call.payload.get_byte_count());
  TimePoint attempt_time;
  const auto send_attempt = [&] {
    attempt_time = Clock::now();
    return send_once(call, generation);
  };
  const auto prepare_retry = [&](const Error& error, Duration /*delay*/) {
    if (Clock::now() - attempt_time >= call.options.timeout) {
      call.options.timeout = base_timeout + transfer_time;
      transfer_time = std::min(kMaxTransferTime, kTransferTimeFactor * transfer_time);
    }
    return should_retry(error);
  };
  co_return co_await retry_with_backoff(kMaxRetryDelay, send_attempt, prepare_retry);
}

Task<Result<RpcPayload>> LeaderChannel::send_once(const Call& call, std::uint64_t& generation) {
  // A leader that is new since the last attempt needs no lookup, which might ask the failed one.
  if (get_leader_generation() == generation) {
    const Status lookup = co_await refresh_leader();
    if (!lookup.ok() && get_leader_generation() == 0) {
      co_return lookup.error();
    }
  }
  generation = get_leader_generation();
  const Executor executor = co_await asio::this_coro::executor;
  const Future<Result<RpcPayload>> response = start_task(executor, send_to_leader(call));
  const bool is_layout_outdated =
      std::exchange(leader_placement_version_, 0) > get_part_layout()->placement_version;
  for (Duration delay = is_layout_outdated ? Duration::zero() : kLeaderPollDelay;
       !co_await response.wait_for(delay); delay = kLeaderPollInterval) {
    const Status lookup = co_await refresh_leader();
    if (lookup.ok() && get_leader_generation() != generation && !response.is_ready()) {
      co_return make_error(ErrorCode::kNotLeader, "the feed's leader changed during the call");
    }
  }
  co_return std::move(response.get_value());
}

}  // namespace trafmat
