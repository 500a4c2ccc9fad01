#pragma once

#include <optional>
#include <utility>
#include <vector>

#include "block/codec/byte_stream.h"
#include "block/codec/group_codec.h"
#include "block/extraction/block_links.h"
#include "common/cut.h"

namespace trafmat {

// The packets of a frame in one window of kBlockLevel.
struct BlockFragment {
  OffsetRange valid;
  BlockLinks links;
};

enum class BlockLayout : std::uint8_t {
  kSingleFragments,
  // Two fragments share a block, and so their keys, if they have enough links in common. That
  // stores 10% fewer bytes of backbone traffic, but doubles the time to decode a fragment
  // (journal/block-format.md).
  kPairedFragments,
};

// Encodes the consecutive fragments of a frame as blocks, one section each.
class BlockWriter {
 public:
  // Writes the blocks of an unsplit frame.
  BlockWriter() = default;
  // Writes those of the part that has `tiles`.
  explicit BlockWriter(const TileSet& tiles) : tiles_(std::in_place, tiles) {}

  // May hold `fragment` until the next call, if `layout` is kPairedFragments.
  void add_fragment(BlockFragment fragment, BlockLayout layout);

  // Returns the sections. They are valid while this object exists.
  [[nodiscard]] ByteSpan finish_blocks();

 private:
  void encode_held_fragment();

  std::optional<RankTable> tiles_;
  ByteWriter writer_;
  std::vector<BlockFragment> fragments_;
};

}  // namespace trafmat
