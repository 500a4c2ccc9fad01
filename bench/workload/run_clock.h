#pragma once

#include <chrono>

#include "common/clock.h"

namespace trafmat {

// Measures seconds since a wall-clock start time that all processes of a run share. Later
// adjustments of the wall clock do not affect it.
class RunClock {
 public:
  explicit RunClock(UnixMicros start)
      : unix_start_(start),
        start_(Clock::now() + std::chrono::microseconds(start - get_unix_micros())) {}

  [[nodiscard]] double get_time() const { return to_seconds(Clock::now() - start_); }

  // Negative if `time` has passed.
  [[nodiscard]] Duration get_duration_until(double time) const {
    return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(time - get_time()));
  }

  [[nodiscard]] UnixMicros to_unix_micros(double time) const {
    return unix_start_ + static_cast<UnixMicros>(time * 1e6);
  }

 private:
  UnixMicros unix_start_;
  TimePoint start_;
};

}  // namespace trafmat
