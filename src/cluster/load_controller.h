#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <vector>

#include "cluster/placement.h"

namespace trafmat {

// The load of a cluster during one interval. A missing entry means 0.
struct LoadSample {
  // The share of the time for which each node's workers had jobs. It rises with the node's roles,
  // and with whatever slows its processors or competes for them.
  std::map<NodeId, double> utilizations;
  std::map<FeedId, double> feed_byte_rates;  // Committed bytes per second.
};

// Derives the nodes' capacities and the feeds' weights from their load, by the rules in
// docs/membership.md. Performs no I/O: identical calls produce identical results. Not thread-safe.
class LoadController {
 public:
  // Adds a sample that was taken under `placement`, and changes capacity_percent, load_percent,
  // FeedInfo::weight and is_heavy where the samples of these roles disagree with them. The caller
  // then applies assign_roles(). Takes O(tiles + nodes + feeds) map lookups.
  void adjust_placement(LoadSample sample, Placement& placement);

 private:
  Placement sampled_placement_;
  std::vector<LoadSample> samples_;  // The latest under its roles, oldest first.
  // The numbers of samples until one counts, and until load_percent may change.
  std::size_t skip_count_ = 0;
  std::size_t load_update_delay_ = 0;
};

}  // namespace trafmat
