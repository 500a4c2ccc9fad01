#pragma once

#include <cstdint>
#include <utility>
#include <vector>

#include "common/clock.h"

namespace trafmat {

// `at=now` and `index=latest` can select any window that was the newest one this long ago.
inline constexpr Duration kLiveHorizon = std::chrono::seconds(5);

// Converts a horizon in seconds to an offset, whatever the packet rate. Keeps a bounded number of
// samples. Not thread-safe.
class OffsetHistory {
 public:
  explicit OffsetHistory(Duration horizon, std::uint64_t initial_offset = 0)
      : horizon_(horizon), past_offset_(initial_offset) {}

  void record_offset(std::uint64_t offset, TimePoint now) {
    if (samples_.empty() || samples_.back().first <= now) {
      samples_.emplace_back(now + (horizon_ / kSampleCount), offset);
    } else {
      samples_.back().second = offset;
    }
    expire_samples(now);
  }

  // Returns the offset of `horizon` before `now`, or of up to 1/16 of `horizon` earlier.
  [[nodiscard]] std::uint64_t get_past_offset(TimePoint now) {
    expire_samples(now);
    return past_offset_;
  }

 private:
  static constexpr int kSampleCount = 16;

  void expire_samples(TimePoint now) {
    for (; !samples_.empty() && samples_.front().first + horizon_ <= now;
         samples_.erase(samples_.begin())) {
      past_offset_ = samples_.front().second;
    }
  }

  Duration horizon_;
  std::uint64_t past_offset_;
  std::vector<std::pair<TimePoint, std::uint64_t>> samples_;  // The last offset before each time.
};

}  // namespace trafmat
