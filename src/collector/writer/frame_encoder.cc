#include "collector/writer/frame_encoder.h"

#include <utility>

namespace trafmat {

Attachments encode_frame(std::unique_ptr<FrameAssembler> assembler, const PartLayoutPtr& layout) {
  return std::move(*assembler)
      .finish_frame(BlockLayout::kPairedFragments, layout ? layout->get_splitter() : nullptr,
                    layout ? layout->min_split_bytes : 0);
}

}  // namespace trafmat
