#pragma once

#include <cstddef>
#include <vector>

#include "block/block_writer.h"
#include "block/frame.h"
#include "matrix/tile_split.h"

namespace trafmat {

struct FrameEncoding {
  BlockLayout layout = BlockLayout::kSingleFragments;
  // Null for an unsplit frame. Its tile sets must be non-empty and partition all tiles.
  const TileSplitter* splitter = nullptr;
  // A frame that would have fewer bytes, as estimated from its link count, is not split.
  std::size_t min_split_bytes = 0;
};

// Encodes the consecutive fragments of one frame. Not thread-safe.
class FrameEncoder {
 public:
  explicit FrameEncoder(FrameEncoding encoding) : encoding_(encoding) {}

  void add_fragment(BlockFragment fragment);

  // Returns the unsplit frame, or its tables followed by one part per tile set. The fragments must
  // cover tables.valid.
  [[nodiscard]] std::vector<SharedBytes> finish_frame(FrameView tables) &&;

 private:
  void encode_held_fragments();

  FrameEncoding encoding_;
  // Fragments are held until their links show that the frame is split, or until it ends.
  std::vector<BlockFragment> held_fragments_;
  std::size_t link_count_ = 0;
  bool is_split_ = false;
  std::vector<BlockWriter> writers_;  // One per part, or one for the unsplit frame.
};

}  // namespace trafmat
