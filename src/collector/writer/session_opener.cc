#include "collector/writer/session_opener.h"

#include <chrono>
#include <map>
#include <set>
#include <string>
#include <utility>

#include "collector/writer/host_clock.h"
#include "collector/writer/spool.h"
#include "common/random_id.h"
#include "common/retry.h"
#include "feed_protocol/methods.h"

namespace trafmat {
namespace {

// The round trip is the error of a clock reading, so a slower one is repeated.
constexpr Duration kMaxClockRoundTrip = std::chrono::milliseconds(50);
constexpr int kMaxClockReadingCount = 3;
constexpr Duration kMaxLookupRetryDelay = std::chrono::milliseconds(200);

// Runs the blocking `lookup` until it succeeds or the writer stops retrying.
template <typename Function>
Task<std::invoke_result_t<Function&>> retry_lookup(WorkerPool& lookup_thread, WriterState& state,
                                                   Function lookup) {
  co_return co_await retry_with_backoff(
      kMaxLookupRetryDelay, [&] { return lookup_thread.run(Priority::kIngest, lookup); },
      [&](const Error& cause, Duration) { return state.record_retry(cause); });
}

Task<Result<FeedId>> resolve_feed_name(WorkerPool& lookup_thread, WriterState& state,
                                       std::string name) {
  co_return co_await retry_lookup(lookup_thread, state,
                                  [&] { return state.get_config().resolve_feed_name(name); });
}

Task<Status> select_spooled_feed(WorkerPool& lookup_thread, WriterState& state, Spool& spool,
                                 FeedId feed) {
  const SpoolContents contents = spool.get_recovered_contents();
  std::set<std::string> names;
  for (const auto* groups : {&contents.frames, &contents.chunks}) {
    for (const wire::GroupDescriptor& group : *groups) {
      names.insert(group.feed_name());
    }
  }
  names.erase("");
  std::map<std::string, FeedId> feeds_by_name;
  for (const std::string& name : names) {
    const Result<FeedId> named_feed = co_await resolve_feed_name(lookup_thread, state, name);
    if (named_feed.ok()) {
      feeds_by_name.emplace(name, *named_feed);
    } else if (is_retryable(named_feed.error().code)) {
      co_return named_feed.error();
    } else {
      state.access_fields([&](WriterState::Fields& fields) {
        fields.spool_warnings.insert(fmt::format(
            "the frames of the feed \"{}\" stay in {}: {}; give a feed that name to deliver them",
            name, spool.get_directory().string(), named_feed.error().message));
      });
    }
  }
  co_return spool.select_feed(feed, feeds_by_name);
}

}  // namespace

Task<Result<wire::OpenSessionResponse>> request_session(LeaderChannel& channel,
                                                        wire::OpenSessionRequest request,
                                                        TimePoint start_time,
                                                        LeaderChannel::RetryPredicate should_retry,
                                                        ClockReading& clock) {
  request.set_collector_id(generate_random_id());
  request.mutable_start()->set_clock_id(get_host_clock_id());
  request.mutable_start()->set_monotonic_time(start_time.time_since_epoch() /
                                              std::chrono::microseconds(1));
  request.mutable_start()->set_wall_time(
      get_unix_micros() - ((Clock::now() - start_time) / std::chrono::microseconds(1)));
  for (int reading_count = 1;; ++reading_count) {
    const TimePoint send_time = Clock::now();
    TRAFMAT_CO_ASSIGN(auto response,
                      co_await channel.call(kOpenSessionMethod, request,
                                            {.timeout = kLeaderCallTimeout}, should_retry));
    if (response.message.has_session()) {
      co_return std::move(response.message);
    }
    request.set_newest_session_number(response.message.newest_session_number());
    const TimePoint receive_time = Clock::now();
    if (receive_time - send_time > kMaxClockRoundTrip &&
        reading_count % kMaxClockReadingCount != 0) {
      continue;
    }
    const auto round_trip = (receive_time - send_time) / std::chrono::microseconds(1);
    clock = {get_unix_micros() - (round_trip / 2) - response.message.clock_time(),
             static_cast<std::uint64_t>(round_trip)};
    const auto compute_start_time = [&](TimePoint reading_time) {
      return response.message.clock_time() -
             ((reading_time - start_time) / std::chrono::microseconds(1));
    };
    request.mutable_start()->set_epoch(response.message.clock_epoch());
    request.mutable_start()->set_earliest_time(compute_start_time(receive_time));
    request.mutable_start()->set_latest_time(compute_start_time(send_time));
  }
}

Task<Status> open_session(WriterResources resources, WriterState& state, Spool* spool,
                          ChannelFactory create_channel, OpenedSession& session) {
  const FeedWriterConfig& config = state.get_config();
  session.feed = config.feed;
  if (!config.feed_name.empty()) {
    TRAFMAT_CO_ASSIGN(session.feed,
                      co_await resolve_feed_name(resources.lookup_thread, state, config.feed_name));
  }
  if (spool != nullptr) {
    TRAFMAT_CO_TRY(
        co_await select_spooled_feed(resources.lookup_thread, state, *spool, session.feed));
  }
  TRAFMAT_CO_ASSIGN(session.channel, co_await retry_lookup(resources.lookup_thread, state, [&] {
                      return create_channel(session.feed);
                    }));
  wire::OpenSessionRequest request;
  request.set_feed(session.feed);
  if (resources.builder != nullptr) {
    request.set_key_fingerprint(resources.builder->get_key_fingerprint());
  }
  TRAFMAT_CO_ASSIGN(
      session.response,
      co_await request_session(
          *session.channel, std::move(request), *config.start_time,
          [&](const Error& cause) { return state.record_retry(cause); }, session.clock));
  co_return Status{};
}

}  // namespace trafmat
