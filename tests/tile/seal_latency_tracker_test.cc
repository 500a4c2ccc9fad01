#include "tile/delivery/seal_latency_tracker.h"

#include <gtest/gtest.h>

namespace trafmat {
namespace {

using namespace std::chrono_literals;

constexpr int kLevel = 22;

class SealLatencyTrackerTest : public testing::Test {
 protected:
  // Window K of feed 0 arrives after K seconds.
  SealLatencyTrackerTest() {
    for (int index = 0; index <= 10; ++index) {
      tracker_.record_delivery(0, get_window_range(kLevel, index).end, TimePoint(index * 1s));
    }
  }

  std::shared_ptr<void> track_range(OffsetRange range) {
    return tracker_.track_evaluation({{0, range}}, context_, TimePoint(10s));
  }

  SealLatencyTracker tracker_;
  WorkContextPtr context_ = WorkContext::create({.priority = Priority::kQuery});
};

TEST_F(SealLatencyTrackerTest, EvaluationIsLateUntilItsWindowIsFiveSecondsOld) {
  const auto tracking = track_range(get_window_range(kLevel, 9));
  EXPECT_FALSE(tracker_.has_late_evaluation(TimePoint(11s)));
  EXPECT_TRUE(tracker_.has_late_evaluation(TimePoint(12s)));
  EXPECT_TRUE(tracker_.has_late_evaluation(TimePoint(13900ms)));
  EXPECT_FALSE(tracker_.has_late_evaluation(TimePoint(14s)));
}

TEST_F(SealLatencyTrackerTest, WindowThatHasNotArrivedIsNew) {
  auto tracking = track_range(get_window_range(kLevel, 11));
  EXPECT_TRUE(tracker_.has_late_evaluation(TimePoint(14s)));
  tracking.reset();
  EXPECT_FALSE(tracker_.has_late_evaluation(TimePoint(14s)));
}

TEST_F(SealLatencyTrackerTest, OldOpenAndSmallWindowsAreNotTracked) {
  EXPECT_FALSE(track_range(get_window_range(kLevel, 0)));
  EXPECT_FALSE(track_range(get_window_range(kLevel, 6)));
  EXPECT_FALSE(track_range({0, get_window_range(kLevel, 10).end}));
  EXPECT_FALSE(track_range(get_window_range(17, 1000)));
}

TEST_F(SealLatencyTrackerTest, OnlyAnEvaluationThatAnAnalystAwaitsIsLate) {
  context_ = WorkContext::create({.priority = Priority::kBackgroundQuery});
  const auto tracking = track_range(get_window_range(kLevel, 10));
  EXPECT_FALSE(tracker_.has_late_evaluation(TimePoint(12s)));
  context_->merge_attributes({.priority = Priority::kQuery});
  EXPECT_TRUE(tracker_.has_late_evaluation(TimePoint(12s)));
  context_->cancel();
  EXPECT_FALSE(tracker_.has_late_evaluation(TimePoint(12s)));
}

}  // namespace
}  // namespace trafmat
