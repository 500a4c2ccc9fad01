#pragma once

#include <vector>

#include "cluster/placement/placement.h"

namespace trafmat {

// The part of assign_roles() that sets the feeds' leaders and the publisher. Takes
// at most O(feeds * nodes) time per moved feed.
void assign_leaders(Placement& placement);

// The nodes among which assign_leaders() selects, in id order.
[[nodiscard]] std::vector<NodeId> list_leader_candidates(const Placement& placement);

// Makes `receiver` the leader of `log`, which must exist, and pins a feed to it.
void apply_log_handover(Placement& placement, LogId log, NodeId receiver);

}  // namespace trafmat
