#include "tile/tile_moves.h"

#include <algorithm>

namespace trafmat {

void TileMoves::record_owners(const std::vector<NodeId>& tile_owners, TimePoint now) {
  for (std::size_t tile = 0; tile < std::min(tile_owners.size(), tile_owners_.size()); ++tile) {
    if (tile_owners[tile] != tile_owners_[tile]) {
      move_times_[tile] = now;
    }
  }
  tile_owners_ = tile_owners;
}

TileSet TileMoves::find_moved_superset(const TileSet& tiles, TimePoint min_time) const {
  TimePoint first_move_time = TimePoint::max();
  for (std::size_t tile = 0; tile < kTileCount; ++tile) {
    if (tiles[tile]) {
      first_move_time = std::min(first_move_time, move_times_[tile]);
    }
    if (first_move_time <= min_time) {
      return get_all_tiles();
    }
  }
  TileSet superset;
  for (std::size_t tile = 0; tile < kTileCount; ++tile) {
    superset[tile] = move_times_[tile] >= first_move_time;
  }
  return superset;
}

}  // namespace trafmat
