#pragma once

#include <algorithm>
#include <cstddef>
#include <span>
#include <vector>

#include "collector/ledger/record_key.h"

namespace trafmat {

// Includes both ends. The default is empty.
struct CaptureRange {
  [[nodiscard]] bool is_empty() const { return begin > end; }
  [[nodiscard]] bool contains(CaptureTime time) const { return begin <= time && time <= end; }
  [[nodiscard]] bool intersects(const CaptureRange& other) const {
    return std::max(begin, other.begin) <= std::min(end, other.end);
  }
  // Each saturates. Unlike widen(), narrow() can return a range whose `begin` exceeds its `end`.
  [[nodiscard]] CaptureRange widen(CaptureTime leading, CaptureTime trailing) const {
    return {begin - std::min(begin, leading), end + std::min(UINT64_MAX - end, trailing)};
  }
  [[nodiscard]] CaptureRange widen(CaptureTime margin) const { return widen(margin, margin); }
  [[nodiscard]] CaptureRange narrow(CaptureTime margin) const {
    return {begin + std::min(UINT64_MAX - 1 - std::min(begin, UINT64_MAX - 1), margin),
            end - std::min(end, margin)};
  }
  void extend_to(const CaptureRange& other) {
    begin = std::min(begin, other.begin);
    end = std::max(end, other.end);
  }
  bool operator==(const CaptureRange&) const = default;

  CaptureTime begin = UINT64_MAX;
  CaptureTime end = 0;
};

// A superset of the times that were added, as a few ranges that exclude the longest pauses. The
// result depends only on the sequence of times, not on its division among calls.
class CaptureRanges {
 public:
  // A shorter pause never divides a range.
  static constexpr CaptureTime kMinPause = kMicrosecondsPerSecond / 10;

  explicit CaptureRanges(std::size_t max_range_count = 4) : max_range_count_(max_range_count) {}

  void add_range(CaptureRange range);
  void add_times(std::span<const RecordKey> keys);

  [[nodiscard]] bool intersects(const CaptureRange& range) const;
  [[nodiscard]] bool contains(CaptureTime time) const { return intersects({time, time}); }
  // Disjoint and ascending.
  [[nodiscard]] const std::vector<CaptureRange>& get_ranges() const { return ranges_; }

  bool operator==(const CaptureRanges&) const = default;

 private:
  std::size_t max_range_count_;
  std::vector<CaptureRange> ranges_;
};

}  // namespace trafmat
