#pragma once

#include "block/block_links.h"
#include "block/byte_stream.h"
#include "block/frame.h"
#include "common/cut.h"
#include "common/result.h"
#include "matrix/layer.h"

// A block is a link stream. If it has several slices, a slice section follows each group.
namespace trafmat {

// Appends the block whose packets are at the offsets `valid`.
void encode_block(const BlockLinks& links, OffsetRange valid, ByteWriter& writer);

Status validate_block(const BlockView& block);

// Returns the matrix of `tiles` in `range`, which must be the union of one or more slices of the
// block.
Result<LayerPtr> decode_block(const BlockView& block, OffsetRange range, const TileSet& tiles);

}  // namespace trafmat
