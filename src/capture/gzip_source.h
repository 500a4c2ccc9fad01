#pragma once

#include <cstdint>
#include <memory>
#include <optional>

#include "capture/input_buffer.h"

namespace trafmat {

// Returns whether `input` starts with the gzip signature. Consumes nothing.
Result<bool> has_gzip_signature(InputBuffer& input);

// As has_gzip_signature(), but the first 4 KiB must also decompress, or be implausible as
// headers. For .hdr streams, which can begin with the signature.
Result<bool> has_gzip_content(InputBuffer& input);

// Keeps each compressed member in memory until its checksum is verified.
struct MemberBuffering {
  std::uint64_t max_bytes = 0;  // A larger member is an error.
};

// Decompresses one or more concatenated gzip members and verifies their checksums. Without
// `buffering`, a member's bytes are returned before its checksum is verified. A truncated last
// member has no checksum, so it is an error too.
[[nodiscard]] std::unique_ptr<ByteSource> make_gzip_source(
    InputBuffer compressed, std::optional<MemberBuffering> buffering = {});

}  // namespace trafmat
