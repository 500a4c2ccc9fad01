#pragma once

#include <vector>

#include "block/frame.h"

namespace trafmat {

Status validate_block(const BlockView& block);

// Appends to `layers` the matrix of `tiles` in `range`, as one layer per part. `range` must be the
// union of one or more slices of the block.
Status decode_block(const BlockView& block, OffsetRange range, const TileSet& tiles,
                    std::vector<LayerPtr>& layers);

}  // namespace trafmat
