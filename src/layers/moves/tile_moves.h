#pragma once

#include <map>
#include <vector>

#include "common/clock.h"
#include "common/tile_set.h"
#include "control/placement/placement.h"

namespace trafmat {

// Records the tiles that moved within kPeriod or are planned to move. Not thread-safe.
class TileMoves {
 public:
  static constexpr Duration kPeriod = std::chrono::seconds(60);

  // The first assignment of the tiles is not a move.
  void record_placement(const PlacementPtr& placement, TimePoint now);

  // Restarts kPeriod for the recorded moves, because a rebuild that is still running needs them.
  void extend_period(TimePoint now);

  // Returns `tiles` and all tiles that moved with or after one of them. Returns every tile unless
  // each of `tiles` moved.
  [[nodiscard]] TileSet find_moved_superset(const TileSet& tiles, TimePoint now) const;

  // Divides `tiles` among the nodes that they come from. Returns nothing unless each of them moved
  // from a node that was responsive then and is now.
  [[nodiscard]] std::map<NodeId, TileSet> find_donors(const TileSet& tiles, TimePoint now) const;

 private:
  struct Move {
    TimePoint time;
    TimePoint expiry_time;
    NodeId donor = kNoNode;  // Unless it was down.
    TileSet tiles;           // Those that have not moved again.
  };

  PlacementPtr placement_ = std::make_shared<const Placement>();
  std::vector<Move> moves_;  // Oldest first.
};

}  // namespace trafmat
