#include "part/part_placement.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "block/parity.h"
#include "common/check.h"

namespace trafmat {
namespace {

// A group leaves one node unused, which takes a part that is late.
PartGrouping choose_grouping(std::size_t data_part_count, std::size_t node_count) {
  const std::size_t width =
      std::clamp<std::size_t>(node_count - kParityPartCount - 1, 1, kMaxGroupDataPartCount);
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

PartPlacement::PartPlacement(std::span<const TileSet> part_tiles,
                             std::vector<const PartNode*> nodes, std::uint64_t seed)
    : nodes_(std::move(nodes)), random_(seed) {
  TRAFMAT_CHECK(nodes_.size() >= kMinGroupNodeCount && !part_tiles.empty());
  grouping_ = choose_grouping(part_tiles.size(), nodes_.size());
  first_nodes_.resize(grouping_.get_part_count());
  is_claimed_.resize(grouping_.group_count * nodes_.size());
  for (std::uint32_t index = 0; index < grouping_.data_part_count; ++index) {
    const std::optional<std::size_t> owner = find_owner(part_tiles[index], nodes_);
    if (owner && claim_node(grouping_.get_group(index), *owner)) {
      first_nodes_[index] = nodes_[*owner];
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
  const auto get_weight = [&](std::size_t node_index) {
    return is_claimed_[(group * nodes_.size()) + node_index] ? 0 : nodes_[node_index]->weight;
  };
  std::size_t total_weight = 0;
  for (std::size_t node_index = 0; node_index < nodes_.size(); ++node_index) {
    total_weight += get_weight(node_index);
  }
  if (total_weight == 0) {
    return nullptr;
  }
  std::size_t node_index = 0;
  for (std::size_t draw = random_() % total_weight; draw >= get_weight(node_index);) {
    draw -= get_weight(node_index++);
  }
  claim_node(group, node_index);
  return nodes_[node_index];
}

bool PartPlacement::claim_node(std::uint32_t group, std::size_t node_index) {
  const std::size_t index = (group * nodes_.size()) + node_index;
  const bool was_claimed = is_claimed_[index];
  is_claimed_[index] = true;
  return !was_claimed;
}

}  // namespace trafmat
