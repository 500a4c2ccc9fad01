#include "control/membership/clock_samples.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "control/membership/cluster_clock.h"

namespace trafmat {
namespace {

using namespace std::chrono_literals;

constexpr ClockOffset kTrueOffset = 1'800'000'000'000'000;
constexpr ClockOffset kDay = 24h / 1us;
constexpr BootTime kNow = 100s;

void add_exact_sample(ClockSamples& samples, NodeId node, ClockOffset offset) {
  samples.add_sample(node, offset + (kNow / 1us), kNow, kNow);
}

TEST(ClockPeersTest, OneOfThreeHostsSuppliesAMinorityOfTheClocks) {
  for (NodeId host_size = 1; host_size <= 20; ++host_size) {
    for (const bool has_consecutive_ids : {false, true}) {
      const auto get_host = [&](NodeId node) {
        return has_consecutive_ids ? node / host_size : node % 3;
      };
      Placement placement;
      placement.feature_version = 5;
      for (NodeId node = 0; node < 3 * host_size; ++node) {
        placement.nodes.push_back({.id = node,
                                   .rpc_address = fmt::format("h{}:{}", get_host(node), node),
                                   .is_up = true});
      }
      for (const NodeInfo& node : placement.nodes) {
        std::vector<NodeId> clocks = select_clock_peers(placement, node.id);
        clocks.push_back(node.id);
        ASSERT_EQ(clocks.size(), std::min<std::size_t>(placement.nodes.size(), 9));
        for (NodeId host = 0; host < 3; ++host) {
          EXPECT_LT(2 * std::ranges::count(clocks, host, get_host), std::ssize(clocks));
        }
      }
    }
  }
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

TEST(ClockSamplesTest, HostThatStartsFirstIsNoMajority) {
  ClockSamples samples;
  samples.set_clock_count(9);
  for (NodeId node = 1; node <= 5; ++node) {
    add_exact_sample(samples, node, kTrueOffset + (node <= 2 ? kDay : 0));
    samples.select_offset(kTrueOffset + kDay, kNow);
    EXPECT_FALSE(samples.has_agreement()) << node;
  }
  EXPECT_EQ(samples.select_offset(kTrueOffset + kDay, kNow),
            kTrueOffset + ClockSamples::kTolerance);

  add_exact_sample(samples, 6, kTrueOffset);
  add_exact_sample(samples, 7, kTrueOffset);
  samples.select_offset(kTrueOffset + kDay, kNow);
  EXPECT_TRUE(samples.has_agreement());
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
