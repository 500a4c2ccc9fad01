#pragma once

#include <vector>

#include "block/block_links.h"
#include "matrix/tile_split.h"

namespace trafmat {

// Returns the `links` of each part of `splitter`, whose tile sets must cover all tiles.
[[nodiscard]] std::vector<BlockLinks> split_links(const BlockLinks& links,
                                                  const TileSplitter& splitter);

}  // namespace trafmat
