#include "client/session_request.h"

#include <chrono>
#include <utility>

#include "common/random_id.h"
#include "ingest/methods.h"

namespace trafmat {
namespace {

// The round trip is the error of a clock reading, so a slower one is repeated.
constexpr Duration kMaxClockRoundTrip = std::chrono::milliseconds(50);
constexpr int kMaxClockReadingCount = 3;

}  // namespace

Task<Result<wire::OpenSessionResponse>> request_session(
    LeaderChannel& channel, wire::OpenSessionRequest request, TimePoint start_time,
    LeaderChannel::RetryPredicate should_retry) {
  request.set_collector_id(generate_random_id());
  for (int reading_count = 1;; ++reading_count) {
    const TimePoint send_time = Clock::now();
    TRAFMAT_CO_ASSIGN(auto response,
                      co_await channel.call(kOpenSessionMethod, request,
                                            {.timeout = kLeaderCallTimeout}, should_retry));
    if (response.message.has_session()) {
      co_return std::move(response.message);
    }
    const TimePoint receive_time = Clock::now();
    if (receive_time - send_time > kMaxClockRoundTrip &&
        reading_count % kMaxClockReadingCount != 0) {
      continue;
    }
    const auto compute_start_time = [&](TimePoint reading_time) {
      return response.message.clock_time() -
             ((reading_time - start_time) / std::chrono::microseconds(1));
    };
    request.mutable_start()->set_epoch(response.message.clock_epoch());
    request.mutable_start()->set_earliest_time(compute_start_time(receive_time));
    request.mutable_start()->set_latest_time(compute_start_time(send_time));
  }
}

}  // namespace trafmat
