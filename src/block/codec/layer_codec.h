#pragma once

#include "common/bytes.h"
#include "common/result.h"
#include "matrix/layer.h"

// The compressed form of a layer, for messages and spill files. It has a version and no checksum.
// Version 1 is a u8 version and a block (block_reader.h) without fragment_count. Each group ends
// with the counts column of one fragment, outside any section. Version 2 has a section with a
// volume table before the block. Both functions take O(links) time.
namespace trafmat {

[[nodiscard]] SharedBytes encode_layer(const Layer& layer);

// Accepts arbitrary bytes. Returns kInvalidArgument unless they are exactly one encoded layer with
// strictly increasing links, positive counts and fewer than 2^32 packets.
Result<LayerPtr> decode_layer(ByteSpan bytes);

}  // namespace trafmat
