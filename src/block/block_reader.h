#pragma once

#include <span>
#include <vector>

#include "block/frame_part.h"
#include "matrix/tile_split.h"

namespace trafmat {

Status validate_block(const BlockView& block);

// Checks a block of the part that holds `tiles`, and appends its contents to `decoded`.
Status validate_and_decode_block(const BlockView& block, const TileFilter& tiles,
                                 DecodedPart& decoded);

// Implements decode_frame and decode_part.
Result<std::vector<LayerPtr>> decode_blocks(std::span<const BlockView> blocks, OffsetRange range,
                                            const TileSet& tiles);

}  // namespace trafmat
