#pragma once

#include "common/metrics.h"
#include "query/frontier_client.h"

namespace trafmat {

// Sets the gauges trafmat_traffic_* to the stored peaks of the last minute, which outlast a usual
// scrape interval. Sets none if they cannot be read within a second. Await it on the executor of
// `frontiers`.
Task<> export_traffic_metrics(FrontierClient& frontiers, PublisherLogReader& publisher_log,
                              Metrics& metrics);

}  // namespace trafmat
