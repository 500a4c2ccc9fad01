#include "storage/parts/part_placement.h"

#include <algorithm>
#include <numeric>
#include <optional>
#include <utility>

#include "block/frame/parity.h"
#include "common/check.h"

namespace trafmat {
namespace {

// A group leaves one node unused, which takes a part that is late.
PartGrouping choose_grouping(std::size_t data_part_count, std::size_t node_count,
                             std::size_t group_capacity) {
  const std::size_t width = std::clamp<std::size_t>(
      std::min(node_count - 1, group_capacity) - kParityPartCount, 1, kMaxGroupDataPartCount);
  return {static_cast<std::uint32_t>(data_part_count),
          static_cast<std::uint32_t>((data_part_count + width - 1) / width)};
}

// Returns the index of the node that owns more than half of `tiles`, if any.
std::optional<std::size_t> find_owner(const TileSet& tiles,
                                      std::span<const PartNode* const> nodes) {
  const std::size_t tile_count = tiles.count();
  const auto is_owner = [&](const PartNode* node) {
    return 2 * (node->tiles & tiles).count() > tile_count;
  };
  // Unless tiles have moved, the owner of any one of them owns all.
  std::size_t first_tile = 0;
  while (first_tile + 1 < kTileCount && !tiles[first_tile]) {
    ++first_tile;
  }
  auto owner = std::ranges::find_if(
      nodes, [&](const PartNode* node) { return node->tiles[first_tile] && is_owner(node); });
  owner = owner != nodes.end() ? owner : std::ranges::find_if(nodes, is_owner);
  return owner != nodes.end() ? std::optional<std::size_t>(owner - nodes.begin()) : std::nullopt;
}

}  // namespace

std::size_t get_group_capacity(std::span<const PartNode* const> nodes,
                               const FailureDomains& domains) {
  std::vector<NodeId> ids(nodes.size());
  std::ranges::transform(nodes, ids.begin(), &PartNode::id);
  return domains.count_selectable_nodes(ids, kParityPartCount);
}

std::vector<std::size_t> order_parts_by_domain(std::span<const TileSet> part_tiles,
                                               const PartLayout& layout) {
  std::vector<std::size_t> order(part_tiles.size());
  std::iota(order.begin(), order.end(), 0);
  if (!layout.domains.has_shared_domain()) {
    return order;
  }
  std::vector<const PartNode*> nodes(layout.nodes.size());
  std::ranges::transform(layout.nodes, nodes.begin(), [](const PartNode& node) { return &node; });
  std::map<DomainId, std::size_t> first_indexes;
  std::vector<std::size_t> ranks = order;
  for (const std::size_t index : order) {
    if (const std::optional<std::size_t> owner = find_owner(part_tiles[index], nodes)) {
      ranks[index] = first_indexes.try_emplace(layout.domains.get_domain(nodes[*owner]->id), index)
                         .first->second;
    }
  }
  std::ranges::sort(order, {}, [&](std::size_t index) { return std::pair(ranks[index], index); });
  return order;
}

PartPlacement::PartPlacement(std::span<const TileSet> part_tiles,
                             std::vector<const PartNode*> nodes, const FailureDomains& domains,
                             std::uint64_t seed)
    : part_tiles_(part_tiles.begin(), part_tiles.end()), nodes_(std::move(nodes)), random_(seed) {
  const std::size_t group_capacity = get_group_capacity(nodes_, domains);
  TRAFMAT_CHECK(group_capacity >= kMinGroupNodeCount && !part_tiles.empty());
  grouping_ = choose_grouping(part_tiles.size(), nodes_.size(), group_capacity);
  if (domains.has_shared_domain()) {
    for (const PartNode* node : nodes_) {
      node_domains_.push_back(domains.get_domain(node->id));
    }
  }
  first_nodes_.resize(grouping_.get_part_count());
  is_claimed_.resize(grouping_.group_count * nodes_.size());
  for (std::uint32_t index = 0; index < grouping_.data_part_count; ++index) {
    const std::optional<std::size_t> owner = find_owner(part_tiles[index], nodes_);
    if (owner && is_available(grouping_.get_group(index), index, *owner)) {
      first_nodes_[index] = claim_node(index, *owner);
    }
  }
  for (std::uint32_t index = 0; index < first_nodes_.size(); ++index) {
    if (first_nodes_[index] == nullptr) {
      first_nodes_[index] = choose_next_node(index);
    }
  }
}

const PartNode* PartPlacement::choose_next_node(std::uint32_t index) {
  const std::uint32_t group = grouping_.get_group(index);
  std::vector<std::size_t> weights(nodes_.size());
  std::vector<std::size_t> standby_weights(nodes_.size());
  for (std::size_t node_index = 0; node_index < nodes_.size(); ++node_index) {
    if (is_available(group, index, node_index)) {
      const PartNode& node = *nodes_[node_index];
      weights[node_index] = node.weight;
      standby_weights[node_index] =
          grouping_.is_parity(index) ? 0 : (node.standby_tiles & part_tiles_[index]).count();
    }
  }
  if (std::ranges::max(standby_weights) > 0) {
    weights = std::move(standby_weights);
  }
  const std::size_t total_weight = std::reduce(weights.begin(), weights.end());
  if (total_weight == 0) {
    return nullptr;
  }
  std::size_t node_index = 0;
  for (std::size_t draw = random_() % total_weight; draw >= weights[node_index];) {
    draw -= weights[node_index++];
  }
  return claim_node(index, node_index);
}

// A manifest names one node per part, so a late part may move within a domain that is at its limit.
bool PartPlacement::is_available(std::uint32_t group, std::uint32_t index,
                                 std::size_t node_index) const {
  if (is_claimed_[(group * nodes_.size()) + node_index]) {
    return false;
  }
  if (node_domains_.empty()) {
    return true;
  }
  const auto parts = domain_parts_.find({group, node_domains_[node_index]});
  return parts == domain_parts_.end() || parts->second.size() < kParityPartCount ||
         parts->second.contains(index);
}

const PartNode* PartPlacement::claim_node(std::uint32_t index, std::size_t node_index) {
  const std::uint32_t group = grouping_.get_group(index);
  is_claimed_[(group * nodes_.size()) + node_index] = true;
  if (!node_domains_.empty()) {
    domain_parts_[{group, node_domains_[node_index]}].insert(index);
  }
  return nodes_[node_index];
}

}  // namespace trafmat
