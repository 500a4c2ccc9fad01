#pragma once

#include <memory>
#include <optional>
#include <string_view>

#include "capture/decoding/decode_options.h"
#include "capture/files/byte_source.h"
#include "capture/files/compressed_source.h"
#include "capture/record_source.h"

namespace trafmat {

// Splits `bytes`, which may be compressed, into records. A .hdr stream can begin like compressed
// data, so a `file_name` that ends in ".hdr" or in the suffix of a compression format decides for
// it.
[[nodiscard]] std::unique_ptr<RecordSource> make_stream_source(
    std::unique_ptr<ByteSource> bytes, InputFormat format, std::string_view file_name = {},
    std::optional<MemberBuffering> buffering = {}, const DecodeOptions& options = {});

// If make_stream_source() would decompress `bytes`, reads them to the end to verify the checksums.
Status verify_stream_checksums(std::unique_ptr<ByteSource> bytes, InputFormat format,
                               std::string_view file_name);

}  // namespace trafmat
