#pragma once

#include <cstdint>
#include <vector>

#include "control/placement/placement_changes.h"
#include "control/placement/role_assignment.h"

namespace trafmat {

// Assigns the roles as if every receiver of tiles were prepared at once.
inline void complete_assignment(Placement& placement) {
  for (assign_roles(placement); !placement.planned_tiles.empty(); assign_roles(placement)) {
    apply_planned_moves(placement);
  }
}

inline Placement create_formed_placement(const std::vector<std::uint32_t>& weights,
                                         std::uint32_t feed_count,
                                         std::uint32_t max_cell_count = kDefaultMaxCellCount) {
  Placement placement = create_initial_placement(weights.size(), feed_count);
  for (NodeId id = 0; id < weights.size(); ++id) {
    apply_node_join(
        placement,
        {.id = id, .incarnation = 1, .weight = weights[id], .max_cell_count = max_cell_count});
  }
  assign_roles(placement);
  return placement;
}

}  // namespace trafmat
