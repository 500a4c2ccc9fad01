#pragma once

#include <memory>

#include "capture/files/input_buffer.h"
#include "capture/record_source.h"

namespace trafmat {

// Reads a .hdrx stream. Without `keeps_details`, its batches have only headers.
[[nodiscard]] std::unique_ptr<RecordSource> make_hdrx_source(InputBuffer input, bool keeps_details);

}  // namespace trafmat
