#include "block/frame.h"

#include "block/block_reader.h"

namespace trafmat {

Status validate_frame(const FrameView& frame) {
  for (const BlockView& block : frame.blocks) {
    TRAFMAT_TRY(validate_block(block));
  }
  return {};
}

Result<std::vector<LayerPtr>> decode_frame(const FrameView& frame, OffsetRange range,
                                           const TileSet& tiles) {
  const auto is_slice_boundary = [&](std::uint64_t offset) {
    return offset == align_to_window(offset, kMinLevel) || offset == frame.valid.begin ||
           offset == frame.valid.end;
  };
  std::vector<LayerPtr> layers;
  for (const BlockView& block : frame.blocks) {
    const OffsetRange overlap = intersect_ranges(range, block.valid);
    if (overlap.empty()) {
      continue;
    }
    if (!is_slice_boundary(overlap.begin) || !is_slice_boundary(overlap.end)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "range=[{}, {}) may divide the frame at [{}, {}) only at multiples of 2^{}",
                        range.begin, range.end, frame.valid.begin, frame.valid.end, kMinLevel);
    }
    TRAFMAT_TRY(decode_block(block, overlap, tiles, layers));
  }
  return layers;
}

}  // namespace trafmat
