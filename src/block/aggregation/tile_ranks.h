#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "common/tile_set.h"

namespace trafmat {

// Numbers the tiles of a part in increasing order. A link's tile can replace the low kTileBits bits
// of its destination (see get_tile()), and the tile's rank has fewer bits.
class TileRanks {
 public:
  // Takes O(tiles.count()) time. `tiles` must not be empty.
  explicit TileRanks(const TileSet& tiles);

  [[nodiscard]] int get_rank_bits() const { return rank_bits_; }

  // Whether the tiles are consecutive, as an owner's usually are, so that ranks are offsets.
  [[nodiscard]] bool is_consecutive() const { return is_consecutive_; }

  // Indexed by rank, with 2^get_rank_bits() elements. The excess ranks repeat the last tile.
  [[nodiscard]] std::span<const std::uint32_t> get_tiles() const { return tiles_; }

  // Returns the rank of each of kTileCount tiles, or 0 if it is not in the set.
  [[nodiscard]] std::vector<std::uint16_t> list_ranks() const;

 private:
  std::vector<std::uint32_t> tiles_;
  int rank_bits_ = 0;
  bool is_consecutive_ = false;
};

}  // namespace trafmat
