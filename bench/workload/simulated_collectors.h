#pragma once

#include <vector>

#include "protocol/workload.pb.h"
#include "workload/cluster_access.h"
#include "workload/run_callbacks.h"

namespace trafmat {

// A real collector would lose headers that stay unacknowledged for longer.
inline constexpr double kCollectorBufferSeconds = 2;

// Sends the traffic of `feeds` on their FeedSchedule, continuing where each feed ends, and blocks
// until the submitted batches are acknowledged. A start_unix_micros of 0 means once all feeds are
// open. A feed that falls behind its schedule skips nothing, but stops submitting
// kCollectorBufferSeconds after the end of the run. A feed's failure is part of the measurements.
Result<wire::CollectorMeasurements> run_simulated_collectors(const ClusterAccess& access,
                                                             wire::Scenario scenario,
                                                             const std::vector<FeedId>& feeds,
                                                             const RunCallbacks& callbacks);

}  // namespace trafmat
