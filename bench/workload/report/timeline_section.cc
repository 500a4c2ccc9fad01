#include <map>

#include "workload/report/latency_sample.h"
#include "workload/report/sections.h"

namespace trafmat {

void add_timeline_section(const wire::RunRecord& record, const AcknowledgementHistories& feeds,
                          Report& report) {
  struct Interval {
    double backlog_seconds = 0;
    double query_seconds = 0;
    double tile_lag_seconds = 0;
    double machine_cores = 0;
  };
  std::map<int, Interval> intervals;
  const auto raise_maximum = [&](double time, double Interval::* field, double value) {
    double& maximum = intervals[static_cast<int>(time)].*field;
    maximum = std::max(maximum, value);
  };
  for (const AcknowledgementHistory& feed : feeds) {
    for (int index = 1; index < feed.record.times_size(); ++index) {
      const double arrival_time =
          feed.schedule.get_arrival_time(feed.record.sequence_ends(index - 1));
      raise_maximum(arrival_time, &Interval::backlog_seconds,
                    feed.record.times(index) - arrival_time);
    }
  }
  for (const wire::QueryMeasurement& query : record.driver().queries()) {
    raise_maximum(query.send_time(), &Interval::query_seconds,
                  query.response_time() - query.send_time());
  }
  const auto& samples = record.driver().samples();
  for (int index = 1; index < samples.size(); ++index) {
    const wire::ClusterSample& previous = samples[index - 1];
    const wire::ClusterSample& current = samples[index];
    raise_maximum(current.time(), &Interval::tile_lag_seconds, current.max_feed_lag_seconds());
    raise_maximum(previous.time(), &Interval::machine_cores,
                  (current.machine_cpu_seconds() - previous.machine_cpu_seconds()) /
                      (current.time() - previous.time()));
  }
  boost::json::array& rows = report.sections["timeline"].emplace_array();
  for (const auto& [second, interval] : intervals) {
    rows.push_back({{"second", second},
                    {"max_collector_backlog_ms", round_for_report(1000 * interval.backlog_seconds)},
                    {"max_query_ms", round_for_report(1000 * interval.query_seconds)},
                    {"max_tile_lag_ms", round_for_report(1000 * interval.tile_lag_seconds)},
                    {"machine_cores", round_for_report(interval.machine_cores)}});
  }
}

}  // namespace trafmat
