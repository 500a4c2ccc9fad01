#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>

#include "capture/decoding/decode_options.h"
#include "capture/files/byte_source.h"
#include "capture/record_source.h"

namespace trafmat {

using ByteSourceFactory = std::function<Result<std::unique_ptr<ByteSource>>()>;

// As make_stream_source(), for a regular file that `open_bytes` reads from its start. A compressed
// file is idle until all its checksums are verified. Decompression costs far more than parsing, so
// the records of that pass are kept if they fit in `max_cached_bytes`. `stop` must outlive the
// source.
Result<std::unique_ptr<RecordSource>> open_verified_source(
    ByteSourceFactory open_bytes, InputFormat format, const std::string& file_name,
    const DecodeOptions& options, std::uint64_t max_cached_bytes, const StopFlag& stop);

}  // namespace trafmat
