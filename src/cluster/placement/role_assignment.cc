#include "cluster/placement/role_assignment.h"

#include <algorithm>

#include "cluster/placement/leader_assignment.h"
#include "cluster/placement/tile_assignment.h"

namespace trafmat {

void assign_roles(Placement& placement) {
  if (!placement.is_formed() || std::ranges::none_of(placement.nodes, &NodeInfo::is_up)) {
    return;
  }
  assign_leaders(placement);
  assign_tiles(placement);
}

}  // namespace trafmat
