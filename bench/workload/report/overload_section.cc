#include "workload/report/latency_sample.h"
#include "workload/report/sections.h"
#include "workload/simulated_collectors.h"

namespace trafmat {
namespace {

namespace json = boost::json;

constexpr double kGoodputIntervalSeconds = 5;

// Returns the acknowledgement time of the last header that waited longer than a collector's buffer
// allows, or infinity if a header was never acknowledged.
double find_backlog_end_time(const AcknowledgementHistories& feeds) {
  double end_time = 0;
  for (const AcknowledgementHistory& feed : feeds) {
    if (feed.get_acknowledged_end() < feed.schedule.get_sequences().end) {
      return kInfiniteLatency;
    }
    std::uint64_t sequence = feed.schedule.get_sequences().begin;
    for (int index = 0; index < feed.record.times_size(); ++index) {
      const double time = feed.record.times(index);
      if (time - feed.schedule.get_arrival_time(sequence) > kCollectorBufferSeconds) {
        end_time = std::max(end_time, time);
      }
      sequence = feed.record.sequence_ends(index);
    }
  }
  return end_time;
}

double count_acknowledged_headers(const AcknowledgementHistories& feeds, double time) {
  std::uint64_t header_count = 0;
  for (const AcknowledgementHistory& feed : feeds) {
    const auto& times = feed.record.times();
    if (const auto count = std::ranges::upper_bound(times, time) - times.begin(); count != 0) {
      header_count += feed.record.sequence_ends(static_cast<int>(count) - 1) -
                      feed.schedule.get_sequences().begin;
    }
  }
  return static_cast<double>(header_count);
}

// Returns the first whole number of seconds after `begin_time` from which the remaining queries
// and probes meet every timing condition.
double measure_recovery_seconds(wire::RunRecord record, const AcknowledgementHistories& feeds,
                                double begin_time) {
  const auto erase_entries = [](auto& entries, const auto& predicate) {
    entries.erase(std::remove_if(entries.begin(), entries.end(), predicate), entries.end());
  };
  for (int seconds = 0; begin_time + seconds + 1 < record.scenario().end_time(); ++seconds) {
    const double time = begin_time + seconds;
    erase_entries(*record.mutable_driver()->mutable_queries(),
                  [&](const auto& query) { return query.scheduled_time() < time; });
    erase_entries(*record.mutable_driver()->mutable_probes(), [&](const auto& probe) {
      return probe.has_answer_time() && probe.answer_time() < time;
    });
    Report report;
    add_query_sections(record, feeds, report);
    if (!report.has_violation(ViolationKind::kTiming)) {
      return seconds;
    }
  }
  return kInfiniteLatency;
}

}  // namespace

void add_overload_section(const wire::RunRecord& record, const AcknowledgementHistories& feeds,
                          Report& report) {
  const wire::Scenario& scenario = record.scenario();
  if (scenario.rate_changes().empty()) {
    return;
  }
  const auto compute_goodput_percent = [&](double begin_time, double end_time) {
    return 100 *
           (count_acknowledged_headers(feeds, end_time) -
            count_acknowledged_headers(feeds, begin_time)) /
           ((end_time - begin_time) * scenario.rate());
  };
  const double overload_seconds = scenario.rate_changes().rbegin()->time();
  const double backlog_end_time = std::max(find_backlog_end_time(feeds), overload_seconds);
  const double busy_seconds = std::min(backlog_end_time, scenario.end_time());
  const double interval = std::min(kGoodputIntervalSeconds, busy_seconds);
  double min_percent = kInfiniteLatency;
  for (int second = 0; second + interval <= busy_seconds; ++second) {
    min_percent = std::min(min_percent, compute_goodput_percent(second, second + interval));
  }
  // Builds of earlier releases lack these counters.
  const auto find_counter = [&](std::string_view name) {
    const json::value* value = report.sections.at("counters").as_object().if_contains(name);
    return value == nullptr ? json::value() : *value;
  };
  json::object section = {
      {"highest_valid_rate", scenario.rate()},
      {"overload_seconds", round_for_report(overload_seconds)},
      {"overload_goodput_percent", round_for_report(compute_goodput_percent(0, overload_seconds))},
      {"backlog_goodput_percent", round_for_report(compute_goodput_percent(0, busy_seconds))},
      {"min_5s_goodput_percent", round_for_report(min_percent)},
      {"live_nodes_marked_down", find_counter("marked_down_total")},
      {"tile_rebuilds", find_counter("tile_rebuilds_total")},
      {"backlog_end_time", round_for_report(backlog_end_time)},
      {"recovery_seconds",
       round_for_report(measure_recovery_seconds(record, feeds, backlog_end_time))}};
  report.sections["overload"] = std::move(section);
}

}  // namespace trafmat
