#include <map>

#include "workload/report/latency_sample.h"
#include "workload/report/sections.h"

namespace trafmat {
namespace {

constexpr double kRecoveryPeriodSeconds = 15;
constexpr double kSlowQuerySeconds = 1;

}  // namespace

void add_crash_sections(const wire::RunRecord& record, const AcknowledgementHistories& feeds,
                        Report& report) {
  if (record.scenario().crash_time() == 0) {
    return;
  }
  const wire::DriverMeasurements& driver = record.driver();
  const double crash_time =
      driver.has_crashed_node() ? driver.crash_time() : record.scenario().crash_time();
  double resumption_time = crash_time;
  for (const AcknowledgementHistory& feed : feeds) {
    // A packet that arrives after the crash cannot have been in flight.
    resumption_time = std::max(
        resumption_time,
        feed.find_valid_acknowledgement_time(feed.schedule.count_valid_arrivals(crash_time) + 1));
  }

  struct Recovery {
    std::size_t refused_count = 0;
    std::size_t slow_count = 0;
    double seconds = 0;
  };
  std::map<int, Recovery> levels;
  double max_recovery_seconds = 0;
  for (const wire::QueryMeasurement& query : driver.queries()) {
    if (query.response_time() < crash_time ||
        query.send_time() > crash_time + kRecoveryPeriodSeconds) {
      continue;
    }
    Recovery& recovery = levels[query.level()];
    if (!query.error().empty() || query.response_time() - query.send_time() > kSlowQuerySeconds) {
      ++(query.error().empty() ? recovery.slow_count : recovery.refused_count);
      recovery.seconds = std::max(recovery.seconds, query.response_time() - crash_time);
      max_recovery_seconds = std::max(max_recovery_seconds, recovery.seconds);
    }
  }
  report.sections["crash"] = {
      {"node", driver.has_crashed_node() ? boost::json::value(driver.crashed_node())
                                         : boost::json::value()},
      {"time", round_for_report(crash_time)},
      {"acknowledgements_resumed_ms", round_for_report(1000 * (resumption_time - crash_time))},
      {"all_levels_recovered_ms", round_for_report(1000 * max_recovery_seconds)}};
  boost::json::array& rows = report.sections["crash_recovery"].emplace_array();
  for (const auto& [level, recovery] : levels) {
    rows.push_back({{"level", level},
                    {"refused", recovery.refused_count},
                    {"slow", recovery.slow_count},
                    {"recovered_ms", round_for_report(1000 * recovery.seconds)}});
  }
}

}  // namespace trafmat
