#include "layers/delivery/seal_latency_tracker.h"

#include <gtest/gtest.h>

#include <array>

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

  std::shared_ptr<void> track_range(OffsetRange range, bool is_costly = false) {
    return tracker_.track_evaluation({{0, range}}, is_costly, context_, TimePoint(10s));
  }

  bool is_range_late(OffsetRange range, bool is_costly = false) {
    const auto tracking = track_range(range, is_costly);
    return is_deferred(11500ms);
  }

  bool is_deferred(Duration time) {
    return tracker_.try_defer_background_work(/*is_saturated=*/false, TimePoint(time));
  }

  SealLatencyTracker tracker_;
  WorkContextPtr context_ = WorkContext::create({.priority = Priority::kQuery});
};

TEST_F(SealLatencyTrackerTest, EvaluationIsLateUntilItsWindowIsTenSecondsOld) {
  const auto tracking = track_range(get_window_range(kLevel, 9));
  EXPECT_FALSE(is_deferred(11s));
  EXPECT_TRUE(is_deferred(12s));
  EXPECT_TRUE(is_deferred(18900ms));
  EXPECT_FALSE(is_deferred(19s));
}

TEST_F(SealLatencyTrackerTest, WindowThatHasNotArrivedIsNew) {
  auto tracking = track_range(get_window_range(kLevel, 11));
  EXPECT_TRUE(is_deferred(14s));
  tracking.reset();
  EXPECT_FALSE(is_deferred(14s));
}

TEST_F(SealLatencyTrackerTest, OldOpenAndSmallWindowsAreNotTracked) {
  EXPECT_TRUE(is_range_late(get_window_range(kLevel, 10)));
  EXPECT_FALSE(is_range_late(get_window_range(kLevel, 10), /*is_costly=*/true));
  EXPECT_FALSE(is_range_late(get_window_range(kLevel, 0)));
  EXPECT_FALSE(is_range_late(get_window_range(kLevel, 5)));
  EXPECT_FALSE(is_range_late({0, get_window_range(kLevel, 10).end}));
  EXPECT_FALSE(is_range_late(get_window_range(17, 1000)));
}

TEST_F(SealLatencyTrackerTest, NothingIsDeferredUnderQueryLoad) {
  std::vector trackings = {track_range(get_window_range(kMaxLevel, 1))};
  while (trackings.size() <= SealLatencyTracker::kMaxOtherEvaluationCount + 1) {
    EXPECT_TRUE(is_deferred(12s));
    trackings.push_back(track_range({0, 1}));
  }
  EXPECT_FALSE(tracker_.try_defer_background_work(/*is_saturated=*/true, TimePoint(12s)));
}

TEST_F(SealLatencyTrackerTest, ContinuousLateQueriesDoNotStopBackgroundWork) {
  std::array<std::shared_ptr<void>, 2> trackings;
  Duration deferred_time{};
  for (int index = 20; index < 620; ++index) {
    const TimePoint start_time(index * 1s);
    trackings[index % 2] = tracker_.track_evaluation({{0, get_window_range(kLevel, index)}},
                                                     /*is_costly=*/false, context_, start_time);
    for (TimePoint now = start_time; now < start_time + 1s; now += 5ms) {
      deferred_time += tracker_.try_defer_background_work(/*is_saturated=*/false, now) ? 5ms : 0ms;
    }
  }
  EXPECT_NEAR(to_seconds(deferred_time), 150, 10);
}

TEST_F(SealLatencyTrackerTest, OnlyLateOrSaturatedEvaluationsOfNewWindowsDeferBackgroundWork) {
  auto tracking = track_range(get_window_range(kLevel, 0));
  EXPECT_FALSE(tracker_.try_defer_background_work(/*is_saturated=*/true, TimePoint(10s)));
  tracking = track_range(get_window_range(kMaxLevel, 0));
  EXPECT_FALSE(tracker_.try_defer_background_work(/*is_saturated=*/false, TimePoint(10400ms)));
  EXPECT_TRUE(tracker_.try_defer_background_work(/*is_saturated=*/false, TimePoint(10500ms)));
  tracking = track_range(get_window_range(kLevel, 10));
  EXPECT_FALSE(tracker_.try_defer_background_work(/*is_saturated=*/false, TimePoint(11s)));
  EXPECT_TRUE(tracker_.try_defer_background_work(/*is_saturated=*/true, TimePoint(11s)));
  EXPECT_TRUE(tracker_.try_defer_background_work(/*is_saturated=*/false, TimePoint(12s)));
  tracking = track_range(get_window_range(kLevel, 10), /*is_costly=*/true);
  EXPECT_FALSE(tracker_.try_defer_background_work(/*is_saturated=*/false, TimePoint(13s)));
  EXPECT_TRUE(tracker_.try_defer_background_work(/*is_saturated=*/true, TimePoint(13s)));
  EXPECT_FALSE(tracker_.try_defer_background_work(/*is_saturated=*/true, TimePoint(20s)));
}

TEST_F(SealLatencyTrackerTest, OnlyAnEvaluationThatAnAnalystAwaitsIsLate) {
  context_ = WorkContext::create({.priority = Priority::kBackgroundQuery});
  const auto tracking = track_range(get_window_range(kLevel, 10));
  EXPECT_FALSE(is_deferred(12s));
  context_->merge_attributes({.priority = Priority::kQuery});
  EXPECT_TRUE(is_deferred(12s));
  context_->cancel();
  EXPECT_FALSE(is_deferred(12s));
}

}  // namespace
}  // namespace trafmat
