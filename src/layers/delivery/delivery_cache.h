#pragma once

#include <cstddef>
#include <list>
#include <map>
#include <memory>
#include <mutex>

#include "common/bytes.h"
#include "common/memory_budget.h"
#include "layers/cascade/layer_key.h"

namespace trafmat {

struct CachedWindow {
  TileSet tiles;
  SharedBytes encoded_layer;
};

// Keeps split windows as they arrived, at about a third of their decoded size, for queries
// below the first cascade level. Evicts the least recently used first. Thread-safe.
class DeliveryCache {
 public:
  // Registers a reclaimer with `budget`.
  DeliveryCache(MemoryBudget& budget, std::size_t limit_bytes);

  // Does nothing if the window is cached already, with any tiles. High-cardinality windows get at
  // most half of the cached bytes, because a second copy of many would double a node's memory.
  void insert_window(const LayerKey& key, SharedBytes encoded_layer,
                     bool is_high_cardinality = false);

  // Returns no tiles if the window is not cached.
  [[nodiscard]] CachedWindow find_window(FeedId feed, OffsetRange range);

  // Erases the windows of `feed` that begin before `valid_offset`.
  void erase_windows_before(FeedId feed, std::uint64_t valid_offset);

  [[nodiscard]] std::size_t get_memory_bytes() const;

 private:
  struct Entry {
    std::shared_ptr<const TileSet> tiles;
    SharedBytes encoded_layer;
    MemoryReservation reservation;
    std::size_t high_cardinality_bytes = 0;
    std::list<FeedRange>::iterator use_position;
  };
  using EntryMap = std::map<FeedRange, Entry>;

  // Evicts at least `byte_count` bytes, and any excess.
  void evict_windows(std::size_t byte_count);
  // Requires mutex_. Returns the next entry.
  EntryMap::iterator erase_entry(EntryMap::iterator entry);

  MemoryBudget& budget_;
  const std::size_t limit_bytes_;

  mutable std::mutex mutex_;
  EntryMap entries_;
  std::list<FeedRange> use_order_;  // Least recent first.
  std::shared_ptr<const TileSet> newest_tiles_;
  std::size_t memory_bytes_ = 0;
  std::size_t high_cardinality_bytes_ = 0;  // Part of memory_bytes_.
};

}  // namespace trafmat
