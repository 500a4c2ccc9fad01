#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "common/tile_set.h"
#include "matrix/layer.h"

namespace trafmat {

// Returns the tile of a link, by multiplicative hashing. Every bit of both addresses affects it,
// so any row or column spreads over all tiles. Part of the wire protocol.
[[nodiscard]] constexpr std::size_t get_tile(LinkKey key) {
  return (key * 0x9E3779B97F4A7C15) >> (64 - kTileBits);
}

// Divides layers among disjoint tile sets.
class TileSplitter {
 public:
  // Aborts if two of `parts` intersect.
  explicit TileSplitter(std::span<const TileSet> parts);

  [[nodiscard]] std::size_t get_part_count() const { return parts_.size(); }
  [[nodiscard]] const TileSet& get_tiles(std::size_t part) const { return parts_[part]; }
  // Returns get_part_count() if the link is in no part.
  [[nodiscard]] std::size_t find_part(LinkKey key) const { return part_by_tile_[get_tile(key)]; }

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
