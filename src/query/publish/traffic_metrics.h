#pragma once

#include "common/metrics.h"
#include "query/publish/frontier_client.h"

namespace trafmat {

// Sets the gauges trafmat_traffic_* to those of the current frontier, or none if that cannot be
// confirmed within a second. Call it from the executor of `frontiers`.
Task<> export_traffic_metrics(FrontierClient& frontiers, Metrics& metrics);

}  // namespace trafmat
