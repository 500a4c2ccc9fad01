#pragma once

#include <absl/container/inlined_vector.h>

#include <cstddef>
#include <map>
#include <vector>

#include "common/clock.h"
#include "control/placement/failure_domains.h"
#include "control/placement/placement.h"
#include "control/placement/redundancy.h"
#include "storage/log/metadata/metadata.h"

namespace trafmat {

// Holds the nodes of a replica group without an allocation.
using GroupNodes = absl::InlinedVector<NodeId, 5>;

// Orders the sources of a read: `self`, then the nodes that are up, of which
// overloaded ones come last, then the rest. Stable.
void sort_by_proximity(std::vector<NodeId>& nodes, NodeId self, const Placement& placement);

// Chooses the nodes that store a leader's segments. Its choices affect liveness only.
class NodeSelector {
 public:
  NodeSelector(NodeId self, PlacementPtr placement) : self_(self) {
    exchange_placement(std::move(placement));
  }

  // Returns the previous placement.
  PlacementPtr exchange_placement(PlacementPtr placement);
  [[nodiscard]] const Placement& get_placement() const { return *placement_; }
  [[nodiscard]] const FailureDomains& get_domains() const { return domains_; }
  // Of a new segment.
  [[nodiscard]] WriteQuorum get_write_quorum() const { return quorum_; }

  // Avoids `node` until `deadline`, or until it restarts or rejoins.
  void exclude_node(NodeId node, TimePoint deadline) { excluded_until_[node] = deadline; }

  // Whether `node` is up, not draining and not excluded.
  [[nodiscard]] bool is_preferred(NodeId node, TimePoint now) const;

  // Counts the preferred nodes up to `max_count`, with at most `domain_limit` from each domain.
  [[nodiscard]] std::size_t count_preferred_nodes(std::size_t max_count, std::size_t domain_limit,
                                                  TimePoint now) const;

  // Returns all nodes: the preferred ones, then others that are up, then the rest. Within each
  // class this node is first, which saves a transfer, and the others follow in a weighted
  // pseudo-random order that depends only on `segment`.
  [[nodiscard]] std::vector<NodeId> rank_nodes(SegmentId segment, TimePoint now) const;

 private:
  NodeId self_;
  PlacementPtr placement_;
  FailureDomains domains_;  // Of placement_, like quorum_.
  WriteQuorum quorum_;
  std::map<NodeId, TimePoint> excluded_until_;
};

}  // namespace trafmat
