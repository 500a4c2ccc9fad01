#include "storage/log/leader/node_selector.h"

#include <xxhash.h>

#include <algorithm>
#include <array>
#include <tuple>
#include <utility>

namespace trafmat {

namespace {

double compute_rendezvous_cost(SegmentId segment, const NodeInfo& node) {
  const std::array<std::uint64_t, 4> key = {segment.log, segment.epoch, segment.index, node.id};
  return node.compute_rendezvous_cost(XXH3_64bits(key.data(), sizeof(key)));
}

}  // namespace

void sort_by_proximity(std::vector<NodeId>& nodes, NodeId self, const Placement& placement) {
  const std::vector<NodeId> original = nodes;
  std::ranges::sort(nodes, {}, [&](NodeId node) {
    const NodeInfo* const info = placement.find_node(node);
    return std::tuple(node != self, !placement.is_node_up(node),
                      info != nullptr && info->is_overloaded, std::ranges::find(original, node));
  });
}

PlacementPtr NodeSelector::exchange_placement(PlacementPtr placement) {
  std::erase_if(excluded_until_, [&](const auto& entry) {
    const NodeInfo* previous = placement_->find_node(entry.first);
    const NodeInfo* current = placement->find_node(entry.first);
    return previous == nullptr || current == nullptr ||
           previous->incarnation != current->incarnation || (current->is_up && !previous->is_up);
  });
  domains_ = FailureDomains(*placement);
  quorum_ = get_current_write_quorum(*placement, domains_);
  return std::exchange(placement_, std::move(placement));
}

bool NodeSelector::is_preferred(NodeId node, TimePoint now) const {
  const NodeInfo* info = placement_->find_node(node);
  const auto exclusion = excluded_until_.find(node);
  return info != nullptr && info->is_eligible() &&
         (exclusion == excluded_until_.end() || exclusion->second <= now);
}

std::size_t NodeSelector::count_preferred_nodes(std::size_t max_count, std::size_t domain_limit,
                                                TimePoint now) const {
  GroupNodes group;
  for (const NodeInfo& node : placement_->nodes) {
    if (is_preferred(node.id, now) && domains_.count_domain_nodes(group, node.id) < domain_limit) {
      group.push_back(node.id);
      if (group.size() == max_count) {
        break;
      }
    }
  }
  return group.size();
}

std::vector<NodeId> NodeSelector::rank_nodes(SegmentId segment, TimePoint now) const {
  std::vector<std::tuple<bool, bool, bool, double, NodeId>> ranks;
  ranks.reserve(placement_->nodes.size());
  for (const NodeInfo& node : placement_->nodes) {
    ranks.emplace_back(!is_preferred(node.id, now), !node.is_up, node.id != self_,
                       compute_rendezvous_cost(segment, node), node.id);
  }
  std::sort(ranks.begin(), ranks.end());
  std::vector<NodeId> nodes;
  nodes.reserve(ranks.size());
  for (const auto& rank : ranks) {
    nodes.push_back(std::get<NodeId>(rank));
  }
  return nodes;
}

}  // namespace trafmat
