#pragma once

#include <span>
#include <vector>

#include "control/load/load_sample.h"
#include "control/placement/placement.h"

namespace trafmat {

inline constexpr double kMinCapacityPercent = 15;

// Returns the nodes among which the tiles are balanced.
[[nodiscard]] std::vector<NodeId> list_tile_owners(const Placement& placement);

// Changes capacity_percent where the utilizations in `samples`, oldest first, are far from their
// mean, and moves feeds accordingly. Relieves only nodes above `busy_utilization`.
void adjust_capacities(std::span<const LoadSample> samples, double busy_utilization,
                       Placement& placement);

}  // namespace trafmat
