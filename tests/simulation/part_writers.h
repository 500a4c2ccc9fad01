#pragma once

#include <functional>

#include "simulation/part_leader.h"

namespace trafmat::simulation {

// Writes the parts of one frame at `valid_begin` where the production PartPlacement puts them, and
// submits the receipts to `get_leader()`. The writer may die first, or send the frame whole.
void start_frame_write(PartCluster& cluster, std::uint64_t valid_begin,
                       std::function<PartLeader&()> get_leader);

}  // namespace trafmat::simulation
