#include "common/time_range.h"

#include <gmock/gmock.h>

namespace trafmat {
namespace {

using testing::ElementsAre;

TEST(TimeRangeTest, AddedRangesStayCoveredBeyondTheMaximumCount) {
  std::vector<TimeRange> ranges;
  for (const TimeRange range : {TimeRange{30, 40}, {10, 20}, {25, 25}, {50, 60}, {10, 20}}) {
    add_time_range(range, 3, ranges);
  }
  EXPECT_THAT(ranges, ElementsAre(TimeRange{10, 20}, TimeRange{30, 40}, TimeRange{50, 60}));

  add_time_range({70, 80}, 3, ranges);
  EXPECT_THAT(ranges, ElementsAre(TimeRange{10, 40}, TimeRange{50, 60}, TimeRange{70, 80}));

  add_time_range({55, 75}, 3, ranges);
  EXPECT_THAT(ranges, ElementsAre(TimeRange{10, 40}, TimeRange{50, 80}));
}

}  // namespace
}  // namespace trafmat
