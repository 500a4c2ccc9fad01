#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <utility>
#include <vector>

#include "cluster/placement.h"

namespace trafmat {

// The load of a cluster during one interval. A missing entry means 0.
struct LoadSample {
  // The share of the time for which each node's workers had jobs. It rises with the node's roles,
  // and with whatever slows its processors or competes for them.
  std::map<NodeId, double> utilizations;
  std::map<FeedId, double> feed_byte_rates;  // Committed bytes per second.
  bool is_recovering = false;  // A node rebuilds tiles, so a part of the load is temporary.
};

// The mean round-trip time in seconds of the deliveries from a leader to a tile owner.
using DeliveryTimes = std::map<std::pair<NodeId, NodeId>, double>;

// Raises each node's utilization to that of its network, which is estimated from the median time of
// the deliveries that it sends, and of those that it receives.
void add_network_utilizations(const DeliveryTimes& times, LoadSample& sample);

// Derives the nodes' capacities and the feeds' weights from their load, by the rules in
// docs/membership.md. Performs no I/O: identical calls produce identical results. Not thread-safe.
class LoadController {
 public:
  // Adds a sample that was taken under `placement`, and changes capacity_percent, load_percent,
  // is_overloaded, FeedInfo::weight and is_heavy where the samples of these roles disagree with
  // them. The caller then applies assign_roles(). Takes O(tiles + nodes + feeds) map lookups.
  void adjust_placement(LoadSample sample, Placement& placement);

 private:
  void update_grace_periods(const Placement& placement);
  // Returns whether it marked a node as overloaded.
  bool relieve_saturated_nodes(const LoadSample& sample, Placement& placement);

  Placement sampled_placement_;
  std::vector<LoadSample> samples_;  // The latest under its roles, oldest first.
  // The numbers of samples until one counts, and until load_percent may change.
  std::size_t skip_count_ = 0;
  std::size_t load_update_delay_ = 0;
  std::map<NodeId, std::size_t> grace_sample_counts_;      // Until a node can count as saturated.
  std::map<NodeId, std::size_t> saturated_sample_counts_;  // Consecutive.
};

}  // namespace trafmat
