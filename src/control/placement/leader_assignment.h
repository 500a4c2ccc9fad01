#pragma once

#include <vector>

#include "control/placement/placement.h"

namespace trafmat {

// The load_percent of a *lagging* node. It is too slow to lead a log, for which no hedge can
// replace it, but keeps its tiles. From feature version 5.
inline constexpr std::uint32_t kLaggingLoadPercent = 10'000;

[[nodiscard]] inline bool is_lagging(const NodeInfo& node) {
  return node.load_percent == kLaggingLoadPercent;
}

[[nodiscard]] inline bool is_node_lagging(const Placement& placement, NodeId id) {
  const NodeInfo* const node = placement.find_node(id);
  return node != nullptr && is_lagging(*node);
}

inline void clear_lag(NodeInfo& node) {
  node.load_percent = is_lagging(node) ? NodeInfo().load_percent : node.load_percent;
}

// The part of assign_roles() that sets the feeds' leaders and the publisher. Takes
// at most O(feeds * nodes) time per moved feed.
void assign_leaders(Placement& placement);

// The nodes among which assign_leaders() would select if none were overloaded or lagging, in id
// order.
[[nodiscard]] std::vector<NodeId> list_leader_candidates(Placement placement);

// Makes `receiver` the leader of `log`, which must exist, pins a feed to it, and ends its overload
// or lag.
void apply_log_handover(Placement& placement, LogId log, NodeId receiver);

}  // namespace trafmat
