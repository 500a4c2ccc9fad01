#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <list>
#include <map>
#include <mutex>
#include <optional>
#include <vector>

#include "common/memory_budget.h"
#include "layers/cascade/layer_key.h"
#include "matrix/hierarchy.h"

namespace trafmat {

// Returns a pointer to `layer` that charges its memory to `budget` while any copy exists.
[[nodiscard]] LayerPtr charge_layer(MemoryBudget& budget, LayerPtr layer);

struct LayerStoreConfig {
  std::vector<int> cascade_levels;
  std::size_t limit_bytes = 0;
  std::size_t max_redundant_bytes = SIZE_MAX;
};

// Disjoint parts that sum to the matrix of a LayerKey.
struct LayerCover {
  std::vector<LayerPtr> layers;
  std::vector<KeyedLayer> supersets;  // Each layer must be restricted to its key's tiles.
  std::vector<LayerKey> gaps;         // Not held. Their ranges are disjoint.
};

// The layers on one node: a Hierarchy for each feed and tile set. Thread-safe; performs no I/O.
//
// A layer is *required* if it has owned tiles, is not superseded, and lies in its feed's open or
// newest sealed window of kMaxLevel. Any other layer stays until its memory is needed. Those that
// are not referenced elsewhere are then evicted by value, which rises with a layer's range and the
// cost of rebuilding it, and falls with its bytes and the time since its last use.
class LayerStore {
 public:
  // Registers a reclaimer with `budget`.
  LayerStore(MemoryBudget& budget, LayerStoreConfig config);

  // Layers that were required count as just used.
  void set_owned_tiles(const TileSet& tiles);
  void set_planned_tiles(const TileSet& tiles);
  [[nodiscard]] TileSet get_owned_tiles() const;
  // Whether `key` has only owned tiles and lies in a window whose layers are required.
  [[nodiscard]] bool is_required(const LayerKey& key);

  // Adds or replaces the layer of `key`, and returns it as charged to the budget.
  LayerPtr insert_layer(const LayerKey& key, LayerPtr layer);
  void erase_layer(const LayerKey& key);

  [[nodiscard]] LayerCover find_cover(const LayerKey& key);
  // Returns the gaps in the covers of `keys`.
  [[nodiscard]] std::vector<LayerKey> find_gaps(const std::vector<LayerKey>& keys);
  // Returns the layer of exactly `key`, or null.
  [[nodiscard]] LayerPtr find_layer(const LayerKey& key);
  // Returns a layer of exactly key.range whose tiles include key.tiles, with its own key.
  [[nodiscard]] std::optional<KeyedLayer> find_superset(const LayerKey& key);

  // As Hierarchy::plan_merge. Only layers whose tiles are all owned or planned are merged.
  [[nodiscard]] std::optional<Hierarchy::Merge> plan_merge(const LayerKey& key);

  // Returns the keys of the required layers whose tiles are not exactly the owned ones.
  [[nodiscard]] std::vector<LayerKey> list_foreign_keys();

  // Erases the layers of `feed` that end at or before `valid_offset`.
  void erase_layers_before(FeedId feed, std::uint64_t valid_offset);

  // Call it periodically. Superseded layers below the first cascade level and the spill files of
  // old windows together keep at most config.max_redundant_bytes. Old windows also go while less
  // than a quarter of the budget is free.
  void trim_cache();
  // Evicts about `byte_count` bytes, or everything evictable.
  void evict_bytes(std::size_t byte_count);

  // Returns the layer that takes the most memory among those that satisfy `is_candidate`, if any.
  [[nodiscard]] std::optional<KeyedLayer> find_largest_layer(
      const std::function<bool(const LayerPtr&)>& is_candidate) const;

  [[nodiscard]] std::size_t get_layer_count() const { return layer_count_; }
  [[nodiscard]] std::size_t get_memory_bytes() const { return memory_bytes_; }
  [[nodiscard]] std::size_t get_limit_bytes() const { return config_.limit_bytes; }

 private:
  struct Partition {
    TileSet tiles;
    Hierarchy hierarchy;
  };
  struct Feed {
    std::list<Partition> partitions;  // Erasing one also requires eviction_mutex_.
    std::uint64_t valid_end = 0;      // The largest end of any layer so far.
  };
  struct EvictionCandidate;

  // These require mutex_. A removed layer is returned, to be freed after mutex_ is released.
  [[nodiscard]] Hierarchy* find_hierarchy(const LayerKey& key);
  [[nodiscard]] LayerPtr remove_layer(Hierarchy& hierarchy, OffsetRange range);
  [[nodiscard]] bool is_required(const Feed& feed, const Partition& partition,
                                 OffsetRange range) const;
  // Whether the MovePreparer would copy this layer again after an eviction.
  [[nodiscard]] bool is_planned(const Feed& feed, const Partition& partition,
                                OffsetRange range) const;
  void append_candidates(Feed& feed, std::vector<EvictionCandidate>& candidates) const;

  // These require eviction_mutex_, and hold mutex_ only briefly.
  [[nodiscard]] std::vector<EvictionCandidate> list_candidates_by_value();
  // Returns the bytes that it released.
  std::size_t evict_layer(const EvictionCandidate& candidate);

  [[nodiscard]] std::size_t get_excess_bytes() const;

  MemoryBudget& budget_;
  const LayerStoreConfig config_;

  std::mutex eviction_mutex_;  // Taken before mutex_.
  mutable std::mutex mutex_;
  TileSet owned_tiles_;
  TileSet planned_tiles_;
  std::map<FeedId, Feed> feeds_;
  std::atomic<std::size_t> layer_count_ = 0;
  std::atomic<std::size_t> memory_bytes_ = 0;
  std::atomic<std::size_t> insertions_since_trim_ = 0;
};

}  // namespace trafmat
