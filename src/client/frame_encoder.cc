#include "client/frame_encoder.h"

#include <utility>

namespace trafmat {

Attachments encode_frame(std::unique_ptr<FrameAssembler> assembler, const PartLayoutPtr& layout,
                         bool is_backlogged) {
  return std::move(*assembler)
      .finish_frame(is_backlogged ? BlockLayout::kPairedFragments : BlockLayout::kSingleFragments,
                    layout ? layout->get_splitter() : nullptr,
                    layout ? layout->min_split_bytes : 0);
}

}  // namespace trafmat
