#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "simulation/cluster/node_group.h"

namespace trafmat::simulation {

struct ClusterSimulationOptions {
  std::uint64_t seed = 0;
  std::optional<ClusterShape> shape;      // Drawn from the seed if unset.
  bool has_cells = false;                 // Draws a shape whose cells have several nodes.
  Duration duration = 20s;                // Of the traffic and the faults.
  double packets_per_second = 4e6;        // Of the fastest feed.
  std::optional<std::size_t> link_count;  // Of the traffic. Drawn from the seed if unset.
  int analyst_count = 6;
  bool has_overlapping_faults = true;
  bool has_link_and_disk_faults = true;     // Among the overlapping ones.
  bool has_crashes_and_zone_pause = false;  // Instead of random faults.
  bool has_two_slow_nodes = false;          // Likewise.
  double mean_processor_share = 0;          // Likewise, if it is set. See inject_shortage().
};

struct ClusterSimulationOutcome {
  std::string violation;  // Empty if every check held.
  std::uint64_t schedule_hash = 0;
  // The injected faults, the queries' outcomes and the sums of the nodes' counters.
  std::map<std::string, double> counts;
  // The most calls that one node received in one second, by RPC method and for "all".
  std::map<std::string, double> max_calls_per_second;
  double mean_calls_per_second = 0;  // Of all methods, per node.
  double max_query_seconds = 0;
};

// Runs whole nodes, collectors and analysts in a child process, while nodes crash, pause, slow
// down, drain and lose links. Every answer must equal a reference matrix's. After the faults, all
// traffic must be acknowledged and every level answered. With TRAFMAT_TRACE set, prints every
// process's log.
ClusterSimulationOutcome run_cluster_simulation(const ClusterSimulationOptions& options);

}  // namespace trafmat::simulation
