#pragma once

#include <memory>

#include "block/frame_assembler.h"
#include "rpc/method.h"

namespace trafmat {

// Returns the frame of `assembler` in the form that FrameSender sends. The result depends on no
// state of the cluster, because it may be spooled and sent by a later process. If `is_backlogged`,
// bytes matter more than CPU time. Runs on a worker.
[[nodiscard]] Attachments encode_frame(std::unique_ptr<FrameAssembler> assembler,
                                       bool is_backlogged);

}  // namespace trafmat
