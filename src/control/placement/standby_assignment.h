#pragma once

#include <cstddef>
#include <map>

#include "control/placement/placement.h"

namespace trafmat {

// Every node that gets tiles needs its own part of each of their layers, which costs a message. So
// one node's tiles have about this many standbys, and move between this many other nodes.
inline constexpr std::size_t kPartnerCount = 10;

// A node of less capacity is slow. It would be a late substitute, and copy layers slowly.
inline constexpr std::uint32_t kMinFullCapacityPercent = 70;

// Sets tile_standbys. An owner's tiles are divided evenly, in runs, among about kPartnerCount
// responsive nodes that are not draining, in other failure domains if there are any. A tile keeps
// its standby unless that node is no longer a candidate, or has far more than its part of the
// owner's tiles while no tile is displaced or planned to move, and the owner has nearly full
// capacity. Deterministic and idempotent. Takes O(nodes^2 + kTileCount * kPartnerCount) time.
void assign_standbys(Placement& placement);

// Returns the mirror of each node that has one: the next responsive node that is not draining, in a
// cyclic order that alternates the failure domains, if possible in another domain and of nearly
// full capacity. So most nodes mirror one other. Empty with cells, or below feature version 5.
// Takes O(nodes^2) time.
[[nodiscard]] std::map<NodeId, NodeId> choose_mirrors(const Placement& placement);

}  // namespace trafmat
