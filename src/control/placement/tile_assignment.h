#pragma once

#include "control/placement/placement.h"

namespace trafmat {

// The part of assign_roles() that sets tile_owners, tile_standbys, displaced_tiles and
// planned_tiles. The tiles of an owner that is down or draining go to their standbys. Once the
// planned tiles have moved, each node is within 10% and one tile of its share, as far as whole
// tiles allow. Takes O(moved tiles * affected nodes) time.
void assign_tiles(Placement& placement);

}  // namespace trafmat
