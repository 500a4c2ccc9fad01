#pragma once

#include <cstdint>
#include <functional>

#include "common/identifiers.h"

namespace trafmat {

// Returns whether the leader of `feed` may append a frame now, after frames that await their commit
// with `uncommitted_packet_count` valid packets. Polled while it returns false.
using IngestThrottle = std::function<bool(FeedId feed, std::uint64_t uncommitted_packet_count)>;

}  // namespace trafmat
