#include "layers/tile_routing.h"

#include <algorithm>
#include <utility>

#include "block/codec/layer_codec.h"
#include "block/volume/volume_merge.h"
#include "common/tile_runs.h"

namespace trafmat {
namespace {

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
      splitter_(list_tile_sets(tiles_by_owner_)) {
  for (const auto& [owner, tiles] : tiles_by_owner_) {
    receivers_.insert(owner);
  }
  for (const auto& [tile, receiver] : placement_->planned_tiles) {
    receivers_.insert(receiver);
  }
  receivers_.erase(kNoNode);
}

TileSet TileRouting::get_owned_tiles(NodeId node) const {
  const auto entry = tiles_by_owner_.find(node);
  return entry == tiles_by_owner_.end() ? TileSet() : entry->second;
}

std::vector<NodeId> TileRouting::list_receivers() const {
  return {receivers_.begin(), receivers_.end()};
}

std::vector<NodeId> TileRouting::list_changed_receivers(const TileRouting& previous) const {
  std::vector<NodeId> nodes = list_receivers();
  std::erase_if(nodes, [&](NodeId node) {
    return previous.receivers_.contains(node) &&
           is_subset(get_owned_tiles(node), previous.get_owned_tiles(node)) &&
           find_incarnation(*placement_, node) == find_incarnation(*previous.placement_, node);
  });
  return nodes;
}

std::vector<Delivery> TileRouting::split_layer(const LayerKey& key, const Layer& layer,
                                               NodeId excluded_node) const {
  std::vector<Delivery> deliveries;
  std::vector<LayerPtr> layers;
  std::size_t index = 0;
  for (const auto& [node, node_tiles] : tiles_by_owner_) {
    if (const TileSet tiles = node_tiles & key.tiles; node != excluded_node && tiles.any()) {
      if (layers.empty()) {
        layers = split_and_compact_layer(splitter_, layer);
      }
      Delivery& delivery = deliveries.emplace_back(make_announcement(node, key.feed, key.range));
      delivery.fragment.set_tiles(encode_tile_runs(tiles));
      delivery.encoded_layer = encode_layer(*std::exchange(layers[index], nullptr));
    }
    ++index;
  }
  return deliveries;
}

}  // namespace trafmat
