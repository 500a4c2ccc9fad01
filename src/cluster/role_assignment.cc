#include "cluster/role_assignment.h"

#include <algorithm>

#include "cluster/leader_assignment.h"
#include "cluster/tile_assignment.h"

namespace trafmat {

void assign_roles(Placement& placement) {
  if (!placement.is_formed() || std::ranges::none_of(placement.nodes, &NodeInfo::is_up)) {
    return;
  }
  assign_leaders(placement, LeaderMoves::kRequiredOnly);
  assign_tiles(placement);
  // A node that joins gets no feed while it copies layers.
  if (placement.planned_tiles.empty()) {
    assign_leaders(placement, LeaderMoves::kBalancing);
    assign_tiles(placement);  // A heavy feed may have moved.
  }
}

}  // namespace trafmat
