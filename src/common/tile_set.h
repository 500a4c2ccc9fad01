#pragma once

#include <bitset>
#include <cstddef>

namespace trafmat {

// Links are hashed to kTileCount tiles, the unit of placement.
inline constexpr int kTileBits = 12;
inline constexpr std::size_t kTileCount = std::size_t{1} << kTileBits;

using TileSet = std::bitset<kTileCount>;

[[nodiscard]] inline TileSet get_all_tiles() { return TileSet().set(); }

}  // namespace trafmat
