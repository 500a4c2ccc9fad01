#include "layers/tile_routing.h"

#include <algorithm>
#include <utility>

#include "block/volume/volume_merge.h"

namespace trafmat {
namespace {

std::map<NodeId, TileSet> merge_cell_tiles(const Placement& placement,
                                           const std::map<NodeId, TileSet>& tiles_by_owner) {
  if (!placement.has_cells()) {
    return tiles_by_owner;
  }
  std::map<std::uint32_t, NodeId> first_members;
  std::map<NodeId, TileSet> tiles_by_cell;
  for (const auto& [owner, tiles] : tiles_by_owner) {
    tiles_by_cell[first_members.try_emplace(placement.get_cell(owner), owner).first->second] |=
        tiles;
  }
  return tiles_by_cell;
}

std::vector<TileSet> list_tile_sets(const std::map<NodeId, TileSet>& tiles_by_node) {
  std::vector<TileSet> tile_sets;
  tile_sets.reserve(tiles_by_node.size());
  for (const auto& [node, tiles] : tiles_by_node) {
    tile_sets.push_back(tiles);
  }
  return tile_sets;
}

Incarnation find_incarnation(const Placement& placement, NodeId node) {
  const NodeInfo* const info = placement.find_node(node);
  return info == nullptr ? 0 : info->incarnation;
}

}  // namespace

TileRouting::TileRouting(PlacementPtr placement)
    : placement_(std::move(placement)),
      tiles_by_owner_(placement_->get_tiles_by_owner()),
      tiles_by_cell_(merge_cell_tiles(*placement_, tiles_by_owner_)),
      splitter_(list_tile_sets(tiles_by_cell_)) {
  if (placement_->has_cells()) {
    cells_.emplace(placement_);
  }
  for (const auto& [owner, tiles] : tiles_by_owner_) {
    owners_.insert(owner);
  }
  for (const auto& [tile, receiver] : placement_->planned_tiles) {
    owners_.insert(receiver);
  }
  owners_.erase(kNoNode);
}

TileSet TileRouting::get_owned_tiles(NodeId node) const {
  const auto entry = tiles_by_owner_.find(node);
  return entry == tiles_by_owner_.end() ? TileSet() : entry->second;
}

NodeId TileRouting::get_receiver(NodeId owner, FeedId feed) const {
  return cells_ ? cells_->get_holder(cells_->get_cell(owner), feed) : owner;
}

std::vector<NodeId> TileRouting::list_receivers(FeedId feed) const {
  std::set<NodeId> receivers;
  for (const NodeId owner : owners_) {
    receivers.insert(get_receiver(owner, feed));
  }
  return {receivers.begin(), receivers.end()};
}

std::vector<NodeId> TileRouting::list_changed_receivers(const TileRouting& previous,
                                                        FeedId feed) const {
  const auto has_restarted = [&](NodeId node) {
    return find_incarnation(*placement_, node) != find_incarnation(*previous.placement_, node);
  };
  const auto has_lost_holder = [&](NodeId owner) {
    const NodeId holder = previous.get_receiver(owner, feed);
    return holder != owner && holder != get_receiver(owner, feed) &&
           (has_restarted(holder) || !placement_->is_node_responsive(holder));
  };
  std::set<NodeId> receivers;
  for (const NodeId owner : owners_) {
    if (!previous.owners_.contains(owner) || has_restarted(owner) || has_lost_holder(owner) ||
        !is_subset(get_owned_tiles(owner), previous.get_owned_tiles(owner))) {
      receivers.insert(get_receiver(owner, feed));
    }
  }
  return {receivers.begin(), receivers.end()};
}

std::vector<Delivery> TileRouting::split_layer(const LayerKey& key, LayerPtr layer,
                                               NodeId excluded_node,
                                               std::optional<std::uint32_t> part_row) const {
  std::vector<Delivery> deliveries;
  std::vector<LayerPtr> layers;
  std::size_t index = 0;
  for (const auto& [owner, cell_tiles] : tiles_by_cell_) {
    const NodeId node = get_receiver(owner, key.feed);
    if (const TileSet tiles = cell_tiles & key.tiles; node != excluded_node && tiles.any()) {
      if (layers.empty()) {
        layers = split_and_compact_layer(splitter_, *std::exchange(layer, nullptr));
      }
      deliveries.push_back(make_delivery(node, {key.feed, key.range, tiles},
                                         *std::exchange(layers[index], nullptr), part_row));
    }
    ++index;
  }
  return deliveries;
}

}  // namespace trafmat
