#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <list>
#include <map>
#include <mutex>
#include <optional>
#include <vector>

#include "common/memory_budget.h"
#include "common/offset_history.h"
#include "layers/cascade/layer_key.h"
#include "matrix/hierarchy.h"

namespace trafmat {

// An estimate, also for an encoded layer.
inline constexpr std::size_t kPackedBytesPerLink = 5;

// Returns a pointer to `layer` that charges its memory to `budget` while any copy exists.
[[nodiscard]] LayerPtr charge_layer(MemoryBudget& budget, LayerPtr layer,
                                    MemoryPool pool = MemoryPool::kWork);

struct LayerStoreConfig {
  std::vector<int> cascade_levels;
  std::size_t limit_bytes = 0;
  std::size_t max_redundant_bytes = SIZE_MAX;
  // The layers that served a newest window this long ago, or since, are evicted last.
  Duration live_horizon{};
  MemoryPool pool = MemoryPool::kLayers;
};

// Disjoint parts that sum to the matrix of a LayerKey.
struct LayerCover {
  std::vector<LayerPtr> layers;
  std::vector<KeyedLayer> supersets;  // Each layer must be restricted to its key's tiles.
  std::vector<LayerKey> gaps;         // Not held. Their ranges are disjoint.
};

// The part of `key` that the stored `layer` has, which may have further tiles.
struct LayerPiece {
  LayerKey key;
  LayerPtr layer;
  // An estimate for key.tiles, in which each kBytesPerLink of the encoded volume count as a link.
  std::uint64_t link_count = 0;
  std::uint64_t generation = 0;  // Of its feed.
};

// As LayerCover, for a caller that needs the key of each layer.
struct LayerPieces {
  std::vector<LayerPiece> pieces;
  std::vector<LayerKey> gaps;
};

// The layers on one node: a Hierarchy for each feed and tile set. Thread-safe; performs no I/O.
//
// A layer is *required* if it has owned tiles, is not superseded, and lies in its feed's open or
// newest sealed window of kMaxLevel. Any other layer stays until its memory is needed. Those that
// are not referenced elsewhere are then evicted by value, which rises with a layer's range and the
// cost of rebuilding it, and falls with its bytes and the time since its last use.
//
// A *standby layer* would be required if the standby tiles were owned. It outlasts the cache while
// has_standby_room() holds, and otherwise goes first.
class LayerStore {
 public:
  // Registers a reclaimer with `budget`.
  LayerStore(MemoryBudget& budget, LayerStoreConfig config);

  // Layers that were required count as just used.
  void set_owned_tiles(const TileSet& tiles);
  // They include the tiles that are planned to move to this node.
  void set_standby_tiles(const TileSet& tiles);
  // Layers of exactly these tiles are merged too, as a cache.
  void set_cell_tiles(const TileSet& tiles);
  [[nodiscard]] TileSet get_owned_tiles() const;
  [[nodiscard]] TileSet get_standby_tiles() const;
  // Whether the required and the standby layers take less than half of the limit.
  [[nodiscard]] bool has_standby_room() const { return kept_bytes_ < limit_bytes_ / 2; }

  // Erases the layers of `feed` and returns true if `generation` exceeds the feed's, initially 0.
  bool advance_generation(FeedId feed, std::uint64_t generation);
  [[nodiscard]] std::uint64_t get_generation(FeedId feed);
  // Whether neither a rollback nor a new generation of key.feed has followed key.stamp.
  [[nodiscard]] bool is_current(const LayerKey& key);
  // Whether `key` has only owned tiles and lies in a window whose layers are required.
  [[nodiscard]] bool is_required(const LayerKey& key);

  // Adds or replaces the layer of `key` if is_current(key). Returns it as charged to the budget.
  LayerPtr insert_layer(const LayerKey& key, LayerPtr layer);
  void erase_layer(const LayerKey& key);
  // Does nothing unless a merged layer of the same tiles contains key.range.
  void erase_superseded_layer(const LayerKey& key);

  [[nodiscard]] LayerCover find_cover(const LayerKey& key);
  [[nodiscard]] LayerPieces find_pieces(const LayerKey& key);
  // Returns the gaps in the covers of `keys`.
  [[nodiscard]] std::vector<LayerKey> find_gaps(const std::vector<LayerKey>& keys);
  // Returns the layer of exactly `key`, or null.
  [[nodiscard]] LayerPtr find_layer(const LayerKey& key);
  // Returns a layer of exactly key.range whose tiles include key.tiles, with its own key.
  [[nodiscard]] std::optional<KeyedLayer> find_superset(const LayerKey& key);

  // As Hierarchy::plan_merge. Only layers whose tiles are all owned or standby tiles are merged.
  [[nodiscard]] std::optional<Hierarchy::Merge> plan_merge(const LayerKey& key);

  // Returns the keys of the required layers whose tiles are not exactly the owned ones.
  [[nodiscard]] std::vector<LayerKey> list_foreign_keys();

  // Erases the layers of `feed` that end at or before `valid_offset`.
  void erase_layers_before(FeedId feed, std::uint64_t valid_offset);

  // Call it periodically. Superseded layers below the first cascade level and the spill files of
  // old windows together keep at most config.max_redundant_bytes. Old windows also go while less
  // than a quarter of the budget is free.
  void trim_cache();
  // Evicts about `byte_count` bytes, or everything evictable. It visits a bounded number of layers
  // on average, so a large store may miss those that have just become evictable.
  void evict_bytes(std::size_t byte_count);

  // Returns the layer that takes the most memory among those that satisfy `is_candidate`, if any.
  [[nodiscard]] std::optional<KeyedLayer> find_largest_layer(
      const std::function<bool(const LayerPtr&)>& is_candidate) const;

  [[nodiscard]] std::size_t get_layer_count() const { return layer_count_; }
  [[nodiscard]] std::size_t get_memory_bytes() const { return memory_bytes_; }
  [[nodiscard]] std::size_t get_limit_bytes() const { return limit_bytes_; }
  // By the searches for layers to evict.
  [[nodiscard]] std::uint64_t get_visited_layer_count() const { return visited_layer_count_; }
  void set_limit_bytes(std::size_t byte_count) { limit_bytes_ = byte_count; }

 private:
  struct Partition {
    TileSet tiles;
    Hierarchy hierarchy;
  };
  struct Feed {
    std::list<Partition> partitions;  // Erasing one also requires eviction_mutex_.
    std::uint64_t valid_end = 0;      // The largest end of any layer so far.
    std::uint64_t generation = 0;
    std::uint64_t min_stamp_sequence = 0;  // Of the keys of this generation.
    std::optional<OffsetHistory> valid_ends;
  };
  // In the order of eviction.
  enum class Tier : std::uint8_t {
    kExcessStandby,  // A standby layer without has_standby_room().
    kCache,
    kStandby,
    kNewest,  // Served the newest window of some level within config.live_horizon.
  };
  struct SizeKey {
    std::size_t memory_bytes = 0;
    const Hierarchy* hierarchy = nullptr;
    OffsetRange range;

    auto operator<=>(const SizeKey&) const = default;
  };
  // The feeds whose ids are equal modulo the number of stripes. No feed is ever erased.
  struct Stripe {
    mutable std::mutex mutex;
    std::map<FeedId, Feed> feeds;
    std::map<SizeKey, std::pair<FeedId, const Partition*>> layers_by_size;
  };
  struct EvictionCandidate {
    FeedId feed_id = 0;
    const Feed* feed = nullptr;
    Partition* partition = nullptr;
    OffsetRange range;
    TimePoint use_time;
    std::size_t byte_count = 0;  // In memory or in a spill file.
    double value = 0;
    Tier tier = Tier::kCache;
    bool is_old = false;        // Precedes each newest window of config.live_horizon.
    bool is_redundant = false;  // Superseded and smaller than any merge, or old and spilled.
  };

  [[nodiscard]] Stripe& get_stripe(FeedId feed) { return stripes_[feed % stripes_.size()]; }
  // Takes tiles_mutex_ and the mutex of every stripe.
  [[nodiscard]] std::vector<std::unique_lock<std::mutex>> lock_tiles();

  // These require the mutex of the feed's stripe. A removed layer is returned, to be freed after
  // that is released.
  [[nodiscard]] Feed& get_feed(FeedId feed) { return get_stripe(feed).feeds[feed]; }
  [[nodiscard]] static bool is_current(const Feed& feed, const LayerStamp& stamp);
  void remove_layers_before(FeedId feed, std::uint64_t valid_offset,
                            std::vector<LayerPtr>& removed);
  [[nodiscard]] Partition* find_partition(const LayerKey& key);
  [[nodiscard]] Hierarchy* find_hierarchy(const LayerKey& key);
  [[nodiscard]] LayerPtr remove_layer(FeedId feed, Hierarchy& hierarchy, OffsetRange range);
  [[nodiscard]] bool is_required(const Feed& feed, const Partition& partition,
                                 OffsetRange range) const;
  // Calls `add_layer(part, layer, stored_tiles)` for disjoint parts of `key`, and returns the gaps.
  template <typename Function>
  [[nodiscard]] std::vector<LayerKey> visit_cover(const LayerKey& key, Function add_layer);
  // Returns the bytes of the required and the standby layers.
  std::size_t append_candidates(FeedId id, Feed& feed,
                                std::vector<EvictionCandidate>& candidates) const;

  // These require eviction_mutex_, and hold a stripe's mutex only briefly.
  // Visits every layer, and replaces candidates_.
  void update_candidates();
  // Evicts candidates_ up to `max_tier`, until `byte_count` has been reduced to 0.
  void evict_candidates(Tier max_tier, std::size_t& byte_count);
  // Returns the bytes that it released, which are 0 if the layer has been used since it was listed.
  std::size_t evict_layer(const EvictionCandidate& candidate);

  [[nodiscard]] std::size_t get_excess_bytes() const;

  MemoryBudget& budget_;
  const LayerStoreConfig config_;
  std::atomic<std::size_t> limit_bytes_ = config_.limit_bytes;

  // The mutexes are taken in this order.
  std::mutex eviction_mutex_;
  std::vector<EvictionCandidate> candidates_;  // The last one goes first.
  // Reading these tiles requires tiles_mutex_ or the mutex of any stripe, and writing lock_tiles().
  mutable std::mutex tiles_mutex_;
  TileSet owned_tiles_;
  TileSet standby_tiles_;
  TileSet cell_tiles_;
  std::array<Stripe, 32> stripes_;
  std::atomic<std::size_t> layer_count_ = 0;
  std::atomic<std::size_t> memory_bytes_ = 0;
  std::atomic<std::size_t> insertions_since_trim_ = 0;
  std::atomic<std::size_t> bytes_since_trim_ = 0;
  std::atomic<std::size_t> visit_credit_ = 0;  // The layers that update_candidates() may visit.
  std::atomic<std::uint64_t> visited_layer_count_ = 0;
  // As append_candidates() last found, plus the standby layers that were added since.
  std::atomic<std::size_t> kept_bytes_ = 0;
};

}  // namespace trafmat
