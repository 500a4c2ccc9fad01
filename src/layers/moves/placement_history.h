#pragma once

#include <deque>
#include <map>
#include <mutex>
#include <vector>

#include "common/clock.h"
#include "common/cut.h"
#include "control/placement/placement.h"

namespace trafmat {

// Remembers to which owners windows were delivered. Any division of the tiles gives the same
// answer, so older cuts can go to the nodes that hold their layers and parts. Thread-safe.
class PlacementHistory {
 public:
  // `timeout` after a move, the previous owners no longer hold the layers that are still required.
  explicit PlacementHistory(Duration timeout) : timeout_(timeout) {}

  // The ranges of `delivered` end where the feeds stand.
  void record_placement(const PlacementPtr& placement, const Cut& delivered, TimePoint now);

  // Returns `current` with the tile owners of the time when the last of `cut` was
  // delivered, or null if the current owners should evaluate it. The tiles of a previous owner that
  // is down, overloaded if `is_required`, or that has been draining for the timeout, keep their
  // current owners, or go to one of those if all ranges of `cut` are small. `is_required` tells
  // whether the current owners keep all layers of `cut`.
  [[nodiscard]] PlacementPtr find_placement(const Placement& current, const Cut& cut,
                                            bool is_required, TimePoint now) const;

 private:
  struct Move {
    std::vector<NodeId> previous_owners;  // Indexed by tile.
    TimePoint time;
    std::map<FeedId, std::uint64_t> delivered_ends;
  };

  const Duration timeout_;
  mutable std::mutex mutex_;
  PlacementPtr current_ = std::make_shared<const Placement>();
  std::deque<Move> moves_;  // Oldest first.
};

}  // namespace trafmat
