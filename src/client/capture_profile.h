#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "capture/decoding/captured_packet.h"

namespace trafmat {

// Summarizes the timestamps of a capture. Input cursors store its bytes.
struct CaptureProfile {
  // A larger step between consecutive timestamps is a pause or a clock change.
  static constexpr CaptureTime kMaxContinuousStep = kMicrosecondsPerSecond / 10;

  // Includes both ends. The default is empty.
  struct TimeRange {
    [[nodiscard]] bool contains(CaptureTime time) const { return begin <= time && time <= end; }

    CaptureTime begin = UINT64_MAX;
    CaptureTime end = 0;
  };

  // `timestamps` is not empty, and follows the `earlier_count` packets of the previous calls.
  void add_timestamps(std::span<const CaptureTime> timestamps, std::uint64_t earlier_count);

  // Returns the element of `ranges` that contains `time`, or null.
  [[nodiscard]] const TimeRange* find_range(CaptureTime time) const;
  [[nodiscard]] CaptureTime get_min_time() const { return ranges.front().begin; }
  [[nodiscard]] CaptureTime get_max_time() const;
  // As get_max_time(), without the later ranges that can be clock errors: those that the clock has
  // returned from, and a last one of a single timestamp.
  [[nodiscard]] CaptureTime get_plausible_max_time() const;
  // The time by which consecutive files of this capture can overlap.
  [[nodiscard]] CaptureTime get_reorder_margin() const { return 2 * max_backward_step; }
  // Whether all timestamps could also occur in the preceding or the following file.
  [[nodiscard]] bool is_instantaneous() const {
    return get_max_time() - get_min_time() <= get_reorder_margin();
  }
  // Whether the first or the last packet is out of order by more than kMaxContinuousStep.
  [[nodiscard]] bool has_large_reordering() const {
    return first_timestamp - get_min_time() > kMaxContinuousStep ||
           get_max_time() - last_timestamp > kMaxContinuousStep;
  }

  CaptureTime first_timestamp = 0;
  CaptureTime last_timestamp = 0;
  // Disjoint and ascending, with the empty ones last. They contain every timestamp, and exclude the
  // longest pauses and clock changes.
  std::array<TimeRange, 4> ranges;
  // A run is a sequence of consecutive packets with one timestamp. 0 means unknown.
  std::uint64_t first_run_size = 0;
  std::uint64_t last_run_size = 0;
  CaptureTime max_forward_step = 0;
  CaptureTime max_backward_step = 0;  // Of those up to kMaxContinuousStep.

 private:
  void add_range(TimeRange range);
};

}  // namespace trafmat
