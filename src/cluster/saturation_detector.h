#pragma once

#include <cstddef>
#include <map>

#include "cluster/load_sample.h"
#include "cluster/placement.h"

namespace trafmat {

// Finds the nodes that cannot keep up, even while tiles move or are rebuilt. Not thread-safe.
class SaturationDetector {
 public:
  // Sets is_overloaded and the lowest capacity_percent for each saturated node, and returns whether
  // there was one. `previous` is the placement of the previous sample.
  bool relieve_saturated_nodes(const LoadSample& sample, const Placement& previous,
                               Placement& placement);

 private:
  void update_grace_periods(const Placement& previous, const Placement& placement);

  std::map<NodeId, std::size_t> grace_sample_counts_;      // Until a node can count as saturated.
  std::map<NodeId, std::size_t> saturated_sample_counts_;  // Consecutive.
};

}  // namespace trafmat
