#include "control/membership/failure_detector.h"

#include <gmock/gmock.h>

#include <functional>

#include "control/placement/cells.h"
#include "control/placement/placement_changes.h"
#include "support/seeds.h"

namespace trafmat {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

// Runs one FailureDetector per node in simulated time. Verdicts are committed instantly.
class DetectorSimulation {
 public:
  // Each `zone_size` consecutive nodes form a zone, unless it is 0.
  explicit DetectorSimulation(NodeId node_count, std::uint64_t seed = 1, NodeId zone_size = 0) {
    auto placement = std::make_shared<Placement>(create_initial_placement(node_count, 16));
    for (NodeId id = 0; id < node_count; ++id) {
      apply_node_join(*placement, {.id = id,
                                   .incarnation = 1,
                                   .zone = zone_size == 0 ? "" : std::to_string(id / zone_size)});
    }
    assign_cells(*placement);
    placement_ = placement;
    std::mt19937_64 random(seed);
    for (NodeId id = 0; id < node_count; ++id) {
      detectors_.emplace_back(ClusterConfig{.node_id = id}, 1, placement_, random());
      const Duration phase(random() % config_.heartbeat_interval.count());
      schedule_event(id, phase, [this, id] { schedule_tick(id); });
    }
  }

  void run_for(Duration duration) {
    end_time_ = now_ + duration;
    while (events_.begin()->first <= end_time_) {
      const auto event = events_.extract(events_.begin());
      now_ = event.key();
      event.mapped()();
    }
    now_ = end_time_;
  }

  // Like run_for(), with two etcd polls per second on each node.
  void run_with_etcd_polls(Duration duration) {
    for (const Duration end_time = now_ + duration; now_ < end_time; run_for(500ms)) {
      for (NodeId id = 0; id < detectors_.size(); ++id) {
        detectors_[id].record_etcd_poll(!nodes_without_etcd.contains(id));
      }
    }
  }

  void finish_startup() { run_for(config_.startup_timeout + 1s); }

  [[nodiscard]] std::vector<NodeId> get_down_nodes() const {
    std::vector<NodeId> ids;
    for (const NodeInfo& node : placement_->nodes) {
      if (!node.is_up) {
        ids.push_back(node.id);
      }
    }
    return ids;
  }

  void mark_overloaded(NodeId id) {
    auto next = std::make_shared<Placement>(*placement_);
    next->find_node(id)->is_overloaded = true;
    install_placement(std::move(next));
  }

  void rejoin_node(NodeId id, bool has_restarted = false) {
    auto next = std::make_shared<Placement>(*placement_);
    next->find_node(id)->incarnation += has_restarted ? 1 : 0;
    next->find_node(id)->is_up = true;
    next->writer = id;
    install_placement(std::move(next));
  }

  [[nodiscard]] const PlacementPtr& get_placement() const { return placement_; }
  FailureDetector& get_detector(NodeId id) { return detectors_[id]; }

  std::set<NodeId> crashed_nodes;  // Refuse connections.
  std::set<NodeId> paused_nodes;
  std::set<NodeId> nodes_without_etcd;
  std::function<bool(NodeId, NodeId)> is_blocked = [](NodeId, NodeId) { return false; };
  // Whether the second node answers calls of the first on other connections than the heartbeats'.
  std::function<bool(NodeId, NodeId)> has_responses = [](NodeId, NodeId) { return false; };
  // By how much the probes of a node are answered late.
  std::function<Duration(NodeId)> get_probe_delay = [](NodeId) { return Duration::zero(); };
  std::size_t message_count = 0;
  std::map<NodeId, std::size_t> probe_counts;  // By witness.

 private:
  [[nodiscard]] bool is_stopped(NodeId id) const {
    return crashed_nodes.contains(id) || paused_nodes.contains(id);
  }

  [[nodiscard]] bool can_call(NodeId source, NodeId target) const {
    return !is_stopped(target) && !is_blocked(source, target);
  }

  [[nodiscard]] Duration get_call_duration(NodeId source, NodeId target, Duration timeout) const {
    return can_call(source, target) || crashed_nodes.contains(target) ? 1ms : timeout;
  }

  // Faults change only between calls of run_for(), so polls before its end or `deadline` are
  // skipped.
  [[nodiscard]] Duration get_poll_delay(Duration interval,
                                        Duration deadline = Duration::max()) const {
    return interval * (((std::min(end_time_, deadline - Duration(1)) - now_) / interval) + 1);
  }

  // Runs `action` on node `id` after `delay`, or once the node is no longer stopped.
  void schedule_event(NodeId id, Duration delay, const std::function<void()>& action) {
    events_.emplace(now_ + delay, [this, id, action] {
      if (is_stopped(id)) {
        schedule_event(id, get_poll_delay(10ms), action);
      } else {
        action();
        execute_actions(id);
      }
    });
  }

  void schedule_tick(NodeId id) {
    schedule_event(id, config_.heartbeat_interval, [this, id, start_time = now_] {
      detectors_[id].advance_time(now_ - start_time, [&](NodeId peer) {
        return has_responses(id, peer) ? std::optional(Duration::zero()) : std::nullopt;
      });
      schedule_tick(id);
    });
  }

  void deliver_heartbeat(NodeId source, NodeId target, Duration start_time, Duration delay = 5ms) {
    const Duration deadline = start_time + (4 * detectors_[source].get_timeout(target));
    schedule_event(source, delay, [=, this] {
      HeartbeatOutcome outcome = HeartbeatOutcome::kTimedOut;
      if (can_call(source, target)) {
        detectors_[target].record_incoming_heartbeat(source);
        outcome = nodes_without_etcd.contains(target) ? HeartbeatOutcome::kAnsweredWithoutEtcd
                                                      : HeartbeatOutcome::kAnswered;
      } else if (crashed_nodes.contains(target)) {
        outcome = HeartbeatOutcome::kConnectionFailed;
      } else if (now_ < deadline) {
        deliver_heartbeat(source, target, start_time, get_poll_delay(5ms, deadline));
        return;
      }
      detectors_[source].record_heartbeat_outcome(target, outcome, now_ - start_time);
    });
  }

  void deliver_probe(NodeId source, const IndirectProbe& probe) {
    ProbeOutcome outcome = ProbeOutcome::kNoAnswer;
    Duration delay = get_call_duration(source, probe.witness, config_.failure_timeout);
    if (can_call(source, probe.witness)) {
      delay += get_call_duration(probe.witness, probe.target, config_.failure_timeout / 2);
      outcome = can_call(probe.witness, probe.target) ? ProbeOutcome::kReachable
                                                      : ProbeOutcome::kUnreachable;
      if (outcome == ProbeOutcome::kReachable && nodes_without_etcd.contains(probe.target)) {
        outcome = ProbeOutcome::kReachableWithoutEtcd;
      }
    }
    ++probe_counts[probe.witness];
    if (const Duration excess = get_probe_delay(source); outcome != ProbeOutcome::kNoAnswer) {
      delay += excess;
      const bool is_busy =
          outcome == ProbeOutcome::kUnreachable && has_responses(probe.witness, probe.target);
      schedule_event(source, delay, [=, this] {
        detectors_[source].record_answer_delay(probe.witness, excess);
        if (is_busy) {
          detectors_[source].record_busy_report(probe.target);
        }
      });
    }
    if (const Duration timeout = detectors_[source].get_timeout(probe.target); delay > timeout) {
      delay = timeout;
      outcome = ProbeOutcome::kNoAnswer;
    }
    schedule_event(source, delay,
                   [=, this] { detectors_[source].record_probe_outcome(probe, outcome); });
  }

  void execute_actions(NodeId id) {
    const DetectorActions actions = detectors_[id].take_actions();
    message_count += actions.heartbeats.size() + actions.probes.size();
    for (const NodeId target : actions.heartbeats) {
      deliver_heartbeat(id, target, now_);
    }
    for (const IndirectProbe& probe : actions.probes) {
      deliver_probe(id, probe);
    }
    if (const DetectorVerdict verdict = detectors_[id].get_verdict();
        !verdict.is_empty() && !nodes_without_etcd.contains(id)) {
      auto next = std::make_shared<Placement>(*placement_);
      apply_verdict(*next, id, verdict);
      next->writer = id;
      install_placement(std::move(next));
    }
  }

  void install_placement(std::shared_ptr<Placement> next) {
    ++next->version;
    placement_ = std::move(next);
    for (FailureDetector& detector : detectors_) {
      detector.set_placement(placement_);
    }
  }

  const ClusterConfig config_;
  PlacementPtr placement_;
  std::vector<FailureDetector> detectors_;
  std::multimap<Duration, std::function<void()>> events_;
  Duration now_{};
  Duration end_time_{};  // Of the current run_for().
};

class FailureDetectorTest : public testing::TestWithParam<NodeId> {
 protected:
  FailureDetectorTest() { simulation_.finish_startup(); }

  // Expects that node 1 is down within `duration`, and that no other node follows.
  void expect_failure_within(Duration duration) {
    simulation_.run_for(duration);
    EXPECT_THAT(simulation_.get_down_nodes(), ElementsAre(1));
    simulation_.run_for(10s);
    EXPECT_THAT(simulation_.get_down_nodes(), ElementsAre(1));
  }

  DetectorSimulation simulation_{GetParam()};
};

INSTANTIATE_TEST_SUITE_P(NodeCounts, FailureDetectorTest, testing::Values(3, 4, 6, 400));

TEST_P(FailureDetectorTest, IdleNodeSendsSixteenMessagesPerSecond) {
  simulation_.message_count = 0;
  simulation_.run_for(1s);
  EXPECT_EQ(simulation_.message_count, 16 * GetParam());
}

TEST_P(FailureDetectorTest, RefusedConnectionsBypassTheTimeout) {
  simulation_.crashed_nodes = {1};
  expect_failure_within(150ms);
}

TEST_P(FailureDetectorTest, PausedNodeFailsAfterTheTimeout) {
  simulation_.paused_nodes = {1};
  expect_failure_within(650ms);
}

TEST_P(FailureDetectorTest, RepeatedShortPausesAreTolerated) {
  for (int pause = 0; pause < 10; ++pause) {
    simulation_.paused_nodes = {1};
    simulation_.run_for(470ms);
    simulation_.paused_nodes = {};
    simulation_.run_for(17ms);
  }
  EXPECT_THAT(simulation_.get_down_nodes(), IsEmpty());
}

TEST_P(FailureDetectorTest, StallOfAllNodesIsToleratedAlthoughOneResumesLate) {
  for (NodeId id = 0; id < GetParam(); ++id) {
    simulation_.paused_nodes.insert(id);
  }
  simulation_.run_for(3s);
  simulation_.paused_nodes = {1};
  simulation_.run_for(1s);
  EXPECT_THAT(simulation_.get_down_nodes(), IsEmpty());
  expect_failure_within(2s);
}

TEST_P(FailureDetectorTest, IsolatedNodeIsTheOnlyOneMarkedDown) {
  simulation_.is_blocked = [](NodeId source, NodeId target) { return source == 1 || target == 1; };
  expect_failure_within(650ms);
}

TEST_P(FailureDetectorTest, NodeThatCannotSendMarksItselfDown) {
  simulation_.is_blocked = [](NodeId source, NodeId) { return source == 1; };
  expect_failure_within(2200ms);
}

TEST_P(FailureDetectorTest, NodeWithOneBrokenLinkMarksItselfDown) {
  simulation_.is_blocked = [](NodeId source, NodeId target) { return source == 1 && target == 0; };
  simulation_.get_detector(1).report_unresponsive(0);
  expect_failure_within(4200ms);
}

TEST(FailureDetectorLinkTest, OnlyTheEndThatFirstReachesTheTimeoutMarksItselfDown) {
  for (const NodeId expected_node : {1, 2}) {
    DetectorSimulation simulation(5);
    simulation.finish_startup();
    simulation.is_blocked = [](NodeId source, NodeId target) {
      return std::set{source, target} == std::set<NodeId>{1, 2};
    };
    if (expected_node == 2) {
      simulation.get_detector(2).report_unresponsive(1);
      // A scheduling delay extends the timeout of node 1.
      simulation.get_detector(1).advance_time(1s);
    }
    simulation.run_for(30s);
    EXPECT_THAT(simulation.get_down_nodes(), ElementsAre(expected_node));
  }
}

TEST(FailureDetectorLinkTest, HeartbeatsOfADownNodeDoNotHideTheCrashOfTheLastPeer) {
  DetectorSimulation simulation(3);
  simulation.finish_startup();
  simulation.is_blocked = [](NodeId source, NodeId target) { return source == 0 && target == 2; };
  simulation.run_for(10s);
  ASSERT_THAT(simulation.get_down_nodes(), ElementsAre(0));
  simulation.crashed_nodes = {2};
  simulation.run_for(10s);
  EXPECT_THAT(simulation.get_down_nodes(), ElementsAre(0, 2));
}

TEST(FailureDetectorLinkTest, EndWithoutEtcdIsMarkedDownByTheOtherEnd) {
  for (const NodeId node_count : {3, 5, 20}) {
    DetectorSimulation simulation(node_count);
    simulation.finish_startup();
    const NodeId first_lost_node = node_count == 3 ? 1 : 0;
    simulation.is_blocked = [&](NodeId source, NodeId target) {
      return std::max(source, target) == 2 && std::min(source, target) >= first_lost_node;
    };
    simulation.nodes_without_etcd = {2};
    simulation.run_with_etcd_polls(15s);
    EXPECT_THAT(simulation.get_down_nodes(), ElementsAre(2)) << "node_count=" << node_count;
  }
}

TEST(FailureDetectorLinkTest, OverloadedEndIsMarkedDownByTheOtherEnd) {
  DetectorSimulation simulation(5);
  simulation.finish_startup();
  simulation.mark_overloaded(2);
  simulation.is_blocked = [](NodeId source, NodeId target) { return source == 1 && target == 2; };
  simulation.run_for(15s);
  EXPECT_THAT(simulation.get_down_nodes(), ElementsAre(2));
}

TEST(FailureDetectorLinkTest, PeerThatRegainsEtcdLateIsNotBlamedForABrokenLink) {
  DetectorSimulation simulation(5);
  simulation.finish_startup();
  simulation.nodes_without_etcd = {0, 1, 2, 3, 4};
  simulation.is_blocked = [](NodeId source, NodeId target) { return source == 1 && target == 2; };
  simulation.run_with_etcd_polls(10s);
  simulation.nodes_without_etcd = {2};
  simulation.run_with_etcd_polls(1s);
  simulation.nodes_without_etcd = {};
  simulation.run_with_etcd_polls(10s);
  EXPECT_THAT(simulation.get_down_nodes(), ElementsAre(1));
}

TEST(FailureDetectorLinkTest, NodeThatOnlyItsPredecessorsReachRemovesAtMostTwoOthers) {
  DetectorSimulation simulation(100);
  simulation.finish_startup();
  simulation.is_blocked = [](NodeId source, NodeId target) { return source < 40 && target == 60; };
  for (NodeId id = 0; id < 40; ++id) {
    simulation.get_detector(id).report_unresponsive(60);
    simulation.run_for(50ms);
  }
  simulation.run_for(10s);
  EXPECT_THAT(simulation.get_down_nodes(), ElementsAre(testing::_, testing::_, 60));
}

TEST_P(FailureDetectorTest, FalseReportsHaveNoEffect) {
  for (NodeId id = 0; id < GetParam(); ++id) {
    simulation_.get_detector(id).report_unresponsive(1);
    simulation_.get_detector(id).report_unresponsive(kNoNode);
  }
  simulation_.run_for(10s);
  EXPECT_THAT(simulation_.get_down_nodes(), IsEmpty());
}

TEST_P(FailureDetectorTest, PeerWithoutEtcdIsReportedOnlyWhileThisNodeHasEtcd) {
  simulation_.nodes_without_etcd = {1};
  simulation_.run_for(1s);
  FailureDetector& detector = simulation_.get_detector(0);
  for (const bool succeeded : {true, true, true, false, false, true, true, true, true}) {
    detector.record_etcd_poll(succeeded);
    EXPECT_TRUE(detector.get_verdict().is_empty());
  }
  detector.record_etcd_poll(true);
  EXPECT_THAT(detector.get_verdict().nodes_without_etcd, ElementsAre(1));
}

TEST_P(FailureDetectorTest, NodeThatAnswersOtherCallsMayDelayItsHeartbeatsFourTimesAsLong) {
  simulation_.has_responses = [](NodeId, NodeId) { return true; };
  simulation_.is_blocked = [](NodeId, NodeId target) { return target == 1; };
  simulation_.run_for(1900ms);
  EXPECT_THAT(simulation_.get_down_nodes(), IsEmpty());
  expect_failure_within(1100ms);
}

TEST_P(FailureDetectorTest, ResponsesBeforeAPauseDoNotDelayItsDetection) {
  simulation_.has_responses = [](NodeId, NodeId) { return true; };
  simulation_.paused_nodes = {1};
  simulation_.run_for(125ms);
  simulation_.has_responses = [](NodeId, NodeId target) { return target != 1; };
  expect_failure_within(525ms);
}

TEST_P(FailureDetectorTest, NodeThatGetsSlowerStaysUpAndItsCrashIsDetectedAtOnce) {
  for (Duration pause = 200ms; pause < 3s; pause += pause / 4) {
    simulation_.paused_nodes = {1};
    simulation_.run_for(pause);
    simulation_.paused_nodes = {};
    simulation_.run_for(17ms);
  }
  EXPECT_THAT(simulation_.get_down_nodes(), IsEmpty());
  simulation_.crashed_nodes = {1};
  expect_failure_within(150ms);
}

TEST_P(FailureDetectorTest, TimeoutReturnsToNormalWithinFiveSecondsOfAnOverload) {
  for (int pause = 0; pause < 10; ++pause) {
    simulation_.paused_nodes = {1};
    simulation_.run_for(400ms);
    simulation_.paused_nodes = {};
    simulation_.run_for(17ms);
  }
  simulation_.run_for(5s);
  simulation_.paused_nodes = {1};
  expect_failure_within(650ms);
}

TEST(FailureDetectorOverloadTest, RefutedMarkDownsLimitFurtherOnes) {
  DetectorSimulation simulation(100);
  simulation.finish_startup();
  std::size_t mark_down_count = 0;
  for (NodeId id = 0; id < 100; id += 10) {
    simulation.paused_nodes = {id};
    simulation.run_for(900ms);
    simulation.paused_nodes = {};
    mark_down_count += simulation.get_down_nodes().size();
    simulation.rejoin_node(id);
    simulation.run_for(100ms);
  }
  EXPECT_EQ(mark_down_count, 3U);
  simulation.run_for(30s);
  simulation.paused_nodes = {1};
  simulation.run_for(650ms);
  EXPECT_THAT(simulation.get_down_nodes(), ElementsAre(1));
}

TEST(FailureDetectorOverloadTest, MarkDownsWithoutRefutationLimitFurtherOnesInCells) {
  DetectorSimulation simulation(100);
  simulation.finish_startup();
  // Each second, five more nodes stall for 1.5 s. None rejoins.
  for (NodeId first = 0; first < 15; ++first) {
    for (NodeId id = first; id < 100; id += 20) {
      simulation.paused_nodes.insert(id);
    }
    simulation.run_for(500ms);
    std::erase_if(simulation.paused_nodes, [&](NodeId id) { return id % 20 != first; });
    simulation.run_for(500ms);
  }
  simulation.paused_nodes = {};
  EXPECT_LE(simulation.get_down_nodes().size(), 25U);
  simulation.run_for(30s);
  simulation.paused_nodes = {99};
  simulation.run_for(650ms);
  EXPECT_THAT(simulation.get_down_nodes(), testing::Contains(99));
}

TEST(FailureDetectorOverloadTest, RollingRestartDoesNotDelayTheDetectionOfAPause) {
  DetectorSimulation simulation(100);
  simulation.finish_startup();
  for (NodeId id = 0; id < 50; id += 10) {
    simulation.crashed_nodes = {id};
    simulation.run_for(2s);
    simulation.crashed_nodes = {};
    simulation.rejoin_node(id, /*has_restarted=*/true);
  }
  simulation.paused_nodes = {75};
  simulation.run_for(650ms);
  EXPECT_THAT(simulation.get_down_nodes(), ElementsAre(75));
}

TEST(FailureDetectorOverloadTest, NodeThatAnswersOnlyItsHoldersMayDelayItsHeartbeats) {
  DetectorSimulation simulation(400);
  simulation.finish_startup();
  const Cells cells(simulation.get_placement());
  simulation.has_responses = [&](NodeId source, NodeId target) {
    return cells.get_cell(source) == cells.get_cell(target) && cells.get_row(source) < 3;
  };
  simulation.is_blocked = [](NodeId, NodeId target) { return target == 200; };
  simulation.run_for(1900ms);
  EXPECT_THAT(simulation.get_down_nodes(), IsEmpty());
  simulation.run_for(2s);
  EXPECT_THAT(simulation.get_down_nodes(), ElementsAre(200));
}

TEST_P(FailureDetectorTest, OverloadedNodeMayBeSilentThreeTimesAsLongUnlessItCrashes) {
  simulation_.mark_overloaded(1);
  simulation_.paused_nodes = {1};
  simulation_.run_for(1400ms);
  simulation_.paused_nodes = {};
  simulation_.run_for(10s);
  EXPECT_THAT(simulation_.get_down_nodes(), IsEmpty());
  simulation_.crashed_nodes = {1};
  expect_failure_within(150ms);
}

// The link of node 1 is congested: it loses its heartbeats, and its probes take `delay` longer.
// Without that evidence, the witnesses seem silent after 1 s, and dispute the silence after 0.3 s.
TEST(FailureDetectorOverloadTest, ObserverWithLateAnswersMarksNeitherItsPeersNorItselfDown) {
  for (const Duration delay : {1000ms, 300ms}) {
    DetectorSimulation simulation(100);
    simulation.finish_startup();
    const std::vector<NodeId> successors = simulation.get_detector(1).get_successors();
    simulation.is_blocked = [&](NodeId source, NodeId target) {
      return source == 1 && std::ranges::count(successors, target) > 0;
    };
    simulation.get_probe_delay = [&](NodeId source) { return source == 1 ? delay : 0ms; };
    simulation.run_for(7s);
    EXPECT_THAT(simulation.get_down_nodes(), IsEmpty()) << "delay=" << to_seconds(delay);
    simulation.get_probe_delay = [](NodeId) { return Duration::zero(); };
    simulation.run_for(7s);
    EXPECT_THAT(simulation.get_down_nodes(), ElementsAre(1)) << "delay=" << to_seconds(delay);
  }
}

TEST(FailureDetectorOverloadTest, ReportsOfACrashSendAWitnessOneProbePerNodeAndSecond) {
  constexpr NodeId kNodeCount = 64;
  DetectorSimulation simulation(kNodeCount);
  simulation.finish_startup();
  for (NodeId id = 0; id < kNodeCount; ++id) {
    simulation.nodes_without_etcd.insert(id);
  }
  simulation.crashed_nodes = {1};
  for (NodeId id = 0; id < kNodeCount; ++id) {
    simulation.get_detector(id).report_unresponsive(1);
  }
  simulation.run_for(1900ms);
  for (const auto& [witness, probe_count] : simulation.probe_counts) {
    EXPECT_LE(probe_count, 3 * kNodeCount) << "witness=" << witness;
  }
}

// Each node in turn gets no processor for a random time, as on a saturated machine, and the callers
// of the stalled nodes report them.
TEST(FailureDetectorOverloadTest, SaturatedClusterMarksNoNodeDownAndSendsBoundedMessages) {
  constexpr NodeId kNodeCount = 100;
  constexpr int kStepCount = 600;
  constexpr Duration kStep = 50ms;
  for (const std::uint64_t seed : list_seeds(3)) {
    std::mt19937_64 random(seed);
    DetectorSimulation simulation(kNodeCount, seed);
    simulation.finish_startup();
    simulation.message_count = 0;
    std::vector<int> end_steps(kNodeCount);
    for (int step = 0; step < kStepCount; ++step) {
      // The longest stall grows from 0.2 s to 2.5 s within 12 s.
      const int max_step_count = std::min(4 + (step / 5), 50);
      for (NodeId id = 0; id < kNodeCount; ++id) {
        if (step == end_steps[id]) {
          simulation.paused_nodes.erase(id);
        } else if (step > end_steps[id]) {
          end_steps[id] = step + 1 + static_cast<int>(random() % max_step_count);
          simulation.paused_nodes.insert(id);
        }
        simulation.get_detector(id).report_unresponsive(random() % kNodeCount);
      }
      simulation.run_for(kStep);
    }
    EXPECT_THAT(simulation.get_down_nodes(), IsEmpty()) << "seed=" << seed;
    EXPECT_LT(simulation.message_count, 25 * kNodeCount * to_seconds(kStepCount * kStep));
  }
}

TEST(FailureDetectorStartupTest, NodeThatHasNotRestartedFailsAfterTheStartupTimeout) {
  DetectorSimulation simulation(3);
  simulation.crashed_nodes = {1};
  simulation.run_for(4s);
  EXPECT_THAT(simulation.get_down_nodes(), IsEmpty());
  simulation.run_for(2s);
  EXPECT_THAT(simulation.get_down_nodes(), ElementsAre(1));
}

TEST(FailureDetectorRandomTest, ExactlyTheStoppedNodesAreMarkedDown) {
  for (const std::uint64_t seed : list_seeds(50)) {
    std::mt19937_64 random(seed);
    const NodeId node_count = 2 + (random() % 30);
    DetectorSimulation simulation(node_count, seed);
    simulation.finish_startup();
    std::vector<NodeId> expected;
    for (NodeId id = 1; id < node_count; ++id) {
      if (random() % 10 <= seed % 10) {
        (random() % 2 == 0 ? simulation.crashed_nodes : simulation.paused_nodes).insert(id);
        expected.push_back(id);
      }
    }
    simulation.run_for(15s);
    EXPECT_EQ(simulation.get_down_nodes(), expected) << "seed=" << seed;
  }
}

TEST(FailureDetectorRandomTest, PartitionMarksOnlyTheMinorityDown) {
  for (const std::uint64_t seed : list_seeds(50)) {
    std::mt19937_64 random(seed);
    const NodeId node_count = 3 + (random() % 60);
    std::set<NodeId> minority;
    while (minority.size() < node_count / 3) {
      minority.insert(random() % node_count);
    }
    DetectorSimulation simulation(node_count, seed);
    simulation.finish_startup();
    simulation.is_blocked = [&](NodeId source, NodeId target) {
      return minority.contains(source) != minority.contains(target);
    };
    simulation.run_for(15s);
    EXPECT_THAT(simulation.get_down_nodes(), testing::ElementsAreArray(minority))
        << "seed=" << seed;
  }
}

TEST(FailureDetectorRandomTest, PartialPartitionLeavesUpNodesThatAllReachEachOther) {
  for (const std::uint64_t seed : list_seeds(200)) {
    std::mt19937_64 random(seed);
    const NodeId node_count = 4 + (random() % 9);
    DetectorSimulation simulation(node_count, seed);
    simulation.finish_startup();
    std::set<std::pair<NodeId, NodeId>> broken_links;  // From source to target.
    simulation.is_blocked = [&](NodeId source, NodeId target) {
      return broken_links.contains({source, target});
    };
    const std::size_t fault_count = 1 + (random() % (node_count / 2));
    for (std::size_t fault = 0; fault < fault_count; ++fault) {
      const NodeId source = random() % node_count;
      const NodeId target = (source + 1 + (random() % (node_count - 1))) % node_count;
      broken_links.emplace(source, target);
      simulation.get_detector(source).report_unresponsive(target);
      if (random() % 2 == 0) {
        broken_links.emplace(target, source);
      }
      simulation.run_for(std::chrono::milliseconds(random() % 3000));
    }
    simulation.run_for(20s);
    const std::vector<NodeId> down_nodes = simulation.get_down_nodes();
    EXPECT_LE(down_nodes.size(), fault_count) << "seed=" << seed;
    for (const auto& [source, target] : broken_links) {
      EXPECT_THAT(down_nodes, testing::Contains(testing::AnyOf(source, target))) << "seed=" << seed;
    }
  }
}

TEST(FailureDetectorZoneTest, SilentZoneIsMarkedDownAsFastAsOneNode) {
  for (const auto& [node_count, zone_size] :
       {std::pair<NodeId, NodeId>{7, 3}, {15, 5}, {30, 10}, {100, 20}}) {
    for (const bool is_partitioned : {false, true}) {
      DetectorSimulation simulation(node_count, 1, zone_size);
      simulation.finish_startup();
      std::set<NodeId> zone;
      for (NodeId id = 0; id < zone_size; ++id) {
        zone.insert(id);
      }
      if (is_partitioned) {
        simulation.is_blocked = [&](NodeId source, NodeId target) {
          return zone.contains(source) != zone.contains(target);
        };
      } else {
        simulation.paused_nodes = zone;
      }

      simulation.run_for(750ms);

      EXPECT_THAT(simulation.get_down_nodes(), testing::ElementsAreArray(zone)) << node_count;
      simulation.run_for(10s);
      EXPECT_THAT(simulation.get_down_nodes(), testing::ElementsAreArray(zone)) << node_count;
    }
  }
}

}  // namespace
}  // namespace trafmat
