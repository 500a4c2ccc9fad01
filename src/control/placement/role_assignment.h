#pragma once

#include "control/placement/placement.h"

namespace trafmat {

// Gives every tile, feed and the publisher role to an eligible node, in proportion to capacity, or
// to a draining node if no other is up. Does nothing unless the cluster is formed and a node is up.
//
// A tile whose owner is responsive is only planned to move; see apply_planned_moves().
// Deterministic and idempotent.
void assign_roles(Placement& placement);

}  // namespace trafmat
