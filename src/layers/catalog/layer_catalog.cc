#include "layers/catalog/layer_catalog.h"

#include <algorithm>
#include <set>
#include <utility>

#include "control/placement/standby_assignment.h"
#include "layers/tile_protocol.h"
#include "matrix/tile_split.h"

namespace trafmat {
namespace {

// An entry takes 0.5 KiB for each node that lost tiles, and 48 bytes per feed.
constexpr std::size_t kMaxChangeCount = 32;
// By default, standbys hold the windows of this level.
constexpr int kPushLevel = 25;

TileSet find_tiles(const std::map<NodeId, TileSet>& tiles_by_node, NodeId node) {
  const auto entry = tiles_by_node.find(node);
  return entry == tiles_by_node.end() ? TileSet() : entry->second;
}

NodeId find_mirror(const std::map<NodeId, NodeId>& mirrors, NodeId node) {
  const auto entry = mirrors.find(node);
  return entry == mirrors.end() ? kNoNode : entry->second;
}

std::optional<std::uint64_t> find_end(const Cut& delivered, FeedId feed) {
  const auto entry = std::ranges::lower_bound(delivered, feed, {}, &FeedRange::feed);
  return entry != delivered.end() && entry->feed == feed ? std::optional(entry->range.end)
                                                         : std::nullopt;
}

bool is_below_level(const Cut& cut, int level) {
  return std::ranges::all_of(
      cut, [&](const FeedRange& entry) { return entry.range.size() < get_window_size(level); });
}

}  // namespace

bool prefers_single_substitute(const Cut& cut, const TileSet& tiles, bool has_mirror) {
  // With fewer feeds the scans are few, and their layers serve later cuts on the standbys.
  constexpr std::size_t kMaxNarrowFeedCount = 16;
  const bool is_wide =
      cut.size() > kMaxNarrowFeedCount &&
      count_packets(cut) / kTileCount * tiles.count() <= get_window_size(kPushLevel);
  return is_below_level(cut, is_wide || has_mirror ? kPushLevel : kMaxScanLevel);
}

bool LayerCatalog::Change::is_after(const LayerKey& key) const {
  // The window that was open during the change has fragments on both sides.
  return !later_delivered || key.range.begin <= find_end(*later_delivered, key.feed);
}

bool LayerCatalog::Change::is_after(const Cut& cut) const {
  return std::ranges::all_of(cut, [&](const FeedRange& entry) {
    return entry.range.end <= find_end(delivered, entry.feed).value_or(0);
  });
}

void LayerCatalog::record_placement(const PlacementPtr& placement, const Cut& delivered,
                                    TimePoint now) {
  const std::lock_guard lock(mutex_);
  const PlacementPtr previous = std::exchange(placement_, placement);
  const auto previous_owners = std::exchange(tiles_by_owner_, placement->get_tiles_by_owner());
  const auto previous_standbys =
      std::exchange(tiles_by_standby_, placement->split_by_standby(get_all_tiles()));
  const auto previous_mirrors = std::exchange(
      mirrors_, has_mirrors_ ? choose_mirrors(*placement) : std::map<NodeId, NodeId>());
  Change change{now, {}, delivered};
  const auto add_holder = [&](NodeId node, HolderRole role, const TileSet& tiles) {
    const NodeInfo* const info = previous->find_node(node);
    if (info != nullptr && tiles.any()) {
      change.holders.push_back(
          {{node, role, tiles}, info->incarnation, find_mirror(previous_mirrors, node)});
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
  const std::lock_guard lock(mutex_);
  for (Change& change : changes_) {
    if (!change.later_delivered && now >= change.time + kTransitionTime) {
      change.later_delivered = delivered;
    }
  }
}

PlacementPtr LayerCatalog::find_cut_holders(const Placement& current, const Cut& cut,
                                            TimePoint min_time) const {
  const std::lock_guard lock(mutex_);
  std::shared_ptr<Placement> placement;
  TileSet lost_tiles;
  for (const Change& change : changes_) {
    if (cut.empty() || change.time < min_time || !change.is_after(cut)) {
      break;
    }
    for (const auto& [holder, incarnation, mirror] : change.holders) {
      if (holder.role != HolderRole::kFormerOwner) {
        continue;
      }
      placement = placement ? placement : std::make_shared<Placement>(current);
      const bool is_held = current.is_process_up(holder.node, incarnation) &&
                           current.is_node_responsive(holder.node);
      if (is_held || (current.is_node_responsive(mirror) &&
                      prefers_single_substitute(cut, holder.tiles, /*has_mirror=*/true))) {
        for (const std::uint32_t tile : list_tiles(holder.tiles)) {
          placement->tile_owners[tile] = is_held ? holder.node : mirror;
        }
        lost_tiles &= ~holder.tiles;
      } else {
        lost_tiles |= holder.tiles;
      }
    }
  }
  if (lost_tiles.any() && prefers_single_substitute(cut, lost_tiles)) {
    const std::vector<std::uint32_t> tiles = list_tiles(lost_tiles);
    // get_tile() mixes only the source, and the ends of windows are multiples of a power of two.
    const std::size_t hash = get_tile(make_link_key(
        static_cast<std::uint32_t>(cut.front().range.end >> kMinLevel), cut.front().feed));
    // The new owners have no layers of such a cut either, and are the busiest nodes after a
    // failure. With cells they are near the holders of its parts.
    const NodeId substitute =
        current.tile_owners[current.has_cells() ? tiles[hash % tiles.size()] : hash];
    for (const std::uint32_t tile : tiles) {
      placement->tile_owners[tile] = substitute;
    }
  }
  return placement;
}

NodeId LayerCatalog::find_part_mirror(const TileSet& tiles) const {
  const std::lock_guard lock(mutex_);
  if (mirrors_.empty()) {
    return kNoNode;
  }
  for (const auto& [owner, owned_tiles] : tiles_by_owner_) {
    if (is_subset(tiles, owned_tiles)) {
      return find_mirror(mirrors_, owner);
    }
  }
  // The collector has an earlier layout.
  for (const Change& change : changes_) {
    for (const auto& [holder, incarnation, mirror] : change.holders) {
      if (holder.role == HolderRole::kFormerOwner && (holder.tiles & tiles).any()) {
        return placement_->is_node_responsive(mirror) ? mirror : kNoNode;
      }
    }
  }
  return kNoNode;
}

std::map<NodeId, TileSet> LayerCatalog::find_mirrors(NodeId reader, const LayerKey& key) const {
  const std::lock_guard lock(mutex_);
  std::map<NodeId, TileSet> tiles_by_mirror;
  TileSet remaining_tiles = mirrors_.empty() ? TileSet() : key.tiles;
  const auto add_owner = [&](NodeId owner, NodeId mirror, const TileSet& tiles) {
    if ((tiles & remaining_tiles).any() && owner != reader &&
        placement_->is_node_responsive(mirror)) {
      tiles_by_mirror[mirror] |= tiles & remaining_tiles;
    }
    remaining_tiles &= ~tiles;
  };
  const auto earlier_changes =
      std::ranges::find_if(changes_, [&](const Change& change) { return !change.is_after(key); });
  for (auto change = std::reverse_iterator(earlier_changes); change != changes_.rend(); ++change) {
    for (const auto& [holder, incarnation, mirror] : change->holders) {
      if (holder.role == HolderRole::kFormerOwner) {
        add_owner(holder.node, mirror, holder.tiles);
      }
    }
  }
  add_owner(reader, kNoNode, find_tiles(tiles_by_owner_, reader));
  for (auto owner = tiles_by_owner_.begin();
       remaining_tiles.any() && owner != tiles_by_owner_.end(); ++owner) {
    add_owner(owner->first, find_mirror(mirrors_, owner->first), owner->second);
  }
  return tiles_by_mirror;
}

std::vector<LayerHolder> LayerCatalog::find_holders(const LayerKey& key) const {
  const std::lock_guard lock(mutex_);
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
      for (const auto& [holder, incarnation, mirror] : change.holders) {
        if (holder.role == role && placement_->is_process_up(holder.node, incarnation)) {
          add_holder(holder.node, role, holder.tiles);
        }
      }
    }
  };
  const std::vector<std::uint32_t> key_tiles = list_tiles(key.tiles);
  const auto add_current_holders = [&](HolderRole role, const std::vector<NodeId>& nodes_by_tile,
                                       const std::map<NodeId, TileSet>& tiles_by_node) {
    std::set<NodeId> nodes;
    for (std::size_t index = 0; index < key_tiles.size() && !nodes_by_tile.empty(); ++index) {
      nodes.insert(nodes.end(), nodes_by_tile[key_tiles[index]]);
    }
    for (const NodeId node : nodes) {
      add_holder(node, role, tiles_by_node.at(node));
    }
  };
  add_current_holders(HolderRole::kOwner, placement_->tile_owners, tiles_by_owner_);
  add_former_holders(HolderRole::kFormerOwner);
  add_current_holders(HolderRole::kStandby, placement_->tile_standbys, tiles_by_standby_);
  add_former_holders(HolderRole::kStandby);
  return holders;
}

TileSet LayerCatalog::find_missing_tiles(NodeId node, const LayerKey& key) const {
  const std::lock_guard lock(mutex_);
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
    for (const auto& [holder, incarnation, mirror] : change.holders) {
      missing_tiles |= holder.role == HolderRole::kFormerOwner ? holder.tiles : TileSet();
    }
  }
  return is_subset(key.tiles, missing_tiles) ? missing_tiles : get_all_tiles();
}

}  // namespace trafmat
