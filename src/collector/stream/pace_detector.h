#pragma once

#include <chrono>
#include <cstdint>
#include <optional>

#include "capture/decoding/captured_packet.h"
#include "common/clock.h"

namespace trafmat {

// Recognizes the pipe of a running capture without comparing two hosts' clocks: while nothing
// blocks it, its timestamps advance as fast as they arrive. Performs no I/O.
class PaceDetector {
 public:
  // Returns whether the pipe has had that pace, within a tenth, for kMinDuration up to this packet.
  // `blocked_microseconds` is that of InputStatistics.
  [[nodiscard]] bool add_packet(CaptureTime timestamp, std::uint64_t blocked_microseconds,
                                TimePoint now) {
    if (!first_ || first_->blocked_microseconds != blocked_microseconds) {
      first_ = {timestamp, blocked_microseconds, now};
    }
    const auto elapsed =
        static_cast<CaptureTime>((now - first_->time) / std::chrono::microseconds(1));
    const CaptureTime advance = timestamp - first_->timestamp;
    return now - first_->time >= kMinDuration && advance >= elapsed - (elapsed / 10) &&
           advance <= elapsed + (elapsed / 10);
  }

 private:
  static constexpr Duration kMinDuration = std::chrono::milliseconds(500);

  struct Arrival {
    CaptureTime timestamp = 0;
    std::uint64_t blocked_microseconds = 0;
    TimePoint time;
  };

  std::optional<Arrival> first_;  // Since the pipe was last blocked.
};

}  // namespace trafmat
