#include "capture/live/drop_estimator.h"

#include <gtest/gtest.h>

#include <random>

namespace trafmat {
namespace {

using std::chrono::milliseconds;

PacketLoss estimate_loss(const DropCounts& counts, std::uint64_t unhandled_count = 0) {
  DropEstimator estimator;
  estimator.record_unhandled_frames(unhandled_count, TimePoint());
  return estimator.estimate_loss(counts, TimePoint());
}

TEST(DropEstimatorTest, EachCounterOfTheInterfaceIsALoss) {
  for (const auto field : {&DropCounts::missed_count, &DropCounts::fifo_error_count,
                           &DropCounts::overflow_count, &DropCounts::checksum_error_count,
                           &DropCounts::dropped_count, &DropCounts::length_error_count}) {
    DropCounts counts;
    counts.*field = 7;
    EXPECT_EQ(estimate_loss(counts), (PacketLoss{7, 0}));
  }
}

TEST(DropEstimatorTest, CountersThatMayOverlapGiveALowerBound) {
  EXPECT_EQ(estimate_loss({.missed_count = 5, .dropped_count = 5}), (PacketLoss{5, 0}));
  EXPECT_EQ(estimate_loss({.missed_count = 5, .dropped_count = 9}), (PacketLoss{9, 1}));
  EXPECT_EQ(estimate_loss({.dropped_count = 9}, 2), (PacketLoss{7, 1}));
}

TEST(DropEstimatorTest, DropsOfOtherDevicesAreAnUnknownLoss) {
  EXPECT_EQ(estimate_loss({.related_card_count = 5}), (PacketLoss{0, 1}));
  EXPECT_EQ(estimate_loss({.related_dropped_count = 5, .backlog_count = 5}), (PacketLoss{0, 1}));
  EXPECT_EQ(estimate_loss({.related_dropped_count = 5}), PacketLoss{});
  EXPECT_EQ(estimate_loss({.backlog_count = 5}), PacketLoss{});
  // A bond's own counters include those of its members.
  EXPECT_EQ(estimate_loss({.missed_count = 5, .related_card_count = 5}), (PacketLoss{5, 0}));
}

TEST(DropEstimatorTest, OldFramesExplainNoDrop) {
  DropEstimator estimator;
  estimator.record_unhandled_frames(100, TimePoint());
  EXPECT_EQ(estimator.estimate_loss({}, TimePoint(milliseconds(200))), PacketLoss{});
  EXPECT_EQ(estimator.estimate_loss({.dropped_count = 3, .length_error_count = 100},
                                    TimePoint(milliseconds(400))),
            (PacketLoss{3, 0}));
}

TEST(DropEstimatorTest, BacklogDropsAreStatedAndUnknownProtocolsAreNot) {
  for (unsigned seed = 0; seed < 200; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    DropEstimator estimator;
    std::uint64_t early_count = 0;  // Captured after a sample, but read before its evaluation.
    for (TimePoint time; time < TimePoint(milliseconds(20'000)); time += milliseconds(200)) {
      const std::uint64_t frame_count = random() % 50;
      const std::uint64_t counted_count = random() % (frame_count + early_count + 1);
      estimator.record_unhandled_frames(frame_count, time - milliseconds(random() % 100));
      early_count = random() % 20;
      estimator.record_unhandled_frames(early_count, time + milliseconds(80));
      const std::uint64_t drop_count = seed % 2 == 1 && random() % 4 == 0 ? random() % 100 : 0;

      const PacketLoss loss = estimator.estimate_loss(
          {.dropped_count = counted_count + drop_count, .backlog_count = drop_count}, time);

      ASSERT_TRUE(seed % 2 == 1 || loss.is_empty());
      ASSERT_TRUE(loss.packet_count >= drop_count || loss.unknown_loss_count != 0);
    }
  }
}

}  // namespace
}  // namespace trafmat
