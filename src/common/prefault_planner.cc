#include "common/prefault_planner.h"

#include <algorithm>

#include "common/bytes.h"

namespace trafmat {
namespace {

// The distance is the growth that is expected in this time.
constexpr double kLeadSeconds = 1;
constexpr double kMinAveragingSeconds = 2;
// A period of growth ends after this long without a new huge page. A shorter timeout would treat
// the burst at each large seal as fast growth.
constexpr Duration kGrowthTimeout = std::chrono::minutes(1);
// The faults of slower growth delay too little to justify unused resident memory.
constexpr std::size_t kMinDistanceBytes = std::size_t{32} << 20;
constexpr std::size_t kStepBytes = 4 * kHugePageBytes;

}  // namespace

OffsetRange PrefaultPlanner::plan_step(std::size_t heap_bytes, TimePoint now) {
  heap_bytes = round_up(heap_bytes, kHugePageBytes);
  if (heap_bytes > peak_.bytes) {
    peak_ = {heap_bytes, now};
  } else if (now > peak_.time + kGrowthTimeout) {
    growth_start_.bytes = peak_.bytes + kIgnoredGrowthBytes;
  }
  if (!is_growing()) {
    growth_start_.time = now;
    return {};
  }
  const auto distance = static_cast<std::size_t>(
      static_cast<double>(peak_.bytes - growth_start_.bytes) * kLeadSeconds /
      std::max(to_seconds(now - growth_start_.time), kMinAveragingSeconds));
  if (distance < kMinDistanceBytes) {
    return {};
  }
  // The next page is skipped, because two threads that fault on one page both pay for it.
  const std::size_t begin = std::max(planned_end_, peak_.bytes + kHugePageBytes);
  const std::size_t end = std::min({begin + kStepBytes, peak_.bytes + distance, max_bytes_}) /
                          kHugePageBytes * kHugePageBytes;
  if (begin >= end) {
    return {};
  }
  planned_end_ = end;
  return {begin, end};
}

}  // namespace trafmat
