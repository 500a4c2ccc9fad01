#pragma once

#include <string>
#include <string_view>

#include "common/result.h"
#include "common/tile_set.h"

namespace trafmat {

// A stored format: the lengths of the alternating runs of absent and present tiles, as LEB128
// integers, without the final run of absent tiles. Takes O(runs + kTileCount / 64) time.
[[nodiscard]] std::string encode_tile_runs(const TileSet& tiles);
Result<TileSet> decode_tile_runs(std::string_view bytes);

}  // namespace trafmat
