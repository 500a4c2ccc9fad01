#pragma once

#include <memory>

#include "capture/decoding/decode_options.h"
#include "capture/files/input_buffer.h"
#include "capture/header_source.h"

namespace trafmat {

// Returns the packets of an uncompressed capture or, if `format` is kSflow or kIpfix, those that
// its datagrams sampled. A read ends at each loss, so that the loss's position among the headers
// does not depend on how the bytes arrive.
[[nodiscard]] std::unique_ptr<HeaderSource> make_capture_source(InputBuffer input,
                                                                InputFormat format,
                                                                const DecodeOptions& options);

}  // namespace trafmat
