#pragma once

#include <cstdint>

#include "cluster/placement.h"

namespace trafmat {

enum class LeaderMoves : std::uint8_t {
  kRequiredOnly,  // Only logs without a suitable leader move.
  kBalancing,     // Feeds also move to the nodes that prefer them, and to less loaded nodes.
};

// The part of assign_roles() that sets the feeds' leaders, the publisher and has_heavy_feed. Takes
// at most O(feeds * nodes) time per moved feed.
void assign_leaders(Placement& placement, LeaderMoves moves);

}  // namespace trafmat
