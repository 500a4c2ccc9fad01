#include <map>

#include "query/publish/frontier.h"
#include "workload/report/latency_sample.h"
#include "workload/report/sections.h"
#include "workload/simulated_query.h"

namespace trafmat {
namespace {

namespace json = boost::json;

constexpr double kMaxQueryP99Seconds = 1;
// An investigator's request about more packets is reported separately, with a higher limit.
constexpr std::uint64_t kMaxSmallRequestPackets = std::uint64_t{1} << 30;
constexpr double kMaxLargeRequestP99Seconds = 5;
constexpr double kMaxSealSeconds = 5;
constexpr double kMaxOpenStalenessSeconds = 10;

double get_latency(const wire::QueryMeasurement& query) {
  return query.error().empty() ? query.response_time() - query.scheduled_time() : kInfiniteLatency;
}

void add_latency_section(const wire::RunRecord& record, Report& report) {
  struct Group {
    LatencySample sample;
    std::size_t refused_count = 0;
  };
  std::map<std::pair<std::size_t, bool>, Group> groups;  // By class and is_large.
  for (const std::size_t query_class : list_query_classes(record.scenario())) {
    groups[{query_class, false}] = {};
  }
  const auto format_name = [](std::size_t query_class, bool is_large) {
    return fmt::format("{}{}", kQueryClassNames.at(query_class), is_large ? "_large" : "");
  };
  json::array refusals;
  for (const wire::QueryMeasurement& query : record.driver().queries()) {
    const bool is_large =
        query.query_class() >= kAnalystClassCount && query.packet_count() > kMaxSmallRequestPackets;
    Group& group = groups[{query.query_class(), is_large}];
    group.sample.add_latency(get_latency(query));
    if (!query.error().empty() && group.refused_count++ == 0) {
      refusals.push_back({{"class", format_name(query.query_class(), is_large)},
                          {"time", round_for_report(query.response_time())},
                          {"error", query.error()}});
    }
  }
  json::array rows;
  for (auto& [key, group] : groups) {
    const std::string name = format_name(key.first, key.second);
    const double limit = key.second ? kMaxLargeRequestP99Seconds : kMaxQueryP99Seconds;
    rows.emplace_back(
        group.sample.summarize_quantiles({{"class", name}, {"refused", group.refused_count}}));
    if (const double p99 = group.sample.compute_quantile(0.99); p99 >= limit) {
      report.add_violation(ViolationKind::kTiming,
                           "query class={} has p99={:.2f} s with {} refusals; the limit is {} s",
                           name, p99, group.refused_count, limit);
    }
  }
  report.sections["query_latency"] = std::move(rows);
  report.sections["first_refusals"] = std::move(refusals);
}

// Times queries from their actual send, because a slow query also delays its analyst's next ones.
void add_level_latency_section(const wire::DriverMeasurements& driver, Report& report) {
  struct Group {
    LatencySample sample;
    std::size_t slow_count = 0;
  };
  std::map<std::tuple<std::uint32_t, std::uint32_t, int>, Group> groups;
  LatencySample stored_sample;
  for (const wire::QueryMeasurement& query : driver.queries()) {
    Group& group = groups[{query.query_class(), query.selector(), query.level()}];
    const double latency = get_latency(query) - (query.send_time() - query.scheduled_time());
    group.sample.add_latency(latency);
    group.slow_count += latency > kMaxQueryP99Seconds / 2 ? 1 : 0;
    if (static_cast<QueryClass>(query.query_class()) == QueryClass::kEarlierMerged &&
        query.level() >= kMinStoredLevel) {
      stored_sample.add_latency(latency);
    }
  }
  report.sections["stored_summary_latency"] = stored_sample.summarize_quantiles({});
  json::array& rows = report.sections["query_latency_by_level"].emplace_array();
  for (auto& [key, group] : groups) {
    const auto [query_class, selector, level] = key;
    rows.emplace_back(group.sample.summarize_quantiles({{"class", kQueryClassNames.at(query_class)},
                                                        {"selector", kSelectorNames.at(selector)},
                                                        {"level", level},
                                                        {"slow", group.slow_count}}));
  }
}

void add_slowest_query_section(const wire::DriverMeasurements& driver, Report& report) {
  constexpr std::size_t kRowCount = 5;
  std::multimap<double, const wire::QueryMeasurement*, std::greater<>> queries;
  for (const wire::QueryMeasurement& query : driver.queries()) {
    queries.emplace(query.response_time() - query.send_time(), &query);
  }
  json::array& rows = report.sections["slowest_queries"].emplace_array();
  for (auto entry = queries.begin(); entry != queries.end() && rows.size() < kRowCount; ++entry) {
    const auto& [seconds, query] = *entry;
    rows.push_back({{"class", kQueryClassNames.at(query->query_class())},
                    {"selector", kSelectorNames.at(query->selector())},
                    {"level", query->level()},
                    {"send_time", round_for_report(query->send_time())},
                    {"response_ms", round_for_report(1000 * seconds)}});
  }
}

void add_probe_section(const wire::DriverMeasurements& driver,
                       const AcknowledgementHistories& feeds, Report& report) {
  std::map<int, std::array<LatencySample, 2>> samples;  // By level, then is_merged.
  double worst_latency = kMaxSealSeconds;
  std::string worst_description;
  for (const wire::ProbeMeasurement& probe : driver.probes()) {
    double seal_time = 0;
    for (const FeedId feed : probe.feeds()) {
      seal_time = std::max(seal_time, feeds.at(feed).find_valid_acknowledgement_time(
                                          get_window_range(probe.level(), probe.index()).end));
    }
    if (std::isinf(seal_time)) {
      continue;
    }
    const double latency =
        probe.has_answer_time() ? probe.answer_time() - seal_time : kInfiniteLatency;
    samples[probe.level()][probe.is_merged() ? 1 : 0].add_latency(latency);
    if (latency > worst_latency) {
      worst_latency = latency;
      worst_description = fmt::format(
          "the {} window level={} index={} sealed at {:.1f} s and was answerable after {:.2f} s; "
          "the limit is {} s. {}",
          probe.is_merged() ? "merged" : "single-feed", probe.level(), probe.index(), seal_time,
          latency, kMaxSealSeconds, probe.error());
    }
  }
  if (!worst_description.empty()) {
    report.violations.push_back({ViolationKind::kTiming, worst_description});
  }
  json::array& rows = report.sections["seal_to_answer"].emplace_array();
  for (const int is_merged : {1, 0}) {
    for (auto& [level, pair] : samples) {
      rows.emplace_back(pair[is_merged].summarize_quantiles(
          {{"windows", is_merged != 0 ? "merged" : "single_feed"}, {"level", level}}));
    }
  }
}

// Returns how long before the query was sent the oldest data that its answer lacks was
// acknowledged.
double measure_staleness(const wire::QueryMeasurement& query,
                         const AcknowledgementHistories& feeds) {
  const auto selector = static_cast<SimulatedSelector>(query.selector());
  const std::uint64_t step =
      selector == SimulatedSelector::kOpen ? 1 : get_window_size(query.level());
  std::vector<double> times(feeds.size());
  for (FeedId feed = 0; feed < feeds.size(); ++feed) {
    times[feed] = feeds[feed].find_valid_acknowledgement_time(query.valid_ends(feed) + step);
  }
  return query.send_time() - (selector == SimulatedSelector::kLatest ? std::ranges::max(times)
                                                                     : std::ranges::min(times));
}

void add_staleness_section(const wire::DriverMeasurements& driver,
                           const AcknowledgementHistories& feeds, Report& report) {
  json::array& rows = report.sections["staleness"].emplace_array();
  for (const auto& [selector, limit] : {std::tuple{SimulatedSelector::kNow, kMaxSealSeconds},
                                        {SimulatedSelector::kLatest, kMaxSealSeconds},
                                        {SimulatedSelector::kOpen, kMaxOpenStalenessSeconds}}) {
    const std::string_view name = kSelectorNames[static_cast<std::size_t>(selector)];
    LatencySample sample;
    for (const wire::QueryMeasurement& query : driver.queries()) {
      if (query.selector() == static_cast<std::uint32_t>(selector) && !query.valid_ends().empty()) {
        sample.add_latency(measure_staleness(query, feeds));
      }
    }
    rows.emplace_back(sample.summarize_quantiles({{"selector", name}}));
    if (const double maximum = sample.compute_quantile(1); maximum > limit) {
      report.add_violation(ViolationKind::kTiming, "{} was {:.2f} s behind; the limit is {} s",
                           name, maximum, limit);
    }
  }
}

void add_link_ratio_section(const wire::RunRecord& record, Report& report) {
  struct Totals {
    double link_count = 0;
    double packet_count = 0;
  };
  std::map<std::uint32_t, std::map<int, Totals>> totals;  // By profile, then level.
  for (const wire::QueryMeasurement& query : record.driver().queries()) {
    if (query.query_class() == static_cast<std::uint32_t>(QueryClass::kSingleFeed) &&
        query.error().empty() && record.scenario().feeds(query.feed()).profile_changes().empty()) {
      Totals& entry = totals[record.scenario().feeds(query.feed()).profile()][query.level()];
      entry.link_count += static_cast<double>(query.unique_links());
      entry.packet_count += static_cast<double>(get_window_size(query.level()));
    }
  }
  json::array& rows = report.sections["links_per_packet"].emplace_array();
  for (auto& [profile, levels] : totals) {
    json::object row{{"profile", kTrafficProfileNames.at(profile)}};
    for (const int level : {17, 20, 23, 27}) {
      row[fmt::format("level_{}", level)] =
          round_for_report(levels[level].link_count / levels[level].packet_count);
    }
    rows.emplace_back(std::move(row));
  }
}

}  // namespace

void add_query_sections(const wire::RunRecord& record, const AcknowledgementHistories& feeds,
                        Report& report) {
  add_latency_section(record, report);
  add_level_latency_section(record.driver(), report);
  add_slowest_query_section(record.driver(), report);
  add_probe_section(record.driver(), feeds, report);
  add_staleness_section(record.driver(), feeds, report);
  add_link_ratio_section(record, report);
}

}  // namespace trafmat
