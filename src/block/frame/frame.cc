#include "block/frame/frame.h"

#include "block/codec/block_reader.h"
#include "block/volume/volume_section.h"

namespace trafmat {

namespace {

Status expect_blocks(const FrameView& frame) {
  if (frame.is_split) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the frame at first_sequence={} is split, and its blocks are in its parts",
                      frame.sequences.begin);
  }
  return {};
}

}  // namespace

Status validate_frame(const FrameView& frame) {
  TRAFMAT_TRY(expect_blocks(frame));
  for (const BlockView& block : frame.blocks) {
    TRAFMAT_TRY(validate_block(block));
  }
  return validate_volume_section(frame.volume, frame.valid, get_all_tiles());
}

Result<std::vector<LayerPtr>> decode_frame(const FrameView& frame, OffsetRange range,
                                           const TileSet& tiles, DecodedLayers form) {
  TRAFMAT_TRY(expect_blocks(frame));
  TRAFMAT_ASSIGN(std::vector<LayerPtr> layers,
                 decode_blocks(frame.blocks, /*ranks=*/nullptr, range, tiles,
                               frame.volume.empty() ? form : DecodedLayers::kPerWindow));
  TRAFMAT_TRY(attach_volume_section(frame.volume, frame.valid, range, tiles, layers));
  return layers;
}

}  // namespace trafmat
