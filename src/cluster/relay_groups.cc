#include "cluster/relay_groups.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <utility>

namespace trafmat {

RelayGroups::RelayGroups(PlacementPtr placement)
    : placement_(std::move(placement)),
      group_count_(std::max(std::lround(std::sqrt(placement_->nodes.size())), 1L)) {}

std::vector<std::vector<NodeId>> RelayGroups::group_nodes(std::span<const NodeId> nodes) const {
  std::vector<std::vector<NodeId>> groups;
  std::map<std::size_t, std::size_t> output_indexes;
  for (const NodeId node : nodes) {
    const auto entry = output_indexes.emplace(get_index(node) % group_count_, groups.size()).first;
    groups.resize(output_indexes.size());
    groups[entry->second].push_back(node);
  }
  return groups;
}

NodeId RelayGroups::choose_relay(std::span<const NodeId> group, NodeId peer) const {
  const std::size_t position = get_index(peer) / group_count_;
  // The difference wraps around for an earlier position.
  return std::ranges::min(group, {},
                          [&](NodeId node) { return get_index(node) / group_count_ - position; });
}

std::vector<NodeId> RelayGroups::list_eligible_members(NodeId node) const {
  std::vector<NodeId> group;
  for (std::size_t index = get_index(node) % group_count_; index < placement_->nodes.size();
       index += group_count_) {
    if (placement_->nodes[index].is_eligible()) {
      group.push_back(placement_->nodes[index].id);
    }
  }
  return group;
}

NodeId RelayGroups::choose_next_hop(NodeId source, NodeId destination) const {
  std::vector<NodeId> group = list_eligible_members(source);
  group.push_back(source);
  const NodeId relay = choose_relay(group, destination);
  return relay == source ? destination : relay;
}

std::size_t RelayGroups::get_index(NodeId node) const {
  return std::ranges::lower_bound(placement_->nodes, node, {}, &NodeInfo::id) -
         placement_->nodes.begin();
}

}  // namespace trafmat
