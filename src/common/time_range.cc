#include "common/time_range.h"

#include <algorithm>

namespace trafmat {

void add_time_range(TimeRange range, std::size_t max_count, std::vector<TimeRange>& ranges) {
  if (range.from >= range.to) {
    return;
  }
  for (const TimeRange other : ranges) {
    if (is_overlapping(other, range)) {
      range = {std::min(range.from, other.from), std::max(range.to, other.to)};
    }
  }
  std::erase_if(ranges, [range](TimeRange other) { return is_overlapping(other, range); });
  ranges.insert(std::ranges::upper_bound(ranges, range.from, {}, &TimeRange::from), range);
  if (ranges.size() > max_count) {
    ranges.at(1).from = ranges.front().from;
    ranges.erase(ranges.begin());
  }
}

}  // namespace trafmat
