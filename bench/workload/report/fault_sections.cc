#include <map>
#include <set>

#include "common/text.h"
#include "workload/fault_schedule.h"
#include "workload/report/latency_sample.h"
#include "workload/report/sections.h"

namespace trafmat {
namespace {

namespace json = boost::json;
using enum FaultAction;

constexpr double kSlowQuerySeconds = 1;

struct LevelRecovery {
  std::size_t refused_count = 0;
  std::size_t slow_count = 0;
  double recovery_time = 0;  // The end of the last query that was refused or slow.
  double last_refusal_send_time = -kInfiniteLatency;
  double last_answer_send_time = -kInfiniteLatency;
};

// The time from one fault until the next.
struct FaultPeriod {
  FaultAction action = kMark;
  std::set<NodeId> nodes;
  bool is_applied = false;
  double time = 0;
  double completion_time = 0;
  double max_query_seconds = 0;
  double max_response_seconds = 0;  // Of the node that answered.
  double max_gap_seconds = 0;
  std::map<int, LevelRecovery> levels;

  [[nodiscard]] std::string format_name() const {
    return fmt::format("{} {}", kFaultActionNames.at(static_cast<std::size_t>(action)),
                       format_id_list({nodes.begin(), nodes.end()}));
  }
};

bool are_nodes_absent(const wire::DriverMeasurements& driver, const FaultPeriod& period) {
  return !period.nodes.empty() &&
         std::ranges::any_of(driver.samples(), [&](const wire::ClusterSample& sample) {
           return sample.time() > period.time &&
                  std::ranges::none_of(period.nodes,
                                       [&](NodeId node) { return sample.nodes().contains(node); });
         });
}

// Combines what all machines did for one step.
FaultPeriod describe_fault(const wire::RunRecord& record, int index, Report& report) {
  const wire::ScheduledFault& fault = record.scenario().faults(index);
  FaultPeriod period{.action = get_action(fault), .time = kInfiniteLatency};
  std::string error;
  for (const wire::AppliedFault& applied : record.applied_faults()) {
    if (std::cmp_equal(applied.index(), index)) {
      period.nodes.insert(applied.nodes().begin(), applied.nodes().end());
      period.time = std::min(period.time, applied.time());
      period.completion_time = std::max(period.completion_time, applied.end_time());
      error = std::max(error, applied.error());
    }
  }
  period.is_applied =
      !period.nodes.empty() && std::cmp_greater_equal(period.nodes.size(), fault.nodes_size());
  period.nodes.insert(fault.nodes().begin(), fault.nodes().end());
  if (std::isinf(period.time)) {
    period.time = period.completion_time = fault.time();
  }
  // A machine that loses power leaves no record.
  period.is_applied |= period.action == kMark ||
                       (period.action == kKill && are_nodes_absent(record.driver(), period));
  if (!period.is_applied || !error.empty()) {
    report.add_violation(ViolationKind::kConfiguration, "the fault '{}' was not completed: {}",
                         period.format_name(), error.empty() ? "no record has it" : error);
  }
  period.is_applied &= error.empty() || period.action != kRemove;
  return period;
}

void check_node_survival(const wire::RunRecord& record, const std::vector<FaultPeriod>& periods,
                         Report& report) {
  std::size_t expected_count = record.scenario().node_count();
  for (const FaultPeriod& period : periods) {
    if (period.is_applied && period.action == kStart) {
      expected_count += period.nodes.size();
    } else if (period.is_applied && (period.action == kKill || period.action == kRemove)) {
      expected_count -= std::min(expected_count, period.nodes.size());
    }
  }
  const std::size_t responsive_count = record.driver().samples().rbegin()->nodes().size();
  if (responsive_count < expected_count) {
    report.add_violation(ViolationKind::kCorrectness,
                         "{} nodes responded after the run, expected {}", responsive_count,
                         expected_count);
  }
}

// An interval belongs to the period of its midpoint.
FaultPeriod& find_period(std::vector<FaultPeriod>& periods, double begin_time, double end_time) {
  return *std::prev(std::ranges::upper_bound(periods.begin() + 1, periods.end(),
                                             (begin_time + end_time) / 2, {}, &FaultPeriod::time));
}

void add_queries(const wire::DriverMeasurements& driver, std::vector<FaultPeriod>& periods) {
  for (const wire::QueryMeasurement& query : driver.queries()) {
    FaultPeriod& period = find_period(periods, query.scheduled_time(), query.response_time());
    period.max_query_seconds =
        std::max(period.max_query_seconds, query.response_time() - query.scheduled_time());
    period.max_response_seconds =
        std::max(period.max_response_seconds,
                 query.response_time() - query.send_time() - query.abandoned_seconds());
    LevelRecovery& level = period.levels[query.level()];
    const bool is_refused = !query.error().empty();
    double& send_time = is_refused ? level.last_refusal_send_time : level.last_answer_send_time;
    send_time = std::max(send_time, query.send_time());
    if (is_refused || query.response_time() - query.send_time() > kSlowQuerySeconds) {
      ++(is_refused ? level.refused_count : level.slow_count);
      level.recovery_time = std::max(level.recovery_time, query.response_time());
    }
  }
}

void add_acknowledgement_gaps(const AcknowledgementHistory& feed,
                              std::vector<FaultPeriod>& periods) {
  const auto& times = feed.record.times();
  for (int index = 1; index < times.size(); ++index) {
    double& maximum = find_period(periods, times[index - 1], times[index]).max_gap_seconds;
    maximum = std::max(maximum, times[index] - times[index - 1]);
  }
}

double measure_resumption_seconds(const AcknowledgementHistories& feeds, double fault_time) {
  double time = fault_time;
  for (const AcknowledgementHistory& feed : feeds) {
    // A packet that arrives after the fault cannot have been in flight.
    const std::uint64_t valid_end = feed.schedule.count_valid_arrivals(fault_time) + 1;
    if (feed.schedule.get_generator().find_sequence_end(valid_end) <=
        feed.schedule.get_sequences().end) {
      time = std::max(time, feed.find_valid_acknowledgement_time(valid_end));
    }
  }
  return time - fault_time;
}

json::object describe_period(const std::string& name, const FaultPeriod& period,
                             const AcknowledgementHistories& feeds, json::array& level_rows) {
  std::size_t refused_count = 0;
  std::size_t slow_count = 0;
  double max_recovery_seconds = 0;
  for (const auto& [level, recovery] : period.levels) {
    const double seconds = recovery.last_refusal_send_time > recovery.last_answer_send_time
                               ? kInfiniteLatency
                               : std::max(recovery.recovery_time - period.time, 0.0);
    refused_count += recovery.refused_count;
    slow_count += recovery.slow_count;
    max_recovery_seconds = std::max(max_recovery_seconds, seconds);
    level_rows.push_back({{"fault", name},
                          {"level", level},
                          {"refused", recovery.refused_count},
                          {"slow", recovery.slow_count},
                          {"answered_ms", round_for_report(1000 * seconds)}});
  }
  return {{"fault", name},
          {"time", round_for_report(period.time)},
          {"step_ms", round_for_report(1000 * (period.completion_time - period.time))},
          {"max_query_ms", round_for_report(1000 * period.max_query_seconds)},
          {"max_response_ms", round_for_report(1000 * period.max_response_seconds)},
          {"slow", slow_count},
          {"refused", refused_count},
          {"max_acknowledgement_gap_ms", round_for_report(1000 * period.max_gap_seconds)},
          {"acknowledgements_resumed_ms",
           round_for_report(1000 * measure_resumption_seconds(feeds, period.time))},
          {"all_levels_answered_ms", round_for_report(1000 * max_recovery_seconds)}};
}

}  // namespace

void add_fault_sections(const wire::RunRecord& record, const AcknowledgementHistories& feeds,
                        Report& report) {
  std::vector<FaultPeriod> periods(1);  // The first is the time before any fault.
  for (int index = 0; index < record.scenario().faults_size(); ++index) {
    // The steps after a failed one have no time.
    if (const FaultPeriod period = describe_fault(record, index, report);
        period.time >= periods.back().time) {
      periods.push_back(period);
    }
  }
  check_node_survival(record, periods, report);
  if (record.scenario().faults().empty()) {
    return;
  }
  add_queries(record.driver(), periods);
  for (const AcknowledgementHistory& feed : feeds) {
    add_acknowledgement_gaps(feed, periods);
  }
  json::array rows;
  json::array level_rows;
  for (const FaultPeriod& period : periods) {
    rows.emplace_back(
        describe_period(rows.empty() ? "none" : period.format_name(), period, feeds, level_rows));
  }
  report.sections["faults"] = std::move(rows);
  report.sections["fault_recovery"] = std::move(level_rows);
}

}  // namespace trafmat
