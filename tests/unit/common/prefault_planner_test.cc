#include "common/prefault_planner.h"

#include <gtest/gtest.h>

namespace trafmat {
namespace {

constexpr std::size_t kMebibyte = std::size_t{1} << 20;
constexpr std::size_t kMaxBytes = 4096 * kMebibyte;

class PrefaultPlannerTest : public testing::Test {
 protected:
  PrefaultPlannerTest() { grow_heap(0, 7); }

  // Takes all steps every 50 ms.
  void grow_heap(std::size_t mebibytes_per_second, int second_count) {
    for (int poll = 0; poll < 20 * second_count; ++poll) {
      now_ += std::chrono::milliseconds(50);
      heap_bytes_ += mebibytes_per_second * kMebibyte / 20;
      for (OffsetRange range; !(range = planner_.plan_step(heap_bytes_, now_)).empty();) {
        ASSERT_GE(range.begin, std::max(prefaulted_end_, heap_bytes_));
        ASSERT_EQ((range.begin | range.end) % kHugePageBytes, 0U);
        prefaulted_end_ = range.end;
      }
    }
  }

  [[nodiscard]] std::size_t get_lead_mebibytes() const {
    return (prefaulted_end_ - heap_bytes_) / kMebibyte;
  }

  PrefaultPlanner planner_{kMaxBytes};
  TimePoint now_;
  std::size_t heap_bytes_ = 20 * kMebibyte;
  std::size_t prefaulted_end_ = 0;
};

TEST_F(PrefaultPlannerTest, IdleHeapIsNotPrefaulted) {
  grow_heap(0, 60);
  EXPECT_EQ(prefaulted_end_, 0U);
  EXPECT_FALSE(planner_.is_growing());
}

TEST_F(PrefaultPlannerTest, StaysOneSecondAheadInEachPeriodOfGrowth) {
  for (const std::size_t rate : {100, 300}) {
    grow_heap(rate, 3);
    EXPECT_NEAR(get_lead_mebibytes(), rate, 10);
    grow_heap(0, 90);
    EXPECT_FALSE(planner_.is_growing());
  }
}

TEST_F(PrefaultPlannerTest, BurstAfterSlowGrowthLeavesLittleUnusedMemory) {
  grow_heap(20, 30);
  EXPECT_EQ(prefaulted_end_, 0U);
  grow_heap(600, 1);
  EXPECT_LE(get_lead_mebibytes(), 42U);
}

TEST_F(PrefaultPlannerTest, BurstsOfSuccessiveSealsAreAveragedWithThePauseBetweenThem) {
  grow_heap(20, 17);
  grow_heap(0, 17);
  grow_heap(300, 1);
  EXPECT_EQ(prefaulted_end_, 0U);
}

TEST_F(PrefaultPlannerTest, StopsAtTheMaximum) {
  grow_heap(1000, 10);
  EXPECT_EQ(prefaulted_end_, kMaxBytes);
}

}  // namespace
}  // namespace trafmat
