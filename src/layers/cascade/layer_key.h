#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <functional>
#include <vector>

#include "common/bytes.h"
#include "common/cut.h"
#include "common/rollback_count.h"
#include "common/tile_set.h"
#include "layers/tile_config.h"
#include "matrix/packed_links.h"

namespace trafmat {

// Also tells whether a layer's inputs can be from an earlier generation of its feed.
class LayerStamp : public CacheStamp {
 public:
  // Returns a sequence number that exceeds those of all existing stamps, and of no later one.
  static std::uint64_t advance_sequence() { return ++current_sequence; }

  [[nodiscard]] std::uint64_t get_sequence() const { return sequence_; }

 private:
  static inline std::atomic<std::uint64_t> current_sequence = 0;

  std::uint64_t sequence_ = current_sequence;
};

// Identifies the matrix of a range of one feed, restricted to `tiles`.
struct LayerKey {
  FeedId feed = 0;
  OffsetRange range;
  TileSet tiles;
  // Create the key before reading the inputs of its layer, or copy an earlier stamp.
  LayerStamp stamp;

  bool operator==(const LayerKey& other) const {
    return feed == other.feed && range == other.range && tiles == other.tiles;
  }
};

// Hashes a LayerKey or a FeedRange. Few keys of one range are in use at once, so it omits the
// tiles.
struct RangeHash {
  std::size_t operator()(const auto& key) const {
    return (((key.range.begin * 31) + key.range.end) * kMaxFeedCount) + key.feed;
  }
};

using KeyPredicate = std::function<bool(const LayerKey&)>;

struct KeyedLayer {
  LayerKey key;
  LayerPtr layer;
};

// Appends `key` to `keys` of the same feed, extending the last one if `key` continues it.
inline void append_key(std::vector<LayerKey>& keys, const LayerKey& key) {
  if (!keys.empty() && keys.back().range.end == key.range.begin && keys.back().tiles == key.tiles) {
    keys.back().range.end = key.range.end;
  } else {
    keys.push_back(key);
  }
}

[[nodiscard]] inline bool is_subset(const TileSet& tiles, const TileSet& superset) {
  return (tiles & ~superset).none();
}

[[nodiscard]] inline std::uint64_t estimate_packet_count(const LayerKey& key) {
  return key.range.size() * key.tiles.count() / kTileCount;
}

// Small scans serve nearly every query, so they are neither queued nor cached with large ones.
[[nodiscard]] constexpr bool is_small_scan(OffsetRange range) {
  return range.size() <= get_window_size(kSplitLevel);
}

// Returns the windows of kSplitLevel that lie inside `range`.
[[nodiscard]] constexpr OffsetRange get_whole_windows(OffsetRange range) {
  const std::uint64_t begin = round_up(range.begin, get_window_size(kSplitLevel));
  const std::uint64_t end = align_to_window(range.end, kSplitLevel);
  return begin <= end ? OffsetRange{begin, end} : OffsetRange{range.end, range.end};
}

inline Status check_whole_windows(const FeedRange& entry) {
  if (entry.feed >= kMaxFeedCount || entry.range.begin >= entry.range.end ||
      get_whole_windows(entry.range) != entry.range) {
    return make_error(ErrorCode::kInvalidArgument,
                      "range [{}, {}) of feed={} does not consist of windows of level {}",
                      entry.range.begin, entry.range.end, entry.feed, kSplitLevel);
  }
  return {};
}

// Returns where the newest sealed window of `level` begins in a feed of `valid_end` packets, or 0.
[[nodiscard]] constexpr std::uint64_t get_newest_window_begin(std::uint64_t valid_end, int level) {
  const std::uint64_t sealed_end = align_to_window(valid_end, level);
  return sealed_end - std::min(sealed_end, get_window_size(level));
}

// Whether `layer` has nearly one link per packet, as in a scan.
[[nodiscard]] inline bool has_high_cardinality(const LayerKey& key, const Layer& layer) {
  const double expected_packet_count =
      static_cast<double>(key.range.size() * key.tiles.count()) / kTileCount;
  return static_cast<double>(layer.get_link_count()) >
         kMinFlatLinksPerPacket * expected_packet_count;
}

}  // namespace trafmat
