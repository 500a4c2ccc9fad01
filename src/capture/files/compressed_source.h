#pragma once

#include <cstdint>
#include <memory>
#include <optional>

#include "capture/files/decompressor.h"
#include "capture/files/input_buffer.h"

namespace trafmat {

// Keeps each compressed member in memory until its checksum is verified.
struct MemberBuffering {
  std::uint64_t max_bytes = 0;  // A larger member is an error.
};

// Decompresses one or more concatenated members and verifies their checksums. Without `buffering`,
// a member's bytes are returned before its checksum is verified. A truncated last member has no
// checksum, so it is an error too.
[[nodiscard]] std::unique_ptr<ByteSource> make_compressed_source(
    InputBuffer compressed, const CompressionFormat& format,
    std::optional<MemberBuffering> buffering = {});

}  // namespace trafmat
