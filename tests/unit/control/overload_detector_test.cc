#include "control/load/overload_detector.h"

#include <gmock/gmock.h>

#include "control/membership/heartbeat_delays.h"
#include "control/placement/leader_assignment.h"
#include "unit/control/formed_placement.h"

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
      sample.link_delays = link_delays_;
      sample.failed_spill_nodes = failed_spill_nodes_;
      sample.writable_nodes = writable_nodes_;
      sample.is_recovering = is_recovering_;
      sample.worker_loads = worker_loads_;
      sample.recovering_nodes = recovering_nodes_;
      sample.stall_times = stall_times_;
      for (const auto& [node, load] : worker_loads_) {
        sample.utilizations[node] = std::max(sample.utilizations[node], load.utilization);
      }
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
  std::map<NodeId, double> link_delays_;
  std::set<NodeId> failed_spill_nodes_;
  std::set<NodeId> writable_nodes_;
  std::map<NodeId, WorkerLoad> worker_loads_;
  std::set<NodeId> recovering_nodes_;
  std::map<NodeId, double> stall_times_;
  bool is_recovering_ = false;
  OverloadDetector detector_;
  TimePoint now_;
};

TEST_F(OverloadDetectorTest, NodeThatStaysLateIsOverloadedWithinASecond) {
  delays_ = {{2, 0.6}, {5, 0.1}};
  EXPECT_THAT(run_for(1s), ElementsAre(2));
  EXPECT_EQ(placement_.find_node(2)->capacity_percent, 15U);
}

TEST_F(OverloadDetectorTest, StalledNodesAreOverloadedWhileTheyAreAMinority) {
  placement_ = create_formed_placement(std::vector<std::uint32_t>(8, 100), 1);
  delays_ = stall_times_ = {{3, 1}, {4, 1}, {5, 1}, {6, 1}, {7, 1}};
  EXPECT_THAT(run_for(10s), IsEmpty());
  delays_ = stall_times_ = {{5, 1}, {6, 1}, {7, 1}};
  EXPECT_THAT(run_for(250ms), ElementsAre(5, 6, 7));
}

TEST_F(OverloadDetectorTest, NodeIsLateFrom400Milliseconds) {
  delays_ = {{2, 0.41}, {5, 0.39}};
  EXPECT_THAT(run_for(750ms), IsEmpty());
  EXPECT_THAT(run_for(250ms), ElementsAre(2));
  EXPECT_THAT(run_for(20s), ElementsAre(2));
}

TEST_F(OverloadDetectorTest, NodeOfABusyClusterIsOverloadedOnlyAtThreeSeconds) {
  for (const NodeInfo& node : placement_.nodes) {
    utilizations_[node.id] = 0.8;
  }
  run_for(20s);
  delays_[2] = 2.9;
  EXPECT_THAT(run_for(10s), IsEmpty());
  delays_[2] = 3;
  EXPECT_THAT(run_for(1s), ElementsAre(2));
}

TEST_F(OverloadDetectorTest, FeedThatIsTooFastForAnyNodeMovesRarely) {
  placement_ = create_formed_placement(std::vector<std::uint32_t>(16, 100), 1);
  std::vector<int> move_seconds;
  for (int second = 0; second < 600; ++second) {
    const NodeId leader = placement_.get_log_leader(0);
    delays_ = {{leader, 1}};
    EXPECT_LE(run_for(1s).size(), 1U);
    if (placement_.get_log_leader(0) != leader) {
      move_seconds.push_back(second);
    }
  }
  EXPECT_THAT(move_seconds, ElementsAre(0, 160, 320, 480));
}

TEST_F(OverloadDetectorTest, FailedSpillOverloadsANodeOnlyIfAMajorityCanWrite) {
  placement_ = create_formed_placement({100, 100, 100}, 3);
  writable_nodes_ = {0, 1};
  EXPECT_THAT(run_for(10s), IsEmpty());
  failed_spill_nodes_ = {2};
  writable_nodes_ = {0};
  EXPECT_THAT(run_for(10s), IsEmpty());
  writable_nodes_ = {0, 1};
  EXPECT_THAT(run_for(250ms), ElementsAre(2));
  EXPECT_TRUE(placement_.get_owned_tiles(2).none());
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

TEST_F(OverloadDetectorTest, AtMostOneNodeInFourIsOverloaded) {
  delays_ = {{1, 1}, {2, 3}, {3, 2}};
  EXPECT_THAT(run_for(1s), ElementsAre(1, 2, 3));
  delays_ = {{4, 1}, {5, 2}};
  EXPECT_THAT(run_for(25s), ElementsAre(1, 2, 3, 5));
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

TEST_F(OverloadDetectorTest, NeitherAFailureNorAnOverloadProtectsAnotherLateNode) {
  placement_.find_node(9)->is_up = false;
  is_recovering_ = true;
  delays_[2] = delays_[15] = 0.3;
  EXPECT_THAT(run_for(1s), IsEmpty());
  delays_[2] = 1;
  EXPECT_THAT(run_for(500ms), IsEmpty());
  delays_[15] = 1;
  EXPECT_THAT(run_for(500ms), ElementsAre(2));
  EXPECT_THAT(run_for(500ms), ElementsAre(2, 15));
}

TEST_F(OverloadDetectorTest, OwnRebuildExcusesADelayOfUnderThreeSecondsUntilItEnds) {
  is_recovering_ = true;
  recovering_nodes_ = {2, 3};
  delays_ = {{2, 2.9}, {3, 2.9}};
  EXPECT_THAT(run_for(20s), IsEmpty());
  delays_[2] = 3;
  EXPECT_THAT(run_for(1s), ElementsAre(2));
  recovering_nodes_.clear();
  EXPECT_THAT(run_for(1s), ElementsAre(2, 3));
}

// The nodes have 8 workers, and use two processors.
class NodeSpeedTest : public OverloadDetectorTest {
 protected:
  static constexpr WorkerLoad kNormalLoad{.utilization = 0.35, .cpu_rate = 2};
  static constexpr WorkerLoad kOneCoreLoad{.utilization = 1, .cpu_rate = 0.5};

  NodeSpeedTest() {
    set_all_loads(kNormalLoad);
    run_for(1s);
  }

  void set_all_loads(WorkerLoad load) {
    for (const NodeInfo& node : placement_.nodes) {
      worker_loads_[node.id] = load;
    }
  }

  void set_load(NodeId node, WorkerLoad load, double delay) {
    worker_loads_[node] = load;
    delays_[node] = delay;
  }
};

TEST_F(NodeSpeedTest, SecondSlowNodeIsRelievedWithinASecondDuringItsOwnRebuild) {
  set_load(2, kOneCoreLoad, 0.2);
  ASSERT_THAT(run_for(750ms), ElementsAre(2));
  is_recovering_ = true;
  // The others wait for it, so it uses more CPU time than they do.
  set_all_loads({.utilization = 0.03, .cpu_rate = 0.2});
  set_load(3, kOneCoreLoad, 0.2);
  EXPECT_THAT(run_for(750ms), ElementsAre(2, 3));
}

TEST_F(NodeSpeedTest, SlowNodeWhoseWorkQueuesOnItsLoopsIsRelieved) {
  set_load(2, {.utilization = 0.6, .cpu_rate = 0.3}, 0);
  EXPECT_THAT(run_for(750ms), ElementsAre(2));
}

TEST_F(NodeSpeedTest, LateSuccessorsAreNotRelievedInTurn) {
  set_load(2, kOneCoreLoad, 0.2);
  ASSERT_THAT(run_for(750ms), ElementsAre(2));
  set_load(3, {.utilization = 1, .cpu_rate = 5}, 10);
  set_load(4, {.utilization = 1, .cpu_rate = 2}, 2.9);   // It has lost half of its processors.
  set_load(5, {.utilization = 0.5, .cpu_rate = 3}, 10);  // Its tile loop is the limit.
  recovering_nodes_ = {3, 4, 5};
  is_recovering_ = true;
  EXPECT_THAT(run_for(28s), ElementsAre(2));
  is_recovering_ = false;
  EXPECT_THAT(run_for(500ms), ElementsAre(2));
}

TEST_F(NodeSpeedTest, OnlyTheSuccessorAtHalfSpeedIsRelievedIfAllAre10SecondsLate) {
  set_load(2, kOneCoreLoad, 0.2);
  ASSERT_THAT(run_for(750ms), ElementsAre(2));
  set_load(3, {.utilization = 1, .cpu_rate = 5}, 10);
  set_load(4, {.utilization = 1, .cpu_rate = 2}, 10);
  set_load(5, {.utilization = 0.5, .cpu_rate = 3}, 10);
  recovering_nodes_ = {3, 4, 5};
  is_recovering_ = true;
  EXPECT_THAT(run_for(28s), ElementsAre(2, 4));
}

TEST_F(NodeSpeedTest, BusyNodeIsNotOverloadedUntilTheRebuildAfterAFailureEnds) {
  placement_.find_node(9)->is_up = false;
  is_recovering_ = true;
  set_load(2, {.utilization = 1, .cpu_rate = 5}, 10);
  EXPECT_THAT(run_for(120s), IsEmpty());
  is_recovering_ = false;
  EXPECT_THAT(run_for(1s), ElementsAre(2));
}

TEST_F(NodeSpeedTest, WeightMakesNoNodeSlow) {
  placement_.find_node(2)->weight = 1000;
  set_load(2, {.utilization = 0.9, .cpu_rate = 5}, 0);
  placement_.find_node(3)->weight = 20;
  set_load(3, {.utilization = 0.9, .cpu_rate = 1}, 0);
  EXPECT_THAT(run_for(20s), IsEmpty());
  EXPECT_EQ(placement_.find_node(2)->capacity_percent, 100U);
  EXPECT_EQ(placement_.find_node(3)->capacity_percent, 100U);
}

TEST_F(NodeSpeedTest, SmallNodesWithMatchingWeightsAreNotSlowIfHalfOfTheNodesAreLarge) {
  for (NodeInfo& node : placement_.nodes) {
    if (node.id % 2 == 0) {
      node.weight = kDefaultNodeWeight / 4;
      set_load(node.id, {.utilization = 0.35, .cpu_rate = 0.5}, 0);
    }
  }
  EXPECT_THAT(run_for(60s), IsEmpty());
}

TEST_F(NodeSpeedTest, NodesOfEqualSpeedAreNotSlowIfHalfOfThemHaveAHighWeight) {
  for (NodeInfo& node : placement_.nodes) {
    node.weight = (node.id % 2 == 0 ? 4 : 1) * kDefaultNodeWeight;
  }
  set_all_loads({.utilization = 0.6, .cpu_rate = 3.5});
  EXPECT_THAT(run_for(60s), IsEmpty());
}

TEST_F(NodeSpeedTest, SlowNodeOfThreeIsRelievedUnlessTheOthersAreBusy) {
  for (const double utilization : {0.68, 0.75}) {
    placement_ = create_formed_placement({100, 100, 100}, 3);
    detector_ = {};
    set_all_loads({.utilization = utilization, .cpu_rate = 6 * utilization});
    run_for(20s);
    set_load(1, kOneCoreLoad, 0.2);
    EXPECT_EQ(run_for(1s).size(), utilization < 0.7 ? 1U : 0U);
  }
}

TEST_F(NodeSpeedTest, SaturatedNodeBelowHalfSpeedLosesAllTilesInOneStep) {
  set_load(2, {.utilization = 1, .cpu_rate = 2.3}, 0.3);
  EXPECT_THAT(run_for(3s), ElementsAre(2));
  EXPECT_TRUE(placement_.planned_tiles.empty());
}

TEST_F(NodeSpeedTest, SaturatedNodeAboveHalfSpeedIsOverloadedOnceItAloneIsLate) {
  set_all_loads({.utilization = 0.5, .cpu_rate = 3});
  run_for(5s);
  set_load(2, {.utilization = 1, .cpu_rate = 3.4}, 0.3);
  EXPECT_THAT(run_for(5s), IsEmpty());
  delays_[2] = 0.5;
  EXPECT_THAT(run_for(1s), ElementsAre(2));
}

TEST_F(NodeSpeedTest, LoadedNodeAtHalfSpeedLosesItsLogsWithinASecondAndKeepsItsTiles) {
  placement_.feature_version = 5;
  run_for(5s);
  const Placement initial = placement_;
  const NodeId node = placement_.publisher;
  const auto count_feeds = [&] {
    return std::ranges::count(placement_.feeds, node, &FeedInfo::leader);
  };
  set_load(node, {.utilization = 0.4, .cpu_rate = 1.2}, 0.1);
  run_for(5s);
  EXPECT_EQ(placement_, initial);

  set_load(node, {.utilization = 0.7, .cpu_rate = 2.1}, 0.1);
  for (const Duration duration : {1s, 60s}) {
    EXPECT_THAT(run_for(duration), IsEmpty());
    EXPECT_EQ(count_feeds(), 0);
    EXPECT_NE(placement_.publisher, node);
  }
  set_load(node, kNormalLoad, 0);
  run_for(19s);
  EXPECT_EQ(count_feeds(), 0);
  run_for(2s);
  EXPECT_GT(count_feeds(), 0);
  EXPECT_EQ(placement_.tile_owners, initial.tile_owners);
  EXPECT_THAT(placement_.planned_tiles, IsEmpty());
}

TEST_F(NodeSpeedTest, MostNodesKeepTheirLogsWhicheverAreSlowInTurn) {
  placement_.feature_version = 5;
  run_for(5s);
  for (NodeId node = 0; node < 16; ++node) {
    set_all_loads(kNormalLoad);
    set_load(node, {.utilization = 0.7, .cpu_rate = 2.1}, 0.1);
    run_for(1s);
  }
  EXPECT_EQ(std::ranges::count_if(placement_.nodes, is_lagging), 7);
}

TEST_F(NodeSpeedTest, LightlyLoadedNodeJustBelowAThirdOfTheSpeedIsRelievedLater) {
  set_load(2, {.utilization = 0.2, .cpu_rate = 0.35}, 0.3);
  EXPECT_THAT(run_for(10s), IsEmpty());
  EXPECT_THAT(run_for(15s), ElementsAre(2));
}

TEST_F(NodeSpeedTest, NodeThatHasOverAThirdOfTheSpeedOrRecoversKeepsItsRoles) {
  set_load(2, {.utilization = 0.2, .cpu_rate = 0.4}, 0.3);
  for (int round = 0; round < 240; ++round) {
    set_load(3, round % 2 == 0 ? kOneCoreLoad : kNormalLoad, 0.3);
    EXPECT_THAT(run_for(500ms), IsEmpty());
  }
}

TEST_F(NodeSpeedTest, NodeWithMoreWorkThanItsPeersHadIsNotSlow) {
  set_all_loads({.utilization = 0.01, .cpu_rate = 0.08});
  run_for(300s);
  set_load(2, kOneCoreLoad, 2);
  EXPECT_THAT(run_for(10s), IsEmpty());
}

TEST_F(NodeSpeedTest, LateResponsesDoNotHideALowSpeed) {
  set_load(2, kOneCoreLoad, 0.3);
  run_for(250ms);
  worker_loads_.erase(2);
  EXPECT_THAT(run_for(500ms), ElementsAre(2));
}

TEST_F(NodeSpeedTest, SecondNodeRelievesOnlyASlowPublisher) {
  const std::vector<NodeId> nodes = list_publisher_check_nodes(placement_);
  ASSERT_EQ(nodes.at(0), placement_.publisher);
  set_load(nodes[0], kOneCoreLoad, 0.2);
  set_load(nodes[2], kOneCoreLoad, 0.2);
  for (const Duration time : {0ms, 250ms, 500ms}) {
    EXPECT_FALSE(placement_.is_node_overloaded(nodes[0]));
    detector_.check_publisher({.delays = delays_, .worker_loads = worker_loads_}, now_ + time,
                              placement_);
  }
  EXPECT_TRUE(placement_.is_node_overloaded(nodes[0]));
  EXPECT_FALSE(placement_.is_node_overloaded(nodes[2]));
}

TEST_F(NodeSpeedTest, SharesOfSaturatedNodesFollowTheirSpeedsDuringARebuildAndAMove) {
  placement_.find_node(9)->is_up = false;
  is_recovering_ = true;
  for (const NodeId node : {1, 5, 10, 13}) {
    set_load(node, {.utilization = 1, .cpu_rate = 2.3}, 2);
  }
  set_load(3, {.utilization = 1, .cpu_rate = 5}, 2);
  EXPECT_THAT(run_for(3s), IsEmpty());
  const Placement reduced = placement_;
  for (const NodeInfo& node : placement_.nodes) {
    const bool is_reduced = std::set<NodeId>{1, 5, 10, 13}.contains(node.id);
    EXPECT_NEAR(node.capacity_percent, is_reduced ? 43 : 100, 3) << node.id;
  }
  EXPECT_FALSE(placement_.planned_tiles.empty());
  run_for(20s);
  EXPECT_EQ(placement_, reduced);
}

TEST_F(NodeSpeedTest, ShareOfANodeWithASaturatedTileLoopFollowsItsSpeed) {
  placement_.find_node(9)->is_up = false;
  is_recovering_ = true;
  recovering_nodes_ = {2};
  set_load(2, {.utilization = 0.45, .cpu_rate = 1.05}, 2);
  EXPECT_THAT(run_for(5s), IsEmpty());
  EXPECT_EQ(placement_.find_node(2)->capacity_percent, 100U);
  utilizations_[2] = 0.96;  // Its deliveries take 2 s.
  EXPECT_THAT(run_for(3s), IsEmpty());
  EXPECT_NEAR(placement_.find_node(2)->capacity_percent, 41, 3);
}

TEST_F(NodeSpeedTest, NothingMovesUntilTheOtherNodesHaveRoom) {
  set_all_loads({.utilization = 0.9, .cpu_rate = 5});
  run_for(10s);
  set_load(3, kOneCoreLoad, 10);
  set_load(2, {.utilization = 1, .cpu_rate = 2.3}, 2);
  const Placement initial = placement_;
  run_for(20s);
  EXPECT_EQ(placement_, initial);

  set_all_loads({.utilization = 0.1, .cpu_rate = 0.6});  // They wait for node 3.
  set_load(3, kOneCoreLoad, 10);
  delays_.erase(2);
  EXPECT_THAT(run_for(1s), ElementsAre(3));
}

TEST_F(NodeSpeedTest, SlowNodeIsRelievedAfterAQuarterOfTheNodesWereLate) {
  delays_ = {{1, 1}, {2, 1}, {3, 1}, {4, 1}};
  ASSERT_EQ(run_for(1s).size(), 4U);
  set_load(5, kOneCoreLoad, 0.2);
  EXPECT_EQ(run_for(750ms).size(), 5U);
}

class LargeClusterOverloadTest : public OverloadDetectorTest {
 protected:
  LargeClusterOverloadTest() {
    placement_ = create_formed_placement(std::vector<std::uint32_t>(400, 100), 64);
    is_recovering_ = true;
  }
};

TEST_F(LargeClusterOverloadTest, RebuildProtectsOnlyTheNodesThatRebuild) {
  recovering_nodes_ = {235, 285};
  delays_ = {{85, 0.6}, {235, 0.6}};
  link_delays_ = {{135, 0.15}, {285, 0.15}};
  EXPECT_THAT(run_for(1s), ElementsAre(85));
  EXPECT_THAT(run_for(20s), ElementsAre(85, 135));
}

TEST_F(LargeClusterOverloadTest, DelaysOverloadOneNodeIn16AtOnceAndThenOneEvery40Seconds) {
  for (NodeId node = 100; node < 160; ++node) {
    delays_[node] = 0.6;
  }
  EXPECT_EQ(run_for(1s).size(), 8U);
  EXPECT_EQ(run_for(20s).size(), 400U / 16);
  EXPECT_EQ(run_for(25s).size(), 1U);
}

TEST_F(LargeClusterOverloadTest, NoNodeIsRelievedWhileMostAreLate) {
  for (const NodeInfo& node : placement_.nodes) {
    delays_[node.id] = 0.5;
    worker_loads_[node.id] = {.utilization = 0.6, .cpu_rate = node.id % 4 == 0 ? 0.01 : 0.1};
  }
  const Placement initial = placement_;
  run_for(5s);
  EXPECT_EQ(placement_, initial);
}

TEST_F(LargeClusterOverloadTest, PlannedMoveProtectsOnlyTheLinksOfItsReceivers) {
  placement_.find_node(100)->capacity_percent = 15;
  assign_roles(placement_);
  const NodeId receiver = placement_.planned_tiles.begin()->second;
  link_delays_ = {{receiver, 0.15}, {135, 0.15}};
  EXPECT_THAT(run_for(6s), ElementsAre(135));
}

TEST_F(OverloadDetectorTest, RebuildThatDelaysManyNodesOverloadsNone) {
  placement_.find_node(9)->is_up = false;
  is_recovering_ = true;
  delays_ = {{2, 1.9}, {3, 0.5}, {4, 0.5}, {5, 0.5}, {6, 0.5}};
  EXPECT_THAT(run_for(120s), IsEmpty());
}

TEST_F(OverloadDetectorTest, NodeThatDelaysARebuildIsNotOverloadedWhileTheOthersAreBusy) {
  placement_.find_node(9)->is_up = false;
  is_recovering_ = true;
  delays_[2] = 1;
  for (const NodeId node : placement_.get_up_nodes()) {
    utilizations_[node] = 0.8;
  }
  EXPECT_THAT(run_for(20s), IsEmpty());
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

// Each node sends heartbeats to its two successors.
DeliveryTimes make_heartbeat_delays(NodeId node_count, NodeId slow_node, double seconds) {
  DeliveryTimes delays;
  for (NodeId sender = 0; sender < node_count; ++sender) {
    for (const NodeId distance : {1, 2}) {
      if (const NodeId receiver = (sender + distance) % node_count; receiver != sender) {
        delays[{sender, receiver}] = sender == slow_node || receiver == slow_node ? seconds : 0.001;
      }
    }
  }
  return delays;
}

TEST_F(OverloadDetectorTest, NodeWithACongestedLinkIsOverloadedWithoutALateTransfer) {
  for (const NodeId node_count : {3, 4, 5, 16}) {
    placement_ = create_formed_placement(std::vector<std::uint32_t>(node_count, 100), 1);
    detector_ = {};
    link_delays_ = compute_link_delays(make_heartbeat_delays(node_count, 1, 0.05));
    EXPECT_THAT(run_for(5s), IsEmpty());
    EXPECT_THAT(run_for(1s), ElementsAre(1));
  }
}

TEST_F(OverloadDetectorTest, CongestionThatIsBriefOrSharedOrPartOfARebuildOverloadsNoNode) {
  for (int round = 0; round < 10; ++round) {
    link_delays_[2] = round % 2 == 0 ? 0.2 : 0;
    EXPECT_THAT(run_for(round % 2 == 0 ? 5s : 250ms), IsEmpty());
  }
  link_delays_ = {{0, 0.01}, {1, 0.01}, {2, 0.07}, {3, 0.01}, {4, 0.01}};
  EXPECT_THAT(run_for(20s), IsEmpty());
  link_delays_ = {{2, 0.2}};
  recovering_nodes_ = {2};
  is_recovering_ = true;
  EXPECT_THAT(run_for(20s), IsEmpty());
}

TEST_F(OverloadDetectorTest, LastOfSeveralSaturatedLinksIsOverloadedOnlyAfterAMinute) {
  placement_ = create_formed_placement(std::vector<std::uint32_t>(3, 100), 1);
  link_delays_ = {{0, 0.1}, {1, 0.1}, {2, 0.1}};
  EXPECT_THAT(run_for(10s), IsEmpty());
  link_delays_ = {{2, 0.1}};
  EXPECT_THAT(run_for(59s), IsEmpty());
  EXPECT_THAT(run_for(2s), ElementsAre(2));
}

TEST_F(OverloadDetectorTest, FluctuatingDelayOfALossyLinkIsOneCongestion) {
  link_delays_[2] = 0.03;
  EXPECT_THAT(run_for(1s), IsEmpty());
  link_delays_[2] = 0.01;
  EXPECT_THAT(run_for(5s), IsEmpty());
  link_delays_[2] = 0.03;
  EXPECT_THAT(run_for(250ms), ElementsAre(2));
}

TEST_F(OverloadDetectorTest, CongestedNodeIsNotExemptAfterItsOwnFailure) {
  placement_.find_node(2)->is_up = false;
  EXPECT_THAT(run_for(250ms), IsEmpty());
  placement_.find_node(2)->is_up = true;
  link_delays_ = {{2, 0.1}};
  assign_roles(placement_);
  apply_planned_moves(placement_);
  EXPECT_THAT(run_for(6s), ElementsAre(2));
}

TEST(LinkDelayTest, DelayOfOnePathOrOfIncomingHeartbeatsIsNoLinkDelay) {
  EXPECT_THAT(compute_link_delays(make_heartbeat_delays(2, 1, 0.1)), IsEmpty());
  DeliveryTimes delays = make_heartbeat_delays(3, kNoNode, 0);
  delays[{0, 1}] = delays[{2, 1}] = 0.1;  // Node 1 pauses.
  EXPECT_THAT(compute_link_delays(delays), testing::Each(testing::Pair(testing::_, 0.001)));
  delays = make_heartbeat_delays(3, kNoNode, 0);
  delays[{0, 1}] = delays[{1, 0}] = 0.1;
  EXPECT_THAT(compute_link_delays(delays), testing::Each(testing::Pair(testing::_, 0.001)));
}

TEST(LinkDelayTest, RetransmittedDeliveryOfALossySenderDoesNotCountForItsReceiver) {
  const DeliveryTimes times = {{{2, 0}, 2}, {{2, 1}, 0.01}};
  for (const NodeId lossy_node : {0, 2}) {
    LoadSample sample;
    sample.link_delays = compute_link_delays(make_heartbeat_delays(3, lossy_node, 0.01));
    add_delivery_times(times, times, sample);
    EXPECT_DOUBLE_EQ(sample.delays[0], lossy_node == 0 ? 1.96 : 0);
  }
}

TEST(LinkDelayTest, HeartbeatDelayExcludesConstantLatencyAndOldHeartbeats) {
  HeartbeatDelays delays;
  TimePoint now;
  const auto record_heartbeats = [&](int count, Duration round_trip_time) {
    for (int index = 0; index < count; ++index) {
      now += 125ms;
      delays.record_heartbeat(1, now - round_trip_time, now);
    }
    return delays.get_delay_seconds(1, now);
  };
  EXPECT_EQ(record_heartbeats(100, 80ms), 0);
  EXPECT_DOUBLE_EQ(record_heartbeats(1, 2s), 0.01);
  EXPECT_DOUBLE_EQ(record_heartbeats(10, 180ms), 0.05);
  EXPECT_EQ(delays.get_delay_seconds(1, now + 4s), 0);
  EXPECT_EQ(record_heartbeats(15, 180ms), 0);
  EXPECT_EQ(delays.get_delay_seconds(2, now), 0);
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
