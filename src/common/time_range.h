#pragma once

#include <cstddef>
#include <vector>

#include "common/clock.h"

namespace trafmat {

// A half-open range of wall-clock times.
struct TimeRange {
  UnixMicros from = 0;
  UnixMicros to = 0;

  bool operator==(const TimeRange&) const = default;
};

[[nodiscard]] inline bool is_overlapping(TimeRange left, TimeRange right) {
  return left.from < right.to && right.from < left.to;
}

// Makes `ranges`, which are sorted and disjoint, also cover `range`. If that takes more than
// `max_count` entries, joins the oldest ones, together with the time between them.
void add_time_range(TimeRange range, std::size_t max_count, std::vector<TimeRange>& ranges);

}  // namespace trafmat
