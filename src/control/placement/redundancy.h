#pragma once

#include <algorithm>
#include <cstddef>
#include <span>
#include <vector>

#include "control/placement/failure_domains.h"
#include "control/placement/placement.h"

// How many members the logs and etcd have (docs/design/replication.md#guarantees).
namespace trafmat {

// From this many nodes that are not draining, any two may fail at once.
inline constexpr std::size_t kMinNodeCountForTwoFailures = 7;

// The members of an open segment that make a record durable. A takeover needs one member of every
// quorum, so a log outlasts size - 1 members, however many its segment has.
struct WriteQuorum {
  std::size_t size = 1;

  // The most members in one failure domain.
  [[nodiscard]] std::size_t get_domain_limit() const { return std::max<std::size_t>(size, 2) - 1; }

  // Whether the distinct `nodes` include a quorum that respects the domain limit.
  [[nodiscard]] bool is_reached_by(std::span<const NodeId> nodes,
                                   const FailureDomains& domains) const {
    return domains.count_selectable_nodes(nodes, get_domain_limit()) >= size;
  }

  bool operator==(const WriteQuorum&) const = default;
};

// The quorum of a healthy cluster.
[[nodiscard]] WriteQuorum get_full_write_quorum(const Placement& placement);

// The quorum of a new segment: the full one or, if too few nodes are up for it, the minimum.
[[nodiscard]] WriteQuorum get_current_write_quorum(const Placement& placement,
                                                   const FailureDomains& domains);

// Returns the nodes beside which a new cluster runs its 1, 3 or 5 etcd members.
[[nodiscard]] std::vector<NodeId> select_etcd_nodes(const Placement& placement);

}  // namespace trafmat
