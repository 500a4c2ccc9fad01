#pragma once

#include "common/bytes.h"
#include "common/result.h"
#include "matrix/layer.h"

// The compressed form of a layer, for messages and spill files. It has a version and no checksum.
// docs/design/frame-format.md gives the byte layout. Both functions take O(links) time.
namespace trafmat {

[[nodiscard]] SharedBytes encode_layer(const Layer& layer);

// Accepts arbitrary bytes. Returns kInvalidArgument unless they are exactly one encoded layer with
// strictly increasing links, positive counts and fewer than 2^32 packets.
Result<LayerPtr> decode_layer(ByteSpan bytes);

}  // namespace trafmat
