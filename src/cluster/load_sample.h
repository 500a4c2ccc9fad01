#pragma once

#include <map>
#include <utility>
#include <vector>

#include "common/identifiers.h"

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

// Returns the lower median. Requires a value.
[[nodiscard]] double compute_median(std::vector<double> values);

}  // namespace trafmat
