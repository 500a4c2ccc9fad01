#pragma once

#include <vector>

#include "block/block_links.h"
#include "block/byte_stream.h"
#include "common/cut.h"

namespace trafmat {

// The packets of a frame in one window of kBlockLevel.
struct BlockPart {
  OffsetRange valid;
  BlockLinks links;
};

enum class BlockLayout : std::uint8_t {
  kSingleParts,
  // Two parts share a block, and so their keys, if they have enough links in common. That stores
  // 10% fewer bytes of backbone traffic, but doubles the time to decode a part
  // (journal/block-format.md).
  kPairedParts,
};

// Encodes the consecutive parts of a frame as blocks, one section each.
class BlockWriter {
 public:
  // Appends to `writer`.
  BlockWriter(BlockLayout layout, ByteWriter& writer) : layout_(layout), writer_(writer) {}

  // May hold `part` until the next call.
  void add_part(BlockPart part);

  // Encodes the part that is held, if any.
  void encode_held_part();

 private:
  BlockLayout layout_;
  ByteWriter& writer_;
  std::vector<BlockPart> parts_;
};

}  // namespace trafmat
