#pragma once

#include <algorithm>
#include <chrono>
#include <cstddef>
#include <utility>

#include "common/clock.h"

namespace trafmat {

// Measures for how long a pipe may have blocked its writer, whatever delayed the reader: a full
// buffer, a stop signal or a lack of CPU time. Only an empty pipe, or a read that finds room in it,
// proves that the writer was not blocked. Performs no I/O.
class PipeMonitor {
 public:
  // A capture program's own buffer outlasts a shorter period.
  static constexpr Duration kMinBlockedDuration = std::chrono::milliseconds(20);

  PipeMonitor(std::size_t capacity_bytes, TimePoint start_time) : accounted_time_(start_time) {
    set_capacity(capacity_bytes);
  }

  void set_capacity(std::size_t capacity_bytes) {
    min_full_bytes_ = (capacity_bytes / 2) - std::min(capacity_bytes / 4, kPageBytes);
  }

  // A poll with `timeout` lasted from `begin` to `end`. Up to its timeout, the pipe was empty.
  void record_poll(TimePoint begin, TimePoint end, Duration timeout, bool is_readable) {
    const TimePoint wait_end = std::min(end, begin + timeout);
    delay_ = is_readable ? delay_ + (begin - accounted_time_) : Duration{};
    accounted_time_ = wait_end;
  }

  // The pipe had `byte_count` bytes before the read that ended at `now`.
  void record_read(std::size_t byte_count, TimePoint now) {
    delay_ += now - std::exchange(accounted_time_, now);
    if (byte_count < min_full_bytes_) {
      delay_ = {};
    } else if (delay_ >= kMinBlockedDuration) {
      blocked_duration_ += std::exchange(delay_, {});
    }
  }

  [[nodiscard]] Duration get_blocked_duration() const { return blocked_duration_; }

 private:
  static constexpr std::size_t kPageBytes = 4096;

  // A pipe is full once all its pages are in use, and a write that does not fit in the last page
  // begins another. So two adjacent pages have at least one page of bytes.
  std::size_t min_full_bytes_ = 0;
  TimePoint accounted_time_;
  Duration delay_{};  // Of the reader since the pipe last had room, and not in blocked_duration_.
  Duration blocked_duration_{};
};

}  // namespace trafmat
