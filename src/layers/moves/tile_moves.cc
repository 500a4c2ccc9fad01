#include "layers/moves/tile_moves.h"

#include <algorithm>
#include <utility>

namespace trafmat {

void TileMoves::record_placement(const PlacementPtr& placement, TimePoint now) {
  const PlacementPtr previous = std::exchange(placement_, placement);
  std::map<NodeId, TileSet> tiles_by_donor;
  TileSet moved_tiles;
  for (std::uint32_t tile = 0; tile < placement->tile_owners.size(); ++tile) {
    const bool is_planned = placement->planned_tiles.contains(tile);
    const NodeId donor =
        (is_planned || !previous->is_formed() ? placement : previous)->tile_owners[tile];
    if (is_planned || donor != placement->tile_owners[tile]) {
      tiles_by_donor[placement->is_node_responsive(donor) ? donor : kNoNode].set(tile);
      moved_tiles.set(tile);
    }
  }
  for (Move& move : moves_) {
    move.tiles &= ~moved_tiles;
  }
  std::erase_if(moves_,
                [&](const Move& move) { return move.tiles.none() || move.expiry_time <= now; });
  for (const auto& [donor, tiles] : tiles_by_donor) {
    moves_.push_back({now, now + kPeriod, donor, tiles});
  }
}

void TileMoves::extend_period(TimePoint now) {
  for (Move& move : moves_) {
    move.expiry_time = now < move.expiry_time ? now + kPeriod : move.expiry_time;
  }
}

TileSet TileMoves::find_moved_superset(const TileSet& tiles, TimePoint now) const {
  const auto first = std::ranges::find_if(moves_, [&](const Move& move) {
    return now < move.expiry_time && (move.tiles & tiles).any();
  });
  TileSet superset;
  for (const Move& move : moves_) {
    if (first != moves_.end() && move.time >= first->time) {
      superset |= move.tiles;
    }
  }
  return (tiles & ~superset).none() ? superset : get_all_tiles();
}

std::map<NodeId, TileSet> TileMoves::find_donors(const TileSet& tiles, TimePoint now) const {
  std::map<NodeId, TileSet> donors;
  TileSet remaining_tiles = tiles;
  for (const Move& move : moves_) {
    if (now < move.expiry_time && (move.tiles & tiles).any() &&
        placement_->is_node_responsive(move.donor)) {
      donors[move.donor] |= move.tiles & tiles;
      remaining_tiles &= ~move.tiles;
    }
  }
  return remaining_tiles.none() ? donors : std::map<NodeId, TileSet>();
}

}  // namespace trafmat
