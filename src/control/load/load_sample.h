#pragma once

#include <map>
#include <set>
#include <span>
#include <utility>
#include <vector>

#include "common/identifiers.h"

namespace trafmat {

struct WorkerLoad {
  double utilization = 0;  // The share of the time for which the workers had jobs.
  double cpu_rate = 0;     // The processors that they used.
};

// The load of a cluster during one interval. A missing entry means 0.
struct LoadSample {
  // The share of the time for which each node's workers had jobs. It rises with the node's roles,
  // and with whatever slows its processors or competes for them.
  std::map<NodeId, double> utilizations;
  std::map<NodeId, double> delays;           // The seconds that work waits at each node.
  std::map<FeedId, double> feed_byte_rates;  // Bytes per second that pass through the leaders.
  double frame_byte_rate = 0;                // Of all whole frames and data parts.
  // The seconds that packets wait on each node's link, which is then saturated or loses packets.
  std::map<NodeId, double> link_delays;
  std::set<NodeId> failed_spill_nodes;  // They could not write or read a spill file.
  std::set<NodeId> writable_nodes;      // Their disks work and have free space.
  bool is_recovering = false;  // A node rebuilds tiles, so a part of the load is temporary.
  std::map<NodeId, WorkerLoad> worker_loads;  // Of the nodes that have reported both values.
  std::set<NodeId> recovering_nodes;          // Those that rebuild tiles.
  // The seconds for which each node's process has hardly run, whether or not it had jobs.
  std::map<NodeId, double> stall_times;
};

// The mean round-trip time in seconds of the deliveries from a leader to a tile owner.
using DeliveryTimes = std::map<std::pair<NodeId, NodeId>, double>;

// Returns each node's lower median of the delays of the heartbeats that it sends and receives. One
// slow peer affects at most half of them. A node with fewer than two peers has no entry.
[[nodiscard]] std::map<NodeId, double> compute_link_delays(const DeliveryTimes& heartbeat_delays);

// Whether the link of `node` can explain a slow call between it and `peer`, which then is no
// evidence against `peer`.
[[nodiscard]] bool has_worse_link(const LoadSample& sample, NodeId node, NodeId peer);

// Raises each node's delay to the median time of the deliveries that it sends, and of those that it
// receives, and its utilization to that of a network with this delay. Where a node has too few
// peers in `times` for a median, each delivery is compared with its sender's other entries in
// `latest_times`, which also has the pairs that were idle during this sample. A delivery does not
// count for a node whose peer has the worse link in `sample.link_delays`.
void add_delivery_times(const DeliveryTimes& times, const DeliveryTimes& latest_times,
                        LoadSample& sample);

// Returns the sample of the whole time of the non-empty `samples`, without delays and
// worker_loads.
[[nodiscard]] LoadSample average_samples(std::span<const LoadSample> samples);

// Returns the lower median. Requires a value.
[[nodiscard]] double compute_median(std::vector<double> values);

}  // namespace trafmat
