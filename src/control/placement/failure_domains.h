#pragma once

#include <cstddef>
#include <map>
#include <span>
#include <utility>
#include <vector>

#include "control/placement/placement.h"

namespace trafmat {

// Identifies a failure domain by the lowest id of its nodes.
using DomainId = NodeId;

// The policy that spreads data over nodes that fail together (docs/design/replication.md#hosts). A
// domain gets at most one copy of a segment or an audit record, one etcd member, and
// kParityPartCount parts of a group.
//
// The nodes of one host form a domain. With fewer than three hosts that have a node that is not
// draining, no placement survives the loss of a host, so each node is its own domain. So is a node
// that has never joined. Immutable.
class FailureDomains {
 public:
  // Each node is its own domain.
  FailureDomains() = default;
  // Takes O(nodes) time.
  explicit FailureDomains(const Placement& placement);
  // `domains` omits the nodes whose id is that of their domain.
  explicit FailureDomains(std::map<NodeId, DomainId> domains) : domains_(std::move(domains)) {}

  [[nodiscard]] DomainId get_domain(NodeId node) const {
    const auto entry = domains_.find(node);
    return entry == domains_.end() ? node : entry->second;
  }

  // Whether some domain has several nodes.
  [[nodiscard]] bool has_shared_domain() const { return !domains_.empty(); }

  // Whether one of `nodes` is in the domain of `node`.
  [[nodiscard]] bool shares_domain(std::span<const NodeId> nodes, NodeId node) const;

  // Returns how many of `nodes` can be selected with at most `domain_limit` from each domain.
  [[nodiscard]] std::size_t count_selectable_nodes(std::span<const NodeId> nodes,
                                                   std::size_t domain_limit) const;
  // `nodes` must be distinct.
  [[nodiscard]] std::size_t count_domains(std::span<const NodeId> nodes) const {
    return count_selectable_nodes(nodes, 1);
  }

  // Returns the first of `nodes` in each domain, in their order.
  [[nodiscard]] std::vector<NodeId> select_one_per_domain(std::vector<NodeId> nodes) const;

  bool operator==(const FailureDomains&) const = default;

 private:
  std::map<NodeId, DomainId> domains_;
};

}  // namespace trafmat
