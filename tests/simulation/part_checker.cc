#include "simulation/part_checker.h"

#include <algorithm>
#include <map>

#include "block/frame/parity.h"
#include "storage/files/part_store.h"

namespace trafmat::simulation {
namespace {

// For each part of a group, a bit per node that has it.
using Group = std::vector<std::uint32_t>;

bool survives_loss(const Group& group, std::uint32_t lost_nodes) {
  return std::ranges::count_if(group, [&](std::uint32_t nodes) {
           return (nodes & ~lost_nodes) == 0;
         }) <= static_cast<std::ptrdiff_t>(kParityPartCount);
}

template <typename Nodes>
std::uint32_t make_mask(const Nodes& nodes) {
  std::uint32_t mask = 0;
  for (const NodeId node : nodes) {
    mask |= 1U << node;
  }
  return mask;
}

void visit_groups(const PartCluster& cluster,
                  const std::function<void(const Group&, std::uint64_t)>& visit) {
  for (const ManifestPtr& manifest : cluster.list_manifests({cluster.floor, UINT64_MAX})) {
    for (std::uint32_t index = 0; index < manifest->grouping.group_count; ++index) {
      Group group;
      for (const std::set<NodeId>& nodes : cluster.find_copies(*manifest, index)) {
        group.push_back(make_mask(nodes));
      }
      visit(group, manifest->valid.begin);
    }
  }
}

// Returns the nodes of each host, or nothing if the cluster need not survive the loss of one.
std::map<NodeId, std::uint32_t> list_host_nodes(const PartCluster& cluster) {
  std::map<NodeId, std::uint32_t> nodes_by_host;
  std::set<NodeId> permanent_hosts;
  for (NodeId node = 0; node < cluster.nodes.size(); ++node) {
    nodes_by_host[cluster.scenario.get_domain(node)] |= 1U << node;
    if (!cluster.draining_nodes.contains(node)) {
      permanent_hosts.insert(cluster.scenario.get_domain(node));
    }
  }
  if (!cluster.has_addresses || permanent_hosts.size() < 3) {
    nodes_by_host.clear();
  }
  return nodes_by_host;
}

}  // namespace

void check_durability(const PartCluster& cluster) {
  visit_groups(cluster, [&](const Group& group, std::uint64_t offset) {
    cluster.simulator.check_condition(survives_loss(group, 0), "lost the committed frame at {}",
                                      offset);
  });
}

void check_status(const PartCluster& cluster, const LogStatus& status) {
  Simulator& simulator = cluster.simulator;
  const std::uint32_t down_nodes = ~make_mask(cluster.placement->get_up_nodes());
  const std::uint32_t unlisted_nodes = ~make_mask(status.storing_nodes);
  const std::uint32_t critical_nodes = make_mask(status.critical_nodes);
  const auto node_count = static_cast<NodeId>(cluster.nodes.size());
  const std::map<NodeId, std::uint32_t> nodes_by_host = list_host_nodes(cluster);
  visit_groups(cluster, [&](const Group& group, std::uint64_t offset) {
    const std::uint32_t drained_nodes = unlisted_nodes & make_mask(cluster.draining_nodes);
    simulator.check_condition(survives_loss(group, drained_nodes),
                              "the frame at {} needs a drained node", offset);
    for (const auto& [host, nodes] : nodes_by_host) {
      simulator.check_condition(status.degraded_segment_count > 0 ||
                                    survives_loss(group, down_nodes | drained_nodes | nodes),
                                "healthy, but the frame at {} needs host {}", offset, host);
    }
    for (NodeId first = 0; first < node_count; ++first) {
      simulator.check_condition((critical_nodes >> first & 1) != 0 ||
                                    !survives_loss(group, down_nodes) ||
                                    survives_loss(group, down_nodes | 1U << first),
                                "node {} is not safe to stop for the frame at {}", first, offset);
      for (NodeId second = 0; second < first && status.degraded_segment_count == 0; ++second) {
        simulator.check_condition(
            survives_loss(group, down_nodes | drained_nodes | 1U << first | 1U << second),
            "healthy, but the frame at {} needs node {} or {}", offset, first, second);
      }
    }
  });
}

void check_no_garbage(const PartCluster& cluster) {
  for (NodeId node = 0; node < cluster.nodes.size(); ++node) {
    for (const PartInfo& part :
         cluster.nodes[node].list_parts(0, {0, cluster.get_committed_end()})) {
      const std::vector<ManifestPtr> manifests =
          cluster.list_manifests({part.id.valid_begin, part.id.valid_begin + 1});
      cluster.simulator.check_condition(
          part.valid_end > cluster.floor && !manifests.empty() &&
              manifests.front()->get_part_id(part.id.index) == part.id &&
              (part.is_relocated || (manifests.front()->parts[part.id.index].node == node &&
                                     !cluster.draining_nodes.contains(node))),
          "node {} keeps the unneeded part {}", node, format_part_id(part.id));
    }
  }
}

}  // namespace trafmat::simulation
