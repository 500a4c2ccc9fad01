#pragma once

#include <vector>

#include "common/metrics.h"
#include "query/frontier_client.h"

namespace trafmat {

// Sets the gauges trafmat_traffic_* to the stored peaks of the last minute, which outlast a usual
// scrape interval. Confined to the executor of `frontiers`.
class TrafficMetricsExporter {
 public:
  TrafficMetricsExporter(FrontierClient& frontiers, PublisherLogReader& publisher_log)
      : frontiers_(frontiers), publisher_log_(publisher_log) {}

  // Sets no gauge if the peaks cannot be read within a second.
  Task<> export_metrics(Metrics& metrics);

 private:
  struct ClockReading {
    TimePoint local_time;
    UnixMicros publisher_time = 0;
  };

  // Returns `publisher_time`, and the current time on each other clock that a publisher had in the
  // last minute. After a failover or a clock step, recent intervals are stored under such a time.
  std::vector<UnixMicros> update_clocks(UnixMicros publisher_time);

  FrontierClient& frontiers_;
  PublisherLogReader& publisher_log_;
  std::vector<ClockReading> clock_readings_;  // The last one of each clock.
};

}  // namespace trafmat
