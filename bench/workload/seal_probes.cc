#include "workload/seal_probes.h"

#include <algorithm>
#include <numeric>

namespace trafmat {
namespace {

using namespace std::chrono_literals;

constexpr int kMinExhaustiveLevel = 24;
constexpr double kMeanSamplingSeconds = 4;
constexpr Duration kIndexPollInterval = 50ms;
constexpr Duration kTimePollInterval = 200ms;

}  // namespace

void SealProbes::start() {
  for (int level = kMinLevel; level <= kMaxLevel; ++level) {
    spawn_task(state_.executor, schedule_probes(level, /*is_merged=*/false));
    spawn_task(state_.executor, state_.scenario.has_uneven_rates()
                                    ? poll_by_time(level)
                                    : schedule_probes(level, /*is_merged=*/true));
  }
}

bool SealProbes::is_finished(const std::vector<std::uint64_t>& valid_ends) const {
  return std::ranges::all_of(
      state_.measurements.probes(), [&](const wire::ProbeMeasurement& probe) {
        return probe.has_answer_time() || std::ranges::any_of(probe.feeds(), [&](FeedId feed) {
                 return valid_ends[feed] >> probe.level() <= probe.index();
               });
      });
}

wire::ProbeMeasurement& SealProbes::add_probe(int level, std::uint64_t index, bool is_merged,
                                              const std::vector<FeedId>& feeds) {
  wire::ProbeMeasurement& probe = *state_.measurements.add_probes();
  probe.set_level(level);
  probe.set_index(index);
  probe.set_is_merged(is_merged);
  probe.mutable_feeds()->Assign(feeds.begin(), feeds.end());
  return probe;
}

// Repeatedly probes the first window that seals after `time`.
Task<> SealProbes::schedule_probes(int level, bool is_merged) {
  const auto get_open_index = [&](FeedId feed, double time) {
    return state_.schedules[feed].count_valid_arrivals(time) >> level;
  };
  for (double time = 0;;) {
    std::vector<FeedId> feeds(state_.schedules.size());
    std::iota(feeds.begin(), feeds.end(), 0);
    if (!is_merged) {
      std::ranges::shuffle(feeds, random_);
      feeds = {std::ranges::max(feeds, {}, [&](FeedId feed) {
        return get_open_index(feed, time) < get_open_index(feed, state_.scenario.end_time());
      })};
    }
    std::uint64_t index = UINT64_MAX;
    for (const FeedId feed : feeds) {
      index = std::min(index, get_open_index(feed, time));
    }
    for (const FeedId feed : feeds) {
      if (index >= get_open_index(feed, state_.scenario.end_time())) {
        co_return;
      }
      time = std::max(
          time, state_.schedules[feed].get_valid_arrival_time(get_window_range(level, index).end));
    }
    co_await sleep_for(state_.clock.get_duration_until(time));
    spawn_task(state_.executor, poll_by_index(add_probe(level, index, is_merged, feeds)));
    if (!is_merged || level < kMinExhaustiveLevel) {
      time += std::exponential_distribution<>(1 / kMeanSamplingSeconds)(random_);
    }
  }
}

Task<> SealProbes::poll_by_index(wire::ProbeMeasurement& probe) {
  SimulatedQuery query{
      .selector = SimulatedSelector::kIndex, .level = probe.level(), .index = probe.index()};
  if (!probe.is_merged()) {
    query.feeds = {probe.feeds(0)};
  }
  QuerySession session(state_);
  for (const TimePoint start = Clock::now();;) {
    const Result<ReceivedAnswer> answer = co_await session.execute_query(query);
    if (answer) {
      probe.set_answer_time(state_.clock.get_time());
      co_return;
    }
    probe.set_error(answer.error().message);
    co_await sleep_for(kIndexPollInterval + ((Clock::now() - start) / 20));
  }
}

// Equal indices drift apart at uneven rates, so a merged window counts as answered when at=now
// includes it or a later one. Each feed's oldest window that at=now lacks is always being probed.
Task<> SealProbes::poll_by_time(int level) {
  std::vector<wire::ProbeMeasurement*> probes(state_.schedules.size());
  for (FeedId feed = 0; feed < probes.size(); ++feed) {
    probes[feed] = &add_probe(level, state_.schedules[feed].count_valid_arrivals(0) >> level,
                              /*is_merged=*/true, {feed});
  }
  QuerySession session(state_);
  co_await sleep_for(state_.clock.get_duration_until(0));
  while (true) {
    co_await sleep_for(kTimePollInterval);
    const Result<ReceivedAnswer> answer =
        co_await session.execute_query({.selector = SimulatedSelector::kNow, .level = level});
    for (const auto& [feed, range] : answer ? answer->parsed.front().cut : Cut()) {
      if (range.end >> level > probes[feed]->index()) {
        probes[feed]->set_answer_time(state_.clock.get_time());
        probes[feed] = &add_probe(level, range.end >> level, /*is_merged=*/true, {feed});
      }
    }
  }
}

}  // namespace trafmat
