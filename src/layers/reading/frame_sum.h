#pragma once

#include <span>

#include "common/bytes.h"
#include "common/cut.h"
#include "common/result.h"
#include "common/tile_set.h"
#include "matrix/layer.h"

namespace trafmat {

// A sum holds two decoded copies of its frames: about this many times their size.
inline constexpr std::size_t kFrameSumMemoryFactor = 6;

// Returns the matrix of `tiles` in `range`. Returns kCorrupt unless the encoded `frames` are
// consecutive and cover it.
Result<LayerPtr> sum_frames(std::span<const SharedBytes> frames, OffsetRange range,
                            const TileSet& tiles = get_all_tiles());

}  // namespace trafmat
