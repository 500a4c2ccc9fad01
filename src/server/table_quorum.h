#pragma once

#include <cstdint>
#include <set>
#include <vector>

#include "common/clock.h"
#include "control/placement/placement.h"

// The quorums that let a node trust its copy of a table without etcd. Performs no I/O.
//
// A change is complete once a majority of each voter set has saved it. A node confirms its table
// with responses from half of that table's last set, L, after adopting every newer table in them.
// It then has each change that was complete before its requests: either L was a set of that change,
// or L had been dropped after a majority of it saved a newer table, and half of L includes a member
// of either majority. A node reads etcd before it responds, so the loss of a disk changes nothing.
namespace trafmat {

using VoterSet = std::set<NodeId>;

// Part of each revision of a table.
struct VoterConfiguration {
  std::uint64_t generation_id = 0;      // Of etcd's history. 0 if there are no sets.
  std::uint64_t placement_version = 0;  // The last set is that placement's non-draining nodes.
  std::vector<VoterSet> sets;           // Oldest first, and none is empty.

  // Appends the non-draining nodes of `placement`, unless it is outdated or they are the last set.
  // Discards the sets of another generation, because none of its processes can still join.
  void follow_placement(std::uint64_t current_generation_id, const Placement& placement);

  // Drops each set before the last of which `saved_nodes` has a majority. They have saved a
  // revision that has `saved_configuration`.
  void drop_old_sets(const VoterConfiguration& saved_configuration, const VoterSet& saved_nodes);

  // Removes `node` from each set before the last. Its process must have ended.
  void remove_stopped_node(NodeId node);

  // Returns a set of which `saved_nodes` has no majority, or null if the change is complete.
  [[nodiscard]] const VoterSet* find_set_without_majority(const VoterSet& saved_nodes) const;

  bool operator==(const VoterConfiguration&) const = default;
};

// One request to confirm a node's table, which is sent to its peers at `request_time`.
class ConfirmationRound {
 public:
  explicit ConfirmationRound(BootTime request_time) : request_time_(request_time) {}

  // Call it after adopting the table of `peer`, with the `voters` of this node's table. `peer_age`
  // is the age of the peer's own confirmation. Returns a time before which no change was complete
  // that this node's table lacks.
  [[nodiscard]] BootTime add_response(NodeId peer, Duration peer_age,
                                      const VoterConfiguration& voters);

 private:
  BootTime request_time_;
  VoterSet responders_;
};

}  // namespace trafmat
