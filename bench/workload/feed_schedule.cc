#include "workload/feed_schedule.h"

#include <algorithm>
#include <cmath>

#include "workload/random_hash.h"

namespace trafmat {
namespace {

constexpr double kBatchSeconds = 0.02;
constexpr double kMaxMeanBatchSize = 125'000;

TrafficGenerator make_generator(const wire::Scenario& scenario, FeedId feed) {
  const wire::SimulatedFeed& entry = scenario.feeds(static_cast<int>(feed));
  std::vector<ProfileChange> changes;
  for (const wire::ProfileChange& change : entry.profile_changes()) {
    changes.push_back({static_cast<std::uint64_t>(change.time() * entry.rate()),
                       static_cast<TrafficProfile>(change.profile())});
  }
  return {scenario.seed(), feed, static_cast<TrafficProfile>(entry.profile()), std::move(changes)};
}

}  // namespace

FeedSchedule::FeedSchedule(const wire::Scenario& scenario, FeedId feed)
    : generator_(make_generator(scenario, feed)),
      jitter_key_(get_random_value(~scenario.seed(), feed)) {
  const wire::SimulatedFeed& entry = scenario.feeds(static_cast<int>(feed));
  phases_.push_back({.rate = entry.rate()});
  for (const wire::RateChange& change : scenario.rate_changes()) {
    phases_.push_back(
        {change.time(), entry.rate() * change.factor(), count_arrivals(change.time())});
  }
  sequences_ = {
      entry.first_sequence(),
      entry.first_sequence() + static_cast<std::uint64_t>(count_arrivals(entry.end_time()))};
  mean_batch_size_ =
      static_cast<std::uint64_t>(std::clamp(entry.rate() * kBatchSeconds, 1.0, kMaxMeanBatchSize));
}

double FeedSchedule::count_arrivals(double time) const {
  const RatePhase& phase = *std::prev(
      std::ranges::upper_bound(phases_.begin() + 1, phases_.end(), time, {}, &RatePhase::time));
  return phase.header_count + ((time - phase.time) * phase.rate);
}

std::uint64_t FeedSchedule::count_valid_arrivals(double time) const {
  const std::uint64_t header_count = std::llround(count_arrivals(time));
  return generator_.count_valid_headers(sequences_.begin +
                                        std::min(header_count, sequences_.size()));
}

OffsetRange FeedSchedule::get_batch(std::uint64_t index) const {
  return {get_batch_begin(index), get_batch_begin(index + 1)};
}

double FeedSchedule::get_arrival_time(std::uint64_t sequence_end) const {
  const auto header_count =
      static_cast<double>(static_cast<std::int64_t>(sequence_end - sequences_.begin));
  const RatePhase& phase = *std::prev(std::ranges::upper_bound(
      phases_.begin() + 1, phases_.end(), header_count, {}, &RatePhase::header_count));
  return phase.time + ((header_count - phase.header_count) / phase.rate);
}

double FeedSchedule::get_valid_arrival_time(std::uint64_t valid_end) const {
  return get_arrival_time(generator_.find_sequence_end(valid_end));
}

std::uint64_t FeedSchedule::get_batch_begin(std::uint64_t index) const {
  const std::uint64_t jitter =
      index == 0 ? 0 : get_random_value(jitter_key_, index) % ((mean_batch_size_ + 1) / 2);
  return std::min(sequences_.begin + (index * mean_batch_size_) - jitter, sequences_.end);
}

std::vector<TrafficGenerator> make_feed_generators(const wire::Scenario& scenario) {
  std::vector<TrafficGenerator> generators;
  for (const FeedSchedule& schedule : make_feed_schedules(scenario)) {
    generators.push_back(schedule.get_generator());
  }
  return generators;
}

std::vector<FeedSchedule> make_feed_schedules(const wire::Scenario& scenario) {
  std::vector<FeedSchedule> schedules;
  schedules.reserve(scenario.feeds_size());
  for (int feed = 0; feed < scenario.feeds_size(); ++feed) {
    schedules.emplace_back(scenario, feed);
  }
  return schedules;
}

}  // namespace trafmat
