#include "workload/simulated_analysts.h"

#include <algorithm>

namespace trafmat {
namespace {

constexpr double kQueriesPerSecond = 1;
constexpr double kInvestigatorIntervalSeconds = 2;
constexpr Duration kPollInterval = std::chrono::milliseconds(100);

}  // namespace

SimulatedAnalysts::SimulatedAnalysts(DriverState& state)
    : state_(state),
      mix_(state.scenario.seed(), state.scenario.has_uneven_rates(),
           static_cast<DetailLevel>(state.scenario.detail_level())) {}

void SimulatedAnalysts::start() {
  // Once the first windows are known, the analysts' own answers reveal later ones.
  const std::vector<std::uint64_t> first_ends(state_.schedules.size(), get_window_size(kMinLevel));
  spawn_task(state_.executor,
             poll_newest_windows(first_ends, Clock::now() + state_.clock.get_duration_until(
                                                                state_.scenario.end_time())));
  for (; running_count_ < state_.scenario.analyst_count(); ++running_count_) {
    spawn_task(state_.executor, run_analyst());
  }
  for (std::size_t index = 0; index < state_.scenario.investigator_count(); ++index) {
    ++running_count_;
    spawn_task(state_.executor, run_investigator());
  }
}

Task<> SimulatedAnalysts::complete_sample(std::vector<std::uint64_t> valid_ends, Duration timeout) {
  TimePoint deadline = Clock::now() + timeout;
  co_await poll_newest_windows(std::move(valid_ends), deadline);
  QuerySession session(state_);
  for (const std::size_t class_index : list_query_classes(state_.scenario)) {
    const auto query_class = static_cast<QueryClass>(class_index);
    for (int level = kMinLevel; level <= kMaxLevel; ++level) {
      const std::optional<SimulatedQuery> query = draw_query(query_class, level);
      while (query && !reservoirs_.contains({query_class, level}) && Clock::now() < deadline) {
        if (const Result<ReceivedAnswer> answer = co_await session.execute_query(*query)) {
          sample_answer(*query, *answer);
          deadline = Clock::now() + timeout;
        } else {
          co_await sleep_for(kPollInterval);
        }
      }
    }
  }
}

std::optional<SimulatedQuery> SimulatedAnalysts::draw_query(QueryClass query_class,
                                                            std::optional<int> level) {
  const UnixMicros now = state_.clock.to_unix_micros(state_.clock.get_time());
  mix_.observe_sealed_ends(now, state_.validator.get_observed_offsets().sealed);
  return mix_.draw_query(query_class, now, level);
}

Task<> SimulatedAnalysts::poll_newest_windows(std::vector<std::uint64_t> valid_ends,
                                              TimePoint deadline) {
  const auto is_observed = [](std::uint64_t observed_end, std::uint64_t valid_end) {
    return observed_end >= align_to_window(valid_end, kMinLevel);
  };
  QuerySession session(state_);
  while (!std::ranges::equal(state_.validator.get_observed_offsets().sealed, valid_ends,
                             is_observed) &&
         Clock::now() < deadline) {
    std::ignore = co_await session.execute_query({.selector = SimulatedSelector::kNow});
    co_await sleep_for(kPollInterval);
  }
}

Task<> SimulatedAnalysts::run_analyst() {
  QuerySession session(state_);
  std::exponential_distribution<> interval(kQueriesPerSecond);
  co_await sleep_for(state_.clock.get_duration_until(0));
  for (double time = interval(random_); time < state_.scenario.end_time();
       time += interval(random_)) {
    co_await measure_query(
        session,
        state_.scenario.queries_newest_only() ? QueryClass::kNewestMerged : mix_.draw_class(),
        time);
  }
  --running_count_;
}

Task<> SimulatedAnalysts::run_investigator() {
  QuerySession session(state_);
  for (double time = std::uniform_real_distribution(0.0, kInvestigatorIntervalSeconds)(random_);
       time < state_.scenario.end_time(); time += kInvestigatorIntervalSeconds) {
    co_await measure_query(session, mix_.draw_investigator_class(), time);
  }
  --running_count_;
}

Task<> SimulatedAnalysts::measure_query(QuerySession& session, QueryClass query_class,
                                        double scheduled_time) {
  co_await sleep_for(state_.clock.get_duration_until(scheduled_time));
  const std::optional<SimulatedQuery> query = draw_query(query_class, std::nullopt);
  if (!query) {
    co_return;
  }
  // Added before sending, so that a query that is never answered counts as a miss.
  wire::QueryMeasurement& measurement = *state_.measurements.add_queries();
  measurement.set_query_class(static_cast<std::uint32_t>(query_class));
  measurement.set_selector(static_cast<std::uint32_t>(query->selector));
  measurement.set_level(query->level);
  measurement.set_scheduled_time(scheduled_time);
  measurement.set_send_time(state_.clock.get_time());
  measurement.set_response_time(state_.scenario.end_time());
  measurement.set_error("no response");
  record_response(*query, co_await session.execute_query(*query), measurement);
  measurement.set_abandoned_seconds(to_seconds(session.get_abandoned_time()));
}

void SimulatedAnalysts::record_response(const SimulatedQuery& query,
                                        const Result<ReceivedAnswer>& answer,
                                        wire::QueryMeasurement& measurement) {
  measurement.set_response_time(state_.clock.get_time());
  if (!answer) {
    measurement.set_error(fmt::format("{}: {}", query.format_target(), answer.error().message));
    return;
  }
  measurement.clear_error();
  const ParsedAnswer& first = answer->parsed.front();
  measurement.set_unique_links(first.summary.unique_links);
  if (query.query_class != QueryClass::kWindowListing) {
    for (const ParsedAnswer& parsed : answer->parsed) {
      measurement.set_packet_count(measurement.packet_count() + count_packets(parsed.cut));
    }
  }
  if (query.query_class == QueryClass::kSingleFeed) {
    measurement.set_feed(query.feeds.front());
  } else if (query.query_class == QueryClass::kNewestMerged ||
             query.query_class == QueryClass::kOpenMerged) {
    const std::vector<std::uint64_t> ends = first.get_valid_ends(state_.schedules.size());
    measurement.mutable_valid_ends()->Assign(ends.begin(), ends.end());
  }
  sample_answer(query, *answer);
}

void SimulatedAnalysts::sample_answer(const SimulatedQuery& query, const ReceivedAnswer& answer) {
  if (query.has_plain_metrics() && !answer.parsed.front().summary.top_sources.empty()) {
    mix_.observe_rankings(answer.parsed.front().summary);
  }
  Reservoir& reservoir = reservoirs_[{query.query_class, query.level}];
  std::size_t slot = reservoir.offered_count++;
  if (slot < kMaxSampledAnswerCount) {
    reservoir.answers.push_back(state_.measurements.add_answers());
  } else {
    slot = std::uniform_int_distribution<std::size_t>(0, slot)(random_);
  }
  if (slot < kMaxSampledAnswerCount) {
    wire::SampledAnswer& sample = *reservoir.answers[slot];
    sample.set_query_class(static_cast<std::uint32_t>(query.query_class));
    sample.set_level(query.level);
    sample.set_top_count(query.top_count);
    sample.set_target(query.format_target());
    sample.set_body(answer.body);
    wire::SimulatedFilter& filter = *sample.mutable_filter();
    filter.set_parameter(static_cast<std::uint32_t>(query.filter_parameter));
    filter.set_address(query.prefix.address);
    filter.set_prefix_length(query.prefix.length);
  }
}

}  // namespace trafmat
