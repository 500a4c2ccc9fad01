#pragma once

#include <chrono>

#include "common/clock.h"

namespace trafmat {

struct QueryConfig {
  // A feed that commits no valid packet for this long is reported as silent.
  Duration silence_threshold = std::chrono::seconds(5);
};

}  // namespace trafmat
