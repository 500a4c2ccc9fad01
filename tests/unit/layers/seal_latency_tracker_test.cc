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
    tracker_.record_overload(0, TimePoint(10s));
  }

  std::shared_ptr<void> track_range(OffsetRange range, bool is_costly = false) {
    return tracker_.track_evaluation({{0, range}}, is_costly, context_, TimePoint(10s));
  }

  bool is_range_late(OffsetRange range, bool is_costly = false) {
    const auto tracking = track_range(range, is_costly);
    return tracker_.try_pause_feed(0, TimePoint(11500ms));
  }

  SealLatencyTracker tracker_;
  WorkContextPtr context_ = WorkContext::create({.priority = Priority::kQuery});
};

TEST_F(SealLatencyTrackerTest, EvaluationIsLateUntilItsWindowIsFiveSecondsOld) {
  const auto tracking = track_range(get_window_range(kLevel, 9));
  EXPECT_FALSE(tracker_.try_pause_feed(0, TimePoint(11s)));
  EXPECT_TRUE(tracker_.try_pause_feed(0, TimePoint(12s)));
  EXPECT_TRUE(tracker_.try_pause_feed(0, TimePoint(13900ms)));
  EXPECT_FALSE(tracker_.try_pause_feed(0, TimePoint(14s)));
}

TEST_F(SealLatencyTrackerTest, WindowThatHasNotArrivedIsNew) {
  auto tracking = track_range(get_window_range(kLevel, 11));
  EXPECT_TRUE(tracker_.try_pause_feed(0, TimePoint(14s)));
  tracking.reset();
  EXPECT_FALSE(tracker_.try_pause_feed(0, TimePoint(14s)));
}

TEST_F(SealLatencyTrackerTest, OldOpenAndSmallWindowsAreNotTracked) {
  EXPECT_TRUE(is_range_late(get_window_range(kLevel, 10)));
  EXPECT_FALSE(is_range_late(get_window_range(kLevel, 10), /*is_costly=*/true));
  EXPECT_FALSE(is_range_late(get_window_range(kLevel, 0)));
  EXPECT_FALSE(is_range_late(get_window_range(kLevel, 6)));
  EXPECT_FALSE(is_range_late({0, get_window_range(kLevel, 10).end}));
  EXPECT_FALSE(is_range_late(get_window_range(17, 1000)));
}

TEST_F(SealLatencyTrackerTest, OnlySelectedAndOverloadedFeedsAreHeldBack) {
  const auto tracking = track_range(get_window_range(kLevel, 10));
  tracker_.record_overload(1, TimePoint(10s));
  EXPECT_FALSE(tracker_.try_pause_feed(1, TimePoint(12s)));
  EXPECT_TRUE(tracker_.try_pause_feed(0, TimePoint(12s)));
  tracker_.record_overload(0, TimePoint(5s));
  EXPECT_FALSE(tracker_.try_pause_feed(0, TimePoint(12s)));
}

TEST_F(SealLatencyTrackerTest, NoFeedIsHeldBackWhileAnotherQueryRuns) {
  const auto tracking = track_range(get_window_range(kLevel, 10));
  for (const int index : {0, 10}) {
    const auto other_tracking = track_range(get_window_range(kLevel, index));
    EXPECT_FALSE(tracker_.try_pause_feed(0, TimePoint(12s)));
  }
  EXPECT_TRUE(tracker_.try_pause_feed(0, TimePoint(12s)));
}

TEST_F(SealLatencyTrackerTest, LargestWindowsPauseAFeedWithCreditOncePerInterval) {
  for (int index = 0; index <= 6; ++index) {
    const TimePoint seal_time(100s + index * 10s);
    const OffsetRange window = get_window_range(kMaxLevel, index);
    tracker_.record_delivery(1, window.end, seal_time);
    const auto tracking =
        tracker_.track_evaluation({{1, window}}, /*is_costly=*/false, context_, seal_time);
    EXPECT_EQ(tracker_.try_pause_feed(1, seal_time + 2s), index % 3 == 0) << index;
    EXPECT_EQ(tracker_.try_pause_feed(1, seal_time + 4s), index % 3 == 0) << index;
  }
}

TEST_F(SealLatencyTrackerTest, LargestWindowPausesNoFeedUnderQueryLoad) {
  std::vector trackings = {track_range(get_window_range(kMaxLevel, 1))};
  while (trackings.size() <= SealLatencyTracker::kMaxOtherEvaluationCount + 1) {
    EXPECT_TRUE(tracker_.try_pause_feed(0, TimePoint(12s)));
    trackings.push_back(track_range({0, 1}));
  }
  EXPECT_FALSE(tracker_.try_pause_feed(0, TimePoint(12s)));
}

TEST_F(SealLatencyTrackerTest, SaturatingFeedPausesForAFewAnalystsButNotUnderQueryLoad) {
  tracker_.record_saturation(0, TimePoint(10s));
  tracker_.record_saturation(1, TimePoint(10s));
  std::vector trackings = {track_range(get_window_range(kLevel, 10), /*is_costly=*/true)};
  EXPECT_FALSE(tracker_.try_pause_feed(0, TimePoint(10400ms)));
  while (trackings.size() <= SealLatencyTracker::kMaxOtherEvaluationCount + 1) {
    EXPECT_TRUE(tracker_.try_pause_feed(0, TimePoint(10500ms)));
    EXPECT_FALSE(tracker_.try_pause_feed(1, TimePoint(10500ms)));
    trackings.push_back(track_range({0, 1}));
  }
  EXPECT_FALSE(tracker_.try_pause_feed(0, TimePoint(10500ms)));
  EXPECT_FALSE(tracker_.try_defer_background_work(/*is_saturated=*/true, TimePoint(10500ms)));
}

TEST_F(SealLatencyTrackerTest, ContinuousLateQueriesStopNeitherAFeedNorBackgroundWork) {
  std::array<std::shared_ptr<void>, 2> trackings;
  Duration paused_time{};
  Duration deferred_time{};
  for (int index = 20; index < 620; ++index) {
    const TimePoint start_time(index * 1s);
    tracker_.record_saturation(0, start_time);
    trackings[index % 2] = tracker_.track_evaluation({{0, get_window_range(kLevel, index)}},
                                                     /*is_costly=*/false, context_, start_time);
    for (TimePoint now = start_time; now < start_time + 1s; now += 5ms) {
      paused_time += tracker_.try_pause_feed(0, now) ? 5ms : 0ms;
      deferred_time += tracker_.try_defer_background_work(/*is_saturated=*/false, now) ? 5ms : 0ms;
    }
  }
  EXPECT_NEAR(to_seconds(paused_time), 400, 10);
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
  EXPECT_FALSE(tracker_.try_pause_feed(0, TimePoint(12s)));
  context_->merge_attributes({.priority = Priority::kQuery});
  EXPECT_TRUE(tracker_.try_pause_feed(0, TimePoint(12s)));
  context_->cancel();
  EXPECT_FALSE(tracker_.try_pause_feed(0, TimePoint(12s)));
}

}  // namespace
}  // namespace trafmat
