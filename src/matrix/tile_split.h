#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "common/tile_set.h"
#include "matrix/layer.h"

namespace trafmat {

inline constexpr std::uint32_t kTileSourceFactor = 0x85EBCA6B;
inline constexpr int kTileRotation = 15;
inline constexpr std::uint32_t kTileOffsetFactor = 0x9E3779B1;
inline constexpr std::uint32_t kTileStride = 2531;  // kTileCount divided by the golden ratio.

// Returns the tile of a link. Every bit of both addresses affects it, so any row or column spreads
// over all tiles. For one source, the kTileCount destinations with a common prefix have distinct
// tiles. Part of the wire protocol and of the format of parts.
[[nodiscard]] constexpr std::size_t get_tile(LinkKey key) {
  const std::uint32_t mixed = std::rotr(get_source(key) * kTileSourceFactor, kTileRotation);
  const std::uint32_t offset =
      (mixed + (get_destination(key) >> kTileBits)) * kTileOffsetFactor >> (32 - kTileBits);
  return (get_destination(key) * kTileStride + offset) % kTileCount;
}

// Writes get_tile() of each key. Accesses up to kLinkPadding more elements of both arrays.
void compute_tiles(std::span<const LinkKey> keys, std::uint32_t* tiles);

// Calls visit(offset, tiles) for consecutive batches of `keys`, which must be followed by
// kLinkPadding accessible entries. tiles[i] is the tile of keys[offset + i].
inline constexpr std::size_t kTileBatchSize = 1024;
template <typename Visitor>
[[gnu::always_inline]] inline void visit_tiles(std::span<const LinkKey> keys, Visitor visit) {
  alignas(64) std::array<std::uint32_t, kTileBatchSize + kLinkPadding> tiles;
  for (std::size_t offset = 0; offset < keys.size(); offset += kTileBatchSize) {
    const std::size_t size = std::min(kTileBatchSize, keys.size() - offset);
    compute_tiles(keys.subspan(offset, size), tiles.data());
    visit(offset, std::span<const std::uint32_t>(tiles.data(), size));
  }
}

// In increasing order.
[[nodiscard]] std::vector<std::uint32_t> list_tiles(const TileSet& tiles);

// Divides layers among disjoint tile sets.
class TileSplitter {
 public:
  // Aborts if two of `parts` intersect.
  explicit TileSplitter(std::span<const TileSet> parts);

  [[nodiscard]] std::size_t get_part_count() const { return parts_.size(); }
  [[nodiscard]] const TileSet& get_tiles(std::size_t part) const { return parts_[part]; }
  // Returns get_part_count() if the tile is in no part.
  [[nodiscard]] std::size_t find_part(std::size_t tile) const { return part_by_tile_[tile]; }

  // Returns the restriction of `layer` to each part. Takes O(links + parts) time. Thread-safe.
  [[nodiscard]] std::vector<LayerPtr> split_layer(const Layer& layer) const;

 private:
  std::vector<TileSet> parts_;
  std::vector<std::size_t> tile_counts_;                // One per part.
  std::array<std::uint16_t, kTileCount> part_by_tile_;  // The part count for a tile in no part.
};

// Selects the links of one tile set.
class TileFilter {
 public:
  explicit TileFilter(const TileSet& tiles);

  // Returns a builder sized for the selected part of `link_count` links.
  [[nodiscard]] LayerBuilder make_builder(std::size_t link_count) const;

  // `keys` must be followed by kLinkPadding accessible entries.
  [[nodiscard]] bool selects_all_links(std::span<const LinkKey> keys) const;

  // `links` must be followed by kLinkPadding accessible entries. Thread-safe.
  void append_selected_links(LinkSpan links, LayerBuilder& builder) const;

 private:
  std::size_t tile_count_;
  std::array<std::uint8_t, kTileCount> is_selected_;
};

// Returns the restriction of `layer` to `tiles`. Takes O(links) time.
[[nodiscard]] LayerPtr filter_layer(const LayerPtr& layer, const TileSet& tiles);

}  // namespace trafmat
