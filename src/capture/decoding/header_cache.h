#pragma once

#include <cstdint>
#include <memory>

#include "capture/files/byte_source.h"
#include "capture/header_source.h"

namespace trafmat {

// Reads `source` to its end, and returns a source that repeats its headers and statistics from
// memory, or null if they exceed `max_bytes`. `stop` ends the result early and must outlive it.
Result<std::unique_ptr<HeaderSource>> cache_headers(HeaderSource& source, std::uint64_t max_bytes,
                                                    const StopFlag& stop);

}  // namespace trafmat
