#pragma once

#include <cstddef>
#include <vector>

#include "control/load/load_sample.h"
#include "control/placement/placement.h"

namespace trafmat {

// Derives the nodes' capacities and the feeds' weights from their load, by the rules in
// docs/design/membership.md. Performs no I/O: identical calls produce identical results. Not
// thread-safe.
class LoadController {
 public:
  // A less busy node delays queries less than a move does, however it compares with the others.
  static constexpr double kDefaultBusyUtilization = 0.7;

  explicit LoadController(double busy_utilization = kDefaultBusyUtilization)
      : busy_utilization_(busy_utilization) {}

  // Adds a sample that was taken under `placement`, and changes capacity_percent, load_percent
  // and FeedInfo::weight where the samples of these roles disagree with
  // them. The caller then applies assign_roles(). Takes O(tiles + nodes + feeds) map lookups.
  void adjust_placement(LoadSample sample, Placement& placement);

 private:
  double busy_utilization_;
  Placement sampled_placement_;
  std::vector<LoadSample> samples_;  // The latest under its roles, oldest first.
  // The numbers of samples until one counts, and until load_percent may change.
  std::size_t skip_count_ = 0;
  std::size_t load_update_delay_ = 0;
};

}  // namespace trafmat
