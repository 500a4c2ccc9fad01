#include "control/placement/role_assignment.h"

#include <algorithm>

#include "control/placement/cells.h"
#include "control/placement/leader_assignment.h"
#include "control/placement/tile_assignment.h"

namespace trafmat {

void assign_roles(Placement& placement) {
  if (!placement.is_formed() || std::ranges::none_of(placement.nodes, &NodeInfo::is_up)) {
    return;
  }
  assign_cells(placement);
  assign_leaders(placement);
  assign_tiles(placement);
}

}  // namespace trafmat
