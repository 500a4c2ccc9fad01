#pragma once

#include <vector>

#include "cluster/placement.h"
#include "common/clock.h"
#include "common/tile_set.h"

namespace trafmat {

// Records when each tile last changed its owner. Not thread-safe.
class TileMoves {
 public:
  // `tile_owners` is empty or has kTileCount entries. The first assignment is not a move.
  void record_owners(const std::vector<NodeId>& tile_owners, TimePoint now);

  // Returns `tiles` and all tiles that moved with or after one of them. Returns every tile unless
  // each of `tiles` moved after `min_time`.
  [[nodiscard]] TileSet find_moved_superset(const TileSet& tiles, TimePoint min_time) const;

 private:
  std::vector<NodeId> tile_owners_;
  std::vector<TimePoint> move_times_ = std::vector(kTileCount, TimePoint::min());
};

}  // namespace trafmat
