#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "control/placement/placement.h"

namespace trafmat {

// Up to this many nodes call each other directly.
inline constexpr std::size_t kMaxDirectNodeCount = 48;

[[nodiscard]] inline bool uses_relays(const Placement& placement) {
  return placement.nodes.size() > kMaxDirectNodeCount;
}

// Divides the N configured nodes into about sqrt(N) groups of nearly equal size. Traffic between a
// node and another group passes through a relay: that group's node at the same position. A node
// thus has about 2 sqrt(N) peers. Failures change no group or position.
class RelayGroups {
 public:
  explicit RelayGroups(PlacementPtr placement);

  // Returns the non-empty groups of `nodes`. Groups and their nodes keep the order of `nodes`.
  [[nodiscard]] std::vector<std::vector<NodeId>> group_nodes(std::span<const NodeId> nodes) const;

  // Returns the node of `group`, which must not be empty, at or cyclically after `peer`'s position.
  [[nodiscard]] NodeId choose_relay(std::span<const NodeId> group, NodeId peer) const;

  // Returns the up relay for `destination` in the group of `source`, or `destination` if that is
  // `source`.
  [[nodiscard]] NodeId choose_next_hop(NodeId source, NodeId destination) const;

  // The next two functions keep costly roles on different nodes, because an evaluation waits for
  // the busiest one. The lowest ids lead the feeds, coordinators follow, and then shared relays.

  // Returns one of the few relays in the group of `destination` that all sources share.
  [[nodiscard]] NodeId choose_shared_relay(NodeId source, NodeId destination) const;

  // Returns the node for `slot` of `slot_count` evenly spaced coordinators, or kNoNode if no node
  // other than `excluded_nodes` can be one.
  [[nodiscard]] NodeId choose_coordinator(std::size_t slot, std::size_t slot_count,
                                          std::span<const NodeId> excluded_nodes) const;

 private:
  // Returns the eligible nodes in the group of `node`, in id order.
  [[nodiscard]] std::vector<NodeId> list_eligible_members(NodeId node) const;
  [[nodiscard]] std::size_t get_index(NodeId node) const;

  PlacementPtr placement_;
  std::size_t group_count_;
};

}  // namespace trafmat
