#pragma once

#include <memory>

#include "capture/input_buffer.h"

namespace trafmat {

// Returns whether `input` starts with the gzip signature. Consumes nothing.
Result<bool> has_gzip_signature(InputBuffer& input);

// As has_gzip_signature(), but the first 4 KiB must also decompress. For formats whose
// uncompressed data can begin with the signature.
Result<bool> has_gzip_content(InputBuffer& input);

// Decompresses one or more concatenated gzip members and verifies their checksums.
[[nodiscard]] std::unique_ptr<ByteSource> make_gzip_source(InputBuffer compressed);

}  // namespace trafmat
