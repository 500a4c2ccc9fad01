#include "client/frame_encoder.h"

#include <utility>

namespace trafmat {

Attachments encode_frame(std::unique_ptr<FrameAssembler> assembler, bool is_backlogged) {
  return {std::move(*assembler)
              .finish_frame(is_backlogged ? BlockLayout::kPairedFragments
                                          : BlockLayout::kSingleFragments)};
}

}  // namespace trafmat
