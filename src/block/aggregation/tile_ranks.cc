#include "block/aggregation/tile_ranks.h"

#include <bit>

#include "common/check.h"
#include "matrix/tile_split.h"

namespace trafmat {

TileRanks::TileRanks(const TileSet& tiles) : tiles_(list_tiles(tiles)) {
  TRAFMAT_CHECK(!tiles_.empty());
  rank_bits_ = std::bit_width(tiles_.size() - 1);
  is_consecutive_ = tiles_.back() - tiles_.front() + 1 == tiles_.size();
  tiles_.resize(std::size_t{1} << rank_bits_, tiles_.back());
}

std::vector<std::uint16_t> TileRanks::list_ranks() const {
  std::vector<std::uint16_t> ranks(kTileCount);
  for (std::size_t rank = tiles_.size(); rank-- > 0;) {
    ranks[tiles_[rank]] = rank;
  }
  return ranks;
}

}  // namespace trafmat
