#pragma once

#include <optional>
#include <utility>

#include "block/codec/byte_stream.h"
#include "block/codec/group_codec.h"
#include "block/extraction/block_links.h"
#include "common/cut.h"

namespace trafmat {

// Encodes the consecutive blocks of a frame, one section each.
class BlockWriter {
 public:
  // Writes the blocks of an unsplit frame.
  BlockWriter() = default;
  // Writes those of the part that has `tiles`.
  explicit BlockWriter(const TileSet& tiles) : tiles_(std::in_place, tiles) {}

  // `valid` covers one or two fragments. Two share a block only if they have enough links in
  // common.
  void add_links(OffsetRange valid, const BlockLinks& links);

  // Returns the sections. They are valid while this object exists.
  [[nodiscard]] ByteSpan get_blocks() const { return writer_.get_bytes(); }

 private:
  void encode_block(OffsetRange valid, const BlockLinks& links);

  std::optional<RankTable> tiles_;
  ByteWriter writer_;
};

}  // namespace trafmat
