#pragma once

#include <cstddef>

#include "common/bytes.h"
#include "common/result.h"

// Any bytes are a valid .hdr stream, and any signature is a valid source address. So data is taken
// for another format only if its signature and its content both say so. The content is the first
// kProbeBytes of the data, and the signature of ERF is its first record headers.
namespace trafmat {

inline constexpr std::size_t kProbeBytes = 4096;

// Returns whether `bytes` has at least four records, and is what a pass of `shred` writes: random
// bytes, whose statuses take many undefined values, or a repeated pattern of three bytes.
[[nodiscard]] bool is_shredded_content(ByteSpan bytes);

// Returns whether `bytes` begins like a capture or like compressed data.
[[nodiscard]] bool has_foreign_signature(ByteSpan bytes);

// Returns whether `bytes` begins like a capture, an archive or compressed data, and is too short
// for check_hdr_content().
[[nodiscard]] bool needs_longer_probe(ByteSpan bytes);

// Returns whether `bytes` has a compression signature, and either decompresses or is implausible as
// headers.
[[nodiscard]] bool is_compressed_content(ByteSpan bytes);

// Returns kInvalidArgument if `bytes` is a capture, an archive or compressed data instead of
// headers. `has_compression_suffix` is set if only the file's name says that it is compressed.
Status check_hdr_content(ByteSpan bytes, bool has_compression_suffix = false);

}  // namespace trafmat
