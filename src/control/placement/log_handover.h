#pragma once

#include <vector>

#include "control/membership/member_context.h"
#include "control/membership/peer_monitor.h"
#include "control/placement/placement_replicator.h"

namespace trafmat {

// Implements ClusterView::hand_over_log. Run it on the context's executor.
Task<Status> hand_over_log(const MemberContext& context, PlacementReplicator& replicator,
                           PeerMonitor& monitor, LogId log, std::vector<NodeId> members);

}  // namespace trafmat
