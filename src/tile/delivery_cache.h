#pragma once

#include <cstddef>
#include <deque>
#include <map>
#include <memory>
#include <mutex>

#include "common/bytes.h"
#include "common/memory_budget.h"
#include "tile/layer_key.h"

namespace trafmat {

struct CachedWindow {
  TileSet tiles;
  SharedBytes encoded_layer;
};

// Keeps recent split windows as they arrived, at about a third of their decoded size, for queries
// below the first cascade level. Evicts in arrival order. Thread-safe.
class DeliveryCache {
 public:
  // Registers a reclaimer with `budget`.
  DeliveryCache(MemoryBudget& budget, std::size_t limit_bytes);

  // Does nothing if the window is cached already, with any tiles. High-cardinality windows get at
  // most half of the cached bytes, because a second copy of many would double a node's memory.
  void insert_window(const LayerKey& key, SharedBytes encoded_layer,
                     bool is_high_cardinality = false);

  // Returns no tiles if the window is not cached.
  [[nodiscard]] CachedWindow find_window(FeedId feed, OffsetRange range) const;

  void evict_windows_before(TimePoint arrival_time) { evict_windows(0, arrival_time); }

  [[nodiscard]] std::size_t get_memory_bytes() const;

 private:
  struct Entry {
    std::shared_ptr<const TileSet> tiles;
    SharedBytes encoded_layer;
    TimePoint arrival_time;
    MemoryReservation reservation;
    std::size_t high_cardinality_bytes = 0;
  };
  using EntryMap = std::map<FeedRange, Entry>;

  // Evicts at least `byte_count` bytes, any excess, and the windows older than `arrival_time`.
  void evict_windows(std::size_t byte_count, TimePoint arrival_time = TimePoint::min());

  MemoryBudget& budget_;
  const std::size_t limit_bytes_;

  mutable std::mutex mutex_;
  EntryMap entries_;
  std::deque<EntryMap::iterator> arrival_order_;
  std::shared_ptr<const TileSet> newest_tiles_;
  std::size_t memory_bytes_ = 0;
  std::size_t high_cardinality_bytes_ = 0;  // Part of memory_bytes_.
};

}  // namespace trafmat
