#pragma once

#include <algorithm>
#include <cstddef>
#include <utility>

#include "common/clock.h"

namespace trafmat {

// Follows rising samples at once, and falling ones at `decay_per_second`. Not thread-safe.
class DecayingMaximum {
 public:
  explicit DecayingMaximum(std::size_t decay_per_second)
      : decay_per_second_(static_cast<double>(decay_per_second)) {}

  // Returns the maximum, including `sample`.
  std::size_t add_sample(std::size_t sample, TimePoint now) {
    const double decay = decay_per_second_ * to_seconds(now - std::exchange(time_, now));
    value_ = std::max(static_cast<double>(sample), value_ - decay);
    return static_cast<std::size_t>(value_);
  }

 private:
  double decay_per_second_;
  double value_ = 0;
  TimePoint time_;
};

}  // namespace trafmat
