#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "workload/node_counters.h"
#include "workload/query_session.h"

namespace trafmat {

// Samples the resource usage of a cluster's processes. Use it on state.executor, one call at a
// time.
class ClusterMonitor {
 public:
  // `etcd_tls` is unset if etcd's metrics are inaccessible.
  ClusterMonitor(DriverState& state, std::optional<TlsContext> etcd_tls);

  // Adds a sample of GET /v1/status to the measurements, unless no node answers.
  Task<> sample_status();

  // The committed valid offsets of the samples so far, indexed by feed.
  [[nodiscard]] const std::vector<std::uint64_t>& get_valid_ends() const { return valid_ends_; }

  // Covers the nodes of the cluster file, and those that the samples so far have listed.
  Task<NodeCounterList> read_all_counters();

  // Returns the sum over all members.
  Task<Result<double>> read_etcd_cpu_seconds();

 private:
  DriverState& state_;
  std::optional<TlsContext> etcd_tls_;
  QuerySession session_;
  std::vector<std::uint64_t> valid_ends_;
  std::map<NodeId, std::string> http_addresses_;
};

}  // namespace trafmat
