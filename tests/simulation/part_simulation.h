#pragma once

#include <cstdint>

#include "simulation/log_simulation.h"
#include "simulation/part_cluster.h"

namespace trafmat::simulation {

// Writes frames as parts under random faults, in which at most two disks lose data until the status
// is healthy again. Then the faults stop, and every group must become complete.
[[nodiscard]] SimulationResult run_part_simulation(std::uint64_t seed,
                                                   PartDefect defect = PartDefect::kNone,
                                                   bool is_tracing = false,
                                                   ClusterShape shape = ClusterShape::kSmall);

}  // namespace trafmat::simulation
