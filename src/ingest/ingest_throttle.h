#pragma once

#include <functional>

#include "common/identifiers.h"

namespace trafmat {

// Returns whether the leader of `feed` may append a frame now. Polled while it returns false.
using IngestThrottle = std::function<bool(FeedId feed)>;

}  // namespace trafmat
