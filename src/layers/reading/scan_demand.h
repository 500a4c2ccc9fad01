#pragma once

#include <deque>
#include <unordered_map>
#include <unordered_set>

#include "common/clock.h"
#include "layers/cascade/layer_key.h"

namespace trafmat {

// Predicts which tiles the owners will request from one scanner, so that it decodes a range once
// and caches the result no longer than necessary. A wrong prediction only costs time or memory.
// Not thread-safe.
class ScanDemand {
 public:
  // A rebuild counts as running for this long after its last request.
  static constexpr Duration kRebuildTimeout = std::chrono::seconds(5);

  void record_rebuild(const TileSet& shared_tiles, TimePoint now);
  // The rebuild also counts as running between these two, however long its request is queued.
  void begin_request(const TileSet& shared_tiles) { pending_requests_.insert(shared_tiles); }
  void end_request(const TileSet& shared_tiles, TimePoint now);

  // Returns `tiles` and those of all running rebuilds, because after overlapping failures each
  // owner names a different set. More than half of the tiles are rounded up to all, which costs
  // less than scanning again for a few more.
  [[nodiscard]] TileSet choose_scan_tiles(TileSet tiles, TimePoint now) const;

  // Returns whether every tile of `scan` has now been served, and then forgets the scan.
  [[nodiscard]] bool record_served_tiles(const LayerKey& scan, const TileSet& tiles);

 private:
  struct ServedScan {
    LayerKey key;
    TileSet served_tiles;
  };

  std::unordered_map<TileSet, TimePoint> rebuild_expiry_times_;
  std::unordered_multiset<TileSet> pending_requests_;
  std::deque<ServedScan> served_scans_;  // Newest first.
};

}  // namespace trafmat
