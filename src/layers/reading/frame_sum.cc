#include "layers/reading/frame_sum.h"

#include <vector>

#include "block/frame/frame.h"
#include "matrix/layer_sum.h"

namespace trafmat {

Result<LayerPtr> sum_frames(std::span<const SharedBytes> frames, OffsetRange range,
                            const TileSet& tiles) {
  std::vector<LayerPtr> layers;
  OffsetRange missing = range;
  for (const SharedBytes& bytes : frames) {
    TRAFMAT_ASSIGN(const FrameView frame, FrameView::parse(bytes.span()));
    const OffsetRange overlap = intersect_ranges(range, frame.valid);
    if (overlap.begin != missing.begin) {
      break;
    }
    TRAFMAT_ASSIGN(const std::vector<LayerPtr> blocks,
                   decode_frame(frame, overlap, tiles, DecodedLayers::kAnyTerms));
    layers.insert(layers.end(), blocks.begin(), blocks.end());
    missing.begin = overlap.end;
  }
  if (!missing.empty()) {
    return make_error(ErrorCode::kCorrupt, "no frame continues at valid_offset={}", missing.begin);
  }
  return sum_layers(layers);
}

}  // namespace trafmat
