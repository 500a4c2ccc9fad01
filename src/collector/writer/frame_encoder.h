#pragma once

#include <memory>

#include "block/frame/frame_assembler.h"
#include "rpc/method.h"
#include "storage/parts/part_layout.h"

namespace trafmat {

// Returns the frame of `assembler` in the form that FrameSender sends. The result stays valid in
// any later state of the cluster, so it may be spooled and sent by a later process. It is split if
// it is large and `layout` is not null. Runs on a worker.
[[nodiscard]] Attachments encode_frame(std::unique_ptr<FrameAssembler> assembler,
                                       const PartLayoutPtr& layout);

}  // namespace trafmat
