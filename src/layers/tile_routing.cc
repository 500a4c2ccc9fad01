#include "layers/tile_routing.h"

#include <algorithm>
#include <utility>

#include "block/codec/layer_codec.h"
#include "common/tile_runs.h"

namespace trafmat {
namespace {

std::map<NodeId, TileSet> get_tiles_by_receiver(const Placement& placement) {
  std::map<NodeId, TileSet> tiles;
  for (const auto& [tile, receiver] : placement.planned_tiles) {
    tiles[receiver].set(tile);
  }
  return tiles;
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

TileRouting::Assignment::Assignment(std::map<NodeId, TileSet> tiles)
    : tiles_by_node(std::move(tiles)), splitter(list_tile_sets(tiles_by_node)) {}

TileSet TileRouting::Assignment::get_tiles(NodeId node) const {
  const auto entry = tiles_by_node.find(node);
  return entry == tiles_by_node.end() ? TileSet() : entry->second;
}

void TileRouting::Assignment::append_fragments(const LayerKey& key, const Layer& layer,
                                               NodeId excluded_node,
                                               std::vector<Delivery>& deliveries) const {
  std::vector<LayerPtr> layers;
  std::size_t index = 0;
  for (const auto& [node, node_tiles] : tiles_by_node) {
    if (const TileSet tiles = node_tiles & key.tiles; node != excluded_node && tiles.any()) {
      if (layers.empty()) {
        layers = splitter.split_layer(layer);
      }
      Delivery& delivery = deliveries.emplace_back(make_announcement(node, key.feed, key.range));
      delivery.fragment.set_tiles(encode_tile_runs(tiles));
      delivery.encoded_layer = encode_layer(*std::exchange(layers[index], nullptr));
    }
    ++index;
  }
}

TileRouting::TileRouting(PlacementPtr placement)
    : placement_(std::move(placement)),
      owned_(placement_->get_tiles_by_owner()),
      planned_(get_tiles_by_receiver(*placement_)) {}

std::vector<NodeId> TileRouting::list_receivers() const {
  std::vector<NodeId> nodes;
  for (const NodeInfo& node : placement_->nodes) {
    if (owned_.tiles_by_node.contains(node.id) || planned_.tiles_by_node.contains(node.id)) {
      nodes.push_back(node.id);
    }
  }
  return nodes;
}

std::vector<NodeId> TileRouting::list_changed_receivers(const TileRouting& previous) const {
  std::vector<NodeId> nodes = list_receivers();
  std::erase_if(nodes, [&](NodeId node) {
    const TileSet owned_tiles = previous.owned_.get_tiles(node);
    return (owned_tiles | previous.planned_.get_tiles(node)).any() &&
           is_subset(owned_.get_tiles(node), owned_tiles) &&
           find_incarnation(*placement_, node) == find_incarnation(*previous.placement_, node);
  });
  return nodes;
}

std::vector<Delivery> TileRouting::split_for_receivers(const LayerKey& key,
                                                       const LayerPtr& layer) const {
  std::vector<Delivery> deliveries = split_for_other_owners(key, layer, kNoNode);
  planned_.append_fragments(key, *layer, kNoNode, deliveries);
  return deliveries;
}

std::vector<Delivery> TileRouting::split_for_other_owners(const LayerKey& key,
                                                          const LayerPtr& layer,
                                                          NodeId holder) const {
  std::vector<Delivery> deliveries;
  owned_.append_fragments(key, *layer, holder, deliveries);
  return deliveries;
}

}  // namespace trafmat
