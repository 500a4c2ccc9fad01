#pragma once

#include "cluster/placement.h"

namespace trafmat {

// Gives every tile, feed and the publisher role to an eligible node, in proportion to weight, or to
// a draining node if no other is up. Does nothing unless the cluster is formed and a node is up.
//
// A role moves only if its holder is ineligible, if the move lowers the highest load per weight,
// or if it is a displaced tile whose owner has returned. Deterministic and idempotent. Takes
// O(moved roles * nodes) time.
void assign_roles(Placement& placement);

}  // namespace trafmat
