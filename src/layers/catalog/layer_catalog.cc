#include "layers/catalog/layer_catalog.h"

#include <algorithm>
#include <utility>

namespace trafmat {
namespace {

// An entry takes 0.5 KiB for each node that lost tiles, and 48 bytes per feed.
constexpr std::size_t kMaxChangeCount = 32;

TileSet find_tiles(const std::map<NodeId, TileSet>& tiles_by_node, NodeId node) {
  const auto entry = tiles_by_node.find(node);
  return entry == tiles_by_node.end() ? TileSet() : entry->second;
}

}  // namespace

bool LayerCatalog::Change::is_after(const LayerKey& key) const {
  if (!valid_ends) {
    return true;
  }
  const auto end = valid_ends->find(key.feed);
  // The window that was open during the change has fragments on both sides.
  return end != valid_ends->end() && key.range.begin <= end->second;
}

void LayerCatalog::record_placement(const PlacementPtr& placement, TimePoint now) {
  const PlacementPtr previous = std::exchange(placement_, placement);
  const auto previous_owners = std::exchange(tiles_by_owner_, placement->get_tiles_by_owner());
  const auto previous_standbys =
      std::exchange(tiles_by_standby_, placement->split_by_standby(get_all_tiles()));
  Change change{now};
  const auto add_holder = [&](NodeId node, HolderRole role, const TileSet& tiles) {
    const NodeInfo* const info = previous->find_node(node);
    if (info != nullptr && tiles.any()) {
      change.holders.push_back({{node, role, tiles}, info->incarnation});
    }
  };
  for (const auto& [node, tiles] : previous_owners) {
    add_holder(node, HolderRole::kFormerOwner, tiles & ~find_tiles(tiles_by_owner_, node));
  }
  for (const auto& [node, tiles] : previous_standbys) {
    add_holder(node, HolderRole::kStandby,
               tiles & ~find_tiles(tiles_by_owner_, node) & ~find_tiles(tiles_by_standby_, node));
  }
  if (!change.holders.empty()) {
    changes_.push_front(std::move(change));
    changes_.resize(std::min(changes_.size(), kMaxChangeCount));
  }
}

void LayerCatalog::record_positions(const Cut& delivered, TimePoint now) {
  for (Change& change : changes_) {
    if (!change.valid_ends && now >= change.time + kTransitionTime) {
      change.valid_ends.emplace();
      for (const auto& [feed, range] : delivered) {
        (*change.valid_ends)[feed] = range.end;
      }
    }
  }
}

std::vector<LayerHolder> LayerCatalog::find_holders(const LayerKey& key) const {
  std::vector<LayerHolder> holders;
  const auto add_holder = [&](NodeId node, HolderRole role, const TileSet& tiles) {
    if ((tiles & key.tiles).any() && placement_->is_node_responsive(node)) {
      holders.push_back({node, role, tiles & key.tiles});
    }
  };
  const auto add_former_holders = [&](HolderRole role) {
    for (const Change& change : changes_) {
      if (!change.is_after(key)) {
        break;
      }
      for (const auto& [holder, incarnation] : change.holders) {
        if (holder.role == role && placement_->is_process_up(holder.node, incarnation)) {
          add_holder(holder.node, role, holder.tiles);
        }
      }
    }
  };
  for (const auto& [node, tiles] : tiles_by_owner_) {
    add_holder(node, HolderRole::kOwner, tiles);
  }
  add_former_holders(HolderRole::kFormerOwner);
  for (const auto& [node, tiles] : tiles_by_standby_) {
    add_holder(node, HolderRole::kStandby, tiles);
  }
  add_former_holders(HolderRole::kStandby);
  return holders;
}

TileSet LayerCatalog::find_missing_tiles(NodeId node, const LayerKey& key) const {
  TileSet missing_tiles;
  if (is_subset(key.tiles, find_tiles(tiles_by_standby_, node))) {
    for (const auto& [owner, tiles] : tiles_by_owner_) {
      missing_tiles |= (tiles & key.tiles).any() ? tiles : TileSet();
    }
    return missing_tiles;
  }
  for (const Change& change : changes_) {
    if (!change.is_after(key)) {
      break;
    }
    for (const auto& [holder, incarnation] : change.holders) {
      missing_tiles |= holder.role == HolderRole::kFormerOwner ? holder.tiles : TileSet();
    }
  }
  return is_subset(key.tiles, missing_tiles) ? missing_tiles : get_all_tiles();
}

}  // namespace trafmat
