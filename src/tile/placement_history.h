#pragma once

#include <deque>
#include <map>
#include <mutex>

#include "cluster/placement.h"
#include "common/clock.h"
#include "common/cut.h"

namespace trafmat {

// Remembers to which owners recent windows were delivered. Any division of the tiles gives the same
// answer, so older cuts can go to the nodes that hold their layers. Thread-safe.
class PlacementHistory {
 public:
  explicit PlacementHistory(Duration timeout) : timeout_(timeout) {}

  // The ranges of `delivered` end where the feeds stand. A placement is forgotten `timeout` after
  // its tiles moved, or when one of its owners stops.
  void record_placement(const PlacementPtr& placement, const Cut& delivered, TimePoint now);

  // Returns the oldest placement whose tiles moved only after all of `cut` was delivered, or null.
  [[nodiscard]] PlacementPtr find_placement(const Cut& cut, TimePoint now) const;

 private:
  struct Entry {
    PlacementPtr placement;
    TimePoint expiry_time;
    std::map<FeedId, std::uint64_t> delivered_ends;
  };

  const Duration timeout_;
  mutable std::mutex mutex_;
  PlacementPtr current_ = std::make_shared<const Placement>();
  std::deque<Entry> entries_;  // Oldest first.
};

}  // namespace trafmat
