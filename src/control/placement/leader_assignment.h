#pragma once

#include <vector>

#include "control/placement/placement.h"

namespace trafmat {

// The part of assign_roles() that sets the feeds' leaders and the publisher. Takes
// at most O(feeds * nodes) time per moved feed.
void assign_leaders(Placement& placement);

// The nodes among which assign_leaders() would select if none were overloaded, in id order.
[[nodiscard]] std::vector<NodeId> list_leader_candidates(Placement placement);

// Makes `receiver` the leader of `log`, which must exist, pins a feed to it, and ends its overload.
void apply_log_handover(Placement& placement, LogId log, NodeId receiver);

}  // namespace trafmat
