#include "cluster/load/overload_detector.h"

#include <gmock/gmock.h>

#include "cluster/formed_placement.h"

namespace trafmat {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

class OverloadDetectorTest : public testing::Test {
 protected:
  // Samples every 250 ms, and returns the overloaded nodes. A node without roles has no delay.
  std::vector<NodeId> run_for(Duration duration) {
    for (const TimePoint end = now_ + duration; now_ < end; now_ += 250ms) {
      LoadSample sample;
      sample.delays = delays_;
      sample.utilizations = utilizations_;
      sample.is_recovering = is_recovering_;
      std::erase_if(sample.delays,
                    [&](const auto& entry) { return placement_.is_node_overloaded(entry.first); });
      detector_.update_placement(sample, now_, placement_);
      assign_roles(placement_);
    }
    std::vector<NodeId> nodes = placement_.get_up_nodes();
    std::erase_if(nodes, [&](NodeId node) { return !placement_.is_node_overloaded(node); });
    return nodes;
  }

  Placement placement_ = create_formed_placement(std::vector<std::uint32_t>(16, 100), 64);
  std::map<NodeId, double> delays_;
  std::map<NodeId, double> utilizations_;
  bool is_recovering_ = false;
  OverloadDetector detector_;
  TimePoint now_;
};

TEST_F(OverloadDetectorTest, NodeThatStaysLateIsOverloadedWithinASecond) {
  delays_ = {{2, 0.6}, {5, 0.1}};
  EXPECT_THAT(run_for(1s), ElementsAre(2));
  EXPECT_EQ(placement_.find_node(2)->capacity_percent, 15U);
}

TEST_F(OverloadDetectorTest, SuddenDelayOverloadsANodeFromHalfASecond) {
  delays_ = {{2, 0.51}, {5, 0.49}};
  EXPECT_THAT(run_for(750ms), IsEmpty());
  EXPECT_THAT(run_for(250ms), ElementsAre(2));
}

TEST_F(OverloadDetectorTest, SlowlyGrowingDelayOverloadsANodeOnlyAtASecond) {
  delays_[2] = 0.3;
  EXPECT_THAT(run_for(10s), IsEmpty());
  delays_[2] = 0.9;
  EXPECT_THAT(run_for(10s), IsEmpty());
  delays_[2] = 1;
  EXPECT_THAT(run_for(250ms), ElementsAre(2));
}

TEST_F(OverloadDetectorTest, NodeOfABusyClusterIsOverloadedOnlyAtThreeSeconds) {
  for (const NodeInfo& node : placement_.nodes) {
    utilizations_[node.id] = 0.8;
  }
  run_for(20s);
  delays_[2] = 2.9;
  EXPECT_THAT(run_for(10s), IsEmpty());
  delays_[2] = 3;
  EXPECT_THAT(run_for(250ms), ElementsAre(2));
}

TEST_F(OverloadDetectorTest, FeedThatIsTooFastForAnyNodeStaysWithItsSecondLeader) {
  placement_ = create_formed_placement(std::vector<std::uint32_t>(16, 100), 1);
  const NodeId first_leader = placement_.get_log_leader(0);
  delays_ = {{first_leader, 1}};
  EXPECT_THAT(run_for(1s), ElementsAre(first_leader));

  const NodeId second_leader = placement_.get_log_leader(0);
  placement_.find_node(second_leader)->capacity_percent = 15;
  delays_ = {{second_leader, 1}};
  run_for(2min);
  EXPECT_EQ(placement_.get_log_leader(0), second_leader);
}

TEST_F(OverloadDetectorTest, ShortDisturbancesOverloadNoNode) {
  for (int round = 0; round < 10; ++round) {
    delays_[2] = round % 2 == 0 ? 5 : 0;
    EXPECT_THAT(run_for(750ms), IsEmpty());
  }
}

TEST_F(OverloadDetectorTest, DelayOfManyNodesOverloadsNone) {
  for (NodeId node = 0; node < 6; ++node) {
    delays_[node] = 1 + (0.5 * node);
  }
  EXPECT_THAT(run_for(10s), IsEmpty());
}

TEST_F(OverloadDetectorTest, AtMostOneNodeInEightIsOverloaded) {
  delays_ = {{1, 1}, {2, 3}, {3, 2}};
  EXPECT_THAT(run_for(10s), ElementsAre(2, 3));
}

TEST_F(OverloadDetectorTest, NodeThatIsLateAgainStaysOverloadedTwiceAsLong) {
  delays_[2] = 1;
  EXPECT_THAT(run_for(30s), ElementsAre(2));
  EXPECT_THAT(run_for(1s), IsEmpty());
  EXPECT_THAT(run_for(1s), ElementsAre(2));
  delays_.clear();
  EXPECT_THAT(run_for(59s), ElementsAre(2));
  EXPECT_THAT(run_for(2s), IsEmpty());
}

TEST_F(OverloadDetectorTest, FeedThatDelaysItsLeaderDoesNotOverloadTheNextOneAtOnce) {
  const NodeId first_leader = placement_.get_log_leader(0);
  for (int second = 0; second < 25; ++second) {
    delays_ = {{placement_.get_log_leader(0), 1}};
    EXPECT_THAT(run_for(1s), ElementsAre(first_leader));
  }
}

TEST_F(OverloadDetectorTest, OverloadThatWasNotCommittedIsRepeatedWithTheSameHoldTime) {
  const NodeId leader = placement_.get_log_leader(0);
  const Placement committed = placement_;
  delays_[leader] = 1;
  ASSERT_THAT(run_for(1s), ElementsAre(leader));
  placement_ = committed;
  EXPECT_THAT(run_for(250ms), ElementsAre(leader));
  delays_.clear();
  EXPECT_THAT(run_for(31s), IsEmpty());
}

TEST_F(OverloadDetectorTest, NoNodeIsOverloadedWhileTheTilesOfAnotherAreRebuilt) {
  placement_.find_node(9)->is_up = false;
  delays_[2] = 1;
  EXPECT_THAT(run_for(15s), IsEmpty());
  EXPECT_THAT(run_for(1s), ElementsAre(2));
  delays_[15] = 1;
  is_recovering_ = true;
  EXPECT_THAT(run_for(15s), ElementsAre(2));
  is_recovering_ = false;
  EXPECT_THAT(run_for(1s), ElementsAre(2, 15));
}

TEST_F(OverloadDetectorTest, SlowRebuildIsNotRestartedByAnOverload) {
  placement_.find_node(9)->is_up = false;
  is_recovering_ = true;
  delays_[2] = 1;
  EXPECT_THAT(run_for(120s), IsEmpty());
  is_recovering_ = false;
  EXPECT_THAT(run_for(1s), ElementsAre(2));
}

TEST_F(OverloadDetectorTest, BusyNodeThatAloneDelaysARebuildIsOverloaded) {
  placement_.find_node(9)->is_up = false;
  is_recovering_ = true;
  delays_ = {{2, 0.25}, {3, 0.01}};
  utilizations_ = {{2, 1}, {3, 0.5}};
  EXPECT_THAT(run_for(15s), IsEmpty());
  EXPECT_THAT(run_for(1s), ElementsAre(2));
}

TEST_F(OverloadDetectorTest, RebuildThatDelaysSeveralBusyNodesOverloadsNone) {
  placement_.find_node(9)->is_up = false;
  is_recovering_ = true;
  delays_ = {{2, 2}, {3, 0.5}};
  utilizations_ = {{2, 1}, {3, 1}};
  EXPECT_THAT(run_for(120s), IsEmpty());
}

TEST_F(OverloadDetectorTest, StragglerIsNotOverloadedWhileTheOthersAreBusy) {
  placement_.find_node(9)->is_up = false;
  is_recovering_ = true;
  delays_[2] = 1;
  for (const NodeId node : placement_.get_up_nodes()) {
    utilizations_[node] = 0.8;
  }
  EXPECT_THAT(run_for(20s), IsEmpty());
}

TEST_F(OverloadDetectorTest, RebuildAfterAnOverloadHasNoFurtherStraggler) {
  is_recovering_ = true;
  delays_ = {{2, 0.25}};
  utilizations_ = {{2, 1}};
  EXPECT_THAT(run_for(10s), ElementsAre(2));
  run_for(40s);
  delays_ = {{3, 0.25}};
  utilizations_ = {{3, 1}};
  EXPECT_THAT(run_for(20s), IsEmpty());
}

TEST_F(OverloadDetectorTest, StragglerIsOverloadedAfterAShortRebuild) {
  placement_.find_node(9)->is_up = false;
  is_recovering_ = true;
  delays_ = {{2, 0.25}};
  utilizations_ = {{2, 1}};
  EXPECT_THAT(run_for(10s), IsEmpty());
  is_recovering_ = false;
  EXPECT_THAT(run_for(6s), ElementsAre(2));
}

TEST_F(OverloadDetectorTest, SlowLinkIsAttributedToItsNodeWithFewPeers) {
  struct Scenario {
    DeliveryTimes times;
    DeliveryTimes idle_times;
  };
  // Node 2 is slow: in a cluster of three, as the receiver of one feed, and as its sender.
  for (auto [times, latest_times] : std::vector<Scenario>{
           {{{{0, 2}, 2}, {{1, 2}, 2}, {{2, 0}, 1}, {{2, 1}, 3}, {{0, 1}, 0.01}, {{1, 0}, 0.01}}},
           {{{{0, 2}, 2}}, {{{0, 1}, 0.01}, {{0, 3}, 0.01}}},
           {{{{2, 0}, 1}, {{2, 1}, 3}}}}) {
    latest_times.insert(times.begin(), times.end());
    LoadSample sample;
    add_delivery_times(times, latest_times, sample);
    placement_ = create_formed_placement(std::vector<std::uint32_t>(3, 100), 1);
    detector_ = {};
    delays_ = sample.delays;
    EXPECT_THAT(run_for(2s), ElementsAre(2));
  }
}

TEST_F(OverloadDetectorTest, OverloadFromAnotherPublisherEnds) {
  placement_.find_node(4)->is_overloaded = true;
  EXPECT_THAT(run_for(29s), ElementsAre(4));
  EXPECT_THAT(run_for(2s), IsEmpty());
}

TEST_F(OverloadDetectorTest, LastNodeIsNeverOverloaded) {
  for (const std::size_t node_count : {1, 2}) {
    placement_ = create_formed_placement(std::vector<std::uint32_t>(node_count, 100), 1);
    delays_ = {{0, 10}, {1, 1}};
    EXPECT_EQ(run_for(10s).size(), node_count - 1);
  }
}

}  // namespace
}  // namespace trafmat
