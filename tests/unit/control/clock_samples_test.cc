#include "control/membership/clock_samples.h"

#include <gtest/gtest.h>

namespace trafmat {
namespace {

using namespace std::chrono_literals;

constexpr ClockOffset kTrueOffset = 1'800'000'000'000'000;
constexpr ClockOffset kDay = 24h / 1us;
constexpr BootTime kNow = 100s;

void add_exact_sample(ClockSamples& samples, NodeId node, ClockOffset offset) {
  samples.add_sample(node, offset + (kNow / 1us), kNow, kNow);
}

TEST(ClockSamplesTest, OwnClockIsUsedWhileItAgreesWithHalfOfThePeers) {
  ClockSamples samples;
  EXPECT_EQ(samples.select_offset(kTrueOffset, kNow), kTrueOffset);
  add_exact_sample(samples, 1, kTrueOffset + kDay);
  add_exact_sample(samples, 2, kTrueOffset + ClockSamples::kTolerance);
  EXPECT_EQ(samples.select_offset(kTrueOffset, kNow), kTrueOffset);
}

TEST(ClockSamplesTest, StepOfOneClockIsIgnoredEvenWithOnePeer) {
  for (const ClockOffset step : {kDay, -kDay}) {
    ClockSamples samples;
    add_exact_sample(samples, 1, kTrueOffset);
    EXPECT_EQ(samples.select_offset(kTrueOffset, kNow), kTrueOffset);
    EXPECT_LE(std::abs(samples.select_offset(kTrueOffset + step, kNow) - kTrueOffset),
              ClockSamples::kTolerance);
    add_exact_sample(samples, 1, kTrueOffset + step);
    EXPECT_EQ(samples.select_offset(kTrueOffset + step, kNow), kTrueOffset + step);
    add_exact_sample(samples, 1, kTrueOffset);
    EXPECT_EQ(samples.select_offset(kTrueOffset + step, kNow), kTrueOffset + step);
  }
}

TEST(ClockSamplesTest, SlowResponsesDoNotMoveTheTime) {
  ClockSamples samples;
  for (const NodeId node : {1, 2}) {
    add_exact_sample(samples, node, kTrueOffset);
    samples.add_sample(node, kTrueOffset + ((kNow + 2s) / 1us), kNow, kNow + 4s);
  }
  EXPECT_EQ(samples.select_offset(kTrueOffset + kDay, kNow + 4s),
            kTrueOffset + ClockSamples::kTolerance);
}

TEST(ClockSamplesTest, TwoClocksThatNeverAgreedUseTheEarlierOne) {
  for (const ClockOffset own_offset : {kTrueOffset, kTrueOffset + (2 * kDay)}) {
    ClockSamples samples;
    EXPECT_EQ(samples.select_offset(own_offset, kNow), own_offset);
    add_exact_sample(samples, 1, kTrueOffset + kDay);
    EXPECT_EQ(samples.select_offset(own_offset, kNow),
              std::min(own_offset, kTrueOffset + kDay + ClockSamples::kTolerance));
  }
}

TEST(ClockSamplesTest, RestartedNodeInheritsTheMajorityThatItsPeerHasSeen) {
  ClockSamples samples;
  add_exact_sample(samples, 1, kTrueOffset - kDay);
  samples.select_offset(kTrueOffset, kNow);
  EXPECT_FALSE(samples.has_agreement());
  samples.inherit_offset(kTrueOffset);
  EXPECT_EQ(samples.select_offset(kTrueOffset, kNow), kTrueOffset);
}

TEST(ClockSamplesTest, SamplesOutlastAPauseButExpire) {
  ClockSamples samples;
  add_exact_sample(samples, 1, kTrueOffset);
  add_exact_sample(samples, 2, kTrueOffset);
  EXPECT_EQ(samples.select_offset(kTrueOffset + kDay, kNow + 1min),
            kTrueOffset + ClockSamples::kTolerance);
  EXPECT_EQ(samples.select_offset(kTrueOffset + kDay, kNow + ClockSamples::kMaxSampleAge + 1s),
            kTrueOffset + kDay);
}

}  // namespace
}  // namespace trafmat
