#pragma once

#include <span>
#include <vector>

#include "block/aggregation/tile_ranks.h"
#include "block/frame/frame_part.h"
#include "matrix/tile_split.h"

namespace trafmat {

Status validate_block(const BlockView& block);

// Checks a block of a part, whose tiles both `ranks` and `tiles` describe, and appends its contents
// to `decoded`.
Status validate_and_decode_block(const BlockView& block, const TileRanks& ranks,
                                 const TileFilter& tiles, DecodedPart& decoded);

// Implements decode_frame and decode_part. `ranks` is null for a frame.
Result<std::vector<LayerPtr>> decode_blocks(std::span<const BlockView> blocks,
                                            const TileRanks* ranks, OffsetRange range,
                                            const TileSet& tiles, DecodedLayers form);

}  // namespace trafmat
