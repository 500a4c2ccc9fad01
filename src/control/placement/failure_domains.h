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

// Two domains commit while the third is down.
inline constexpr std::size_t kMinDomainCount = 3;

// The policy that spreads data over nodes that fail together (docs/design/replication.md). A domain
// gets at most one copy of a closed segment or an audit record, less than a write quorum of an open
// segment's members, a minority of etcd's, kParityPartCount parts of a group, and either a tile or
// its standby.
//
// The nodes of one zone form a domain. With fewer than kMinDomainCount zones that have a node that
// is not draining, no placement survives the loss of a zone, so the hosts are the domains. With too
// few of those, each node is its own domain. So is a node that has never joined. Immutable.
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

  // Whether the loss of one domain leaves one of the two nodes.
  [[nodiscard]] bool are_independent(NodeId first, NodeId second) const {
    return get_domain(first) != get_domain(second);
  }

  // Returns how many of `nodes` are in the domain of `node`.
  [[nodiscard]] std::size_t count_domain_nodes(std::span<const NodeId> nodes, NodeId node) const;
  [[nodiscard]] bool shares_domain(std::span<const NodeId> nodes, NodeId node) const {
    return count_domain_nodes(nodes, node) > 0;
  }

  // Returns how many of `nodes` can be selected with at most `domain_limit` from each domain.
  [[nodiscard]] std::size_t count_selectable_nodes(std::span<const NodeId> nodes,
                                                   std::size_t domain_limit) const;
  // `nodes` must be distinct.
  [[nodiscard]] std::size_t count_domains(std::span<const NodeId> nodes) const {
    return count_selectable_nodes(nodes, 1);
  }

  // Returns the first of `nodes` in each domain, in their order, then the second of each, and so on
  // up to `domain_limit`. Every prefix of the result is thus spread as evenly as possible.
  [[nodiscard]] std::vector<NodeId> select_nodes(std::vector<NodeId> nodes,
                                                 std::size_t domain_limit) const;
  [[nodiscard]] std::vector<NodeId> select_one_per_domain(std::vector<NodeId> nodes) const {
    return select_nodes(std::move(nodes), 1);
  }

  // Returns `nodes` with those of each domain evenly spaced, and otherwise in their order.
  [[nodiscard]] std::vector<NodeId> interleave_nodes(std::vector<NodeId> nodes) const;

  bool operator==(const FailureDomains&) const = default;

 private:
  std::map<NodeId, DomainId> domains_;
};

// Whether two nodes that have joined in `earlier`, and remain in `later`, share a domain in only
// one of the placements. Takes O(nodes log nodes) time.
[[nodiscard]] bool has_regrouped_nodes(const Placement& earlier, const Placement& later);

}  // namespace trafmat
