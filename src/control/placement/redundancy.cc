#include "control/placement/redundancy.h"

#include <map>
#include <string_view>

namespace trafmat {

WriteQuorum get_full_write_quorum(const Placement& placement) {
  const std::size_t node_count = std::ranges::count(placement.nodes, false, &NodeInfo::is_draining);
  return {node_count >= kMinNodeCountForTwoFailures ? 3 : placement.get_min_write_quorum()};
}

WriteQuorum get_current_write_quorum(const Placement& placement, const FailureDomains& domains) {
  const WriteQuorum full = get_full_write_quorum(placement);
  return full.is_reached_by(placement.get_up_nodes(), domains)
             ? full
             : WriteQuorum{placement.get_min_write_quorum()};
}

std::vector<NodeId> select_etcd_nodes(const Placement& placement) {
  std::map<std::string_view, std::size_t> host_node_counts;
  std::map<NodeId, std::size_t> indexes_on_host;
  std::vector<NodeId> candidates;
  for (const NodeInfo& node : placement.nodes) {
    indexes_on_host[node.id] = host_node_counts[node.get_host()]++;
    candidates.push_back(node.id);
  }
  const FailureDomains domains(placement);
  // The second member of a zone goes to another host, if the zone has one.
  if (domains.has_shared_domain()) {
    std::ranges::sort(candidates, {},
                      [&](NodeId node) { return std::pair(indexes_on_host[node], node); });
  }
  for (std::size_t failure_count = get_full_write_quorum(placement).size - 1; failure_count > 0;
       --failure_count) {
    std::vector<NodeId> nodes = domains.select_nodes(candidates, failure_count);
    if (const std::size_t member_count = 2 * failure_count + 1; nodes.size() >= member_count) {
      nodes.resize(member_count);
      return nodes;
    }
  }
  return {candidates.front()};
}

}  // namespace trafmat
