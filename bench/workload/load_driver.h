#pragma once

#include <functional>
#include <optional>

#include "protocol/workload.pb.h"
#include "workload/cluster_access.h"
#include "workload/run_callbacks.h"

namespace trafmat {

struct DriverOptions {
  std::optional<TlsContext> etcd_tls;  // If unset, etcd's CPU time is not measured.
  // If unset, the collectors count as finished once the cluster has all their traffic, or after a
  // timeout.
  std::function<bool()> have_collectors_exited;
  std::function<bool()> have_faults_ended = [] { return true; };
  RunCallbacks callbacks;
};

// Runs the analysts, the seal probes and the resource monitor of a scenario whose collectors run
// in other processes. Blocks until the cluster's backlog has drained. All functions in `options`
// are called on the calling thread.
Result<wire::DriverMeasurements> run_load_driver(const ClusterAccess& access,
                                                 const wire::Scenario& scenario,
                                                 const DriverOptions& options);

}  // namespace trafmat
