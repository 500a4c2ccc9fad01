#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>

#include "common/clock.h"

namespace trafmat {

// Turns the delays of an event loop into a weight for its node's evaluations. The weight rises
// while the loop is late and falls while it is not, so the concurrency settles where messages wait
// for about kTargetDelay. Performs no I/O. Not thread-safe.
class LoopPressure {
 public:
  static constexpr Duration kSampleInterval = std::chrono::milliseconds(100);
  static constexpr Duration kTargetDelay = std::chrono::milliseconds(20);
  static constexpr std::uint32_t kMaxWeight = 20;

  // Records how late a timer of kSampleInterval was. A pause of the process is a single sample.
  void record_delay(Duration delay) { record_sample(delay > kTargetDelay); }
  // The same for any other sign of overload.
  void record_sample(bool is_late) {
    level_ = std::clamp(level_ * (is_late ? kRiseFactor : kFallFactor), kMinLevel,
                        static_cast<double>(kMaxWeight));
  }

  // Returns 0 unless the loop has been late for about a second, in over a third of the samples.
  [[nodiscard]] std::uint32_t get_weight() const { return static_cast<std::uint32_t>(level_); }

 private:
  static constexpr double kMinLevel = 0.2;
  static constexpr double kRiseFactor = 1.25;
  static constexpr double kFallFactor = 0.9;

  double level_ = kMinLevel;
};

}  // namespace trafmat
