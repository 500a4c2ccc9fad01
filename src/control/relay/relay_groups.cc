#include "control/relay/relay_groups.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <utility>

namespace trafmat {
namespace {

// Fewer relays combine more requests, but each carries more bytes.
constexpr std::size_t kNodesPerSharedRelay = 5;

}  // namespace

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
    if (placement_->nodes[index].is_eligible() && !placement_->nodes[index].is_overloaded) {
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

NodeId RelayGroups::choose_shared_relay(NodeId source, NodeId destination) const {
  std::vector<NodeId> group = list_eligible_members(destination);
  if (group.size() > kNodesPerSharedRelay) {
    std::erase(group, placement_->publisher);
  }
  const std::size_t relay_count = (group.size() + kNodesPerSharedRelay - 1) / kNodesPerSharedRelay;
  return group.empty() ? destination : group[group.size() - 1 - source % relay_count];
}

NodeId RelayGroups::choose_coordinator(std::size_t slot, std::size_t slot_count,
                                       std::span<const NodeId> excluded_nodes) const {
  const std::vector<NodeInfo>& nodes = placement_->nodes;
  const std::size_t end = nodes.size() - nodes.size() / kNodesPerSharedRelay;
  const std::size_t begin = placement_->feeds.size() < end / 2 ? placement_->feeds.size() : 0;
  for (std::size_t offset = 0; offset < nodes.size(); ++offset) {
    const NodeInfo& node =
        nodes[(begin + (end - begin) * slot / slot_count + offset) % nodes.size()];
    if (node.is_eligible() && !node.is_overloaded &&
        std::ranges::count(excluded_nodes, node.id) == 0) {
      return node.id;
    }
  }
  return kNoNode;
}

std::size_t RelayGroups::get_index(NodeId node) const {
  return std::ranges::lower_bound(placement_->nodes, node, {}, &NodeInfo::id) -
         placement_->nodes.begin();
}

}  // namespace trafmat
