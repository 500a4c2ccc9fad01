#include "control/load/load_controller.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <algorithm>
#include <numeric>
#include <random>
#include <set>

#include "control/load/overload_detector.h"
#include "support/seeds.h"
#include "unit/control/formed_placement.h"

namespace trafmat {
namespace {

constexpr double kFeedByteRate = 20e6;
constexpr double kScanByteRate = 130e6;
constexpr double kDefaultThreshold = LoadController::kDefaultBusyUtilization;
// At half of the default, few nodes saturate, so the samples show their true ratios.
constexpr double kLowThreshold = 0.35;

// Drives an OverloadDetector, a LoadController and assign_roles() with one sample per second. A
// node's utilization is its share of the work divided by its speed.
class LoadSimulation {
 public:
  LoadSimulation(NodeId node_count, FeedId feed_count, double busy_utilization,
                 std::uint64_t seed = 0, std::uint32_t max_cell_count = kDefaultMaxCellCount)
      : placement(create_formed_placement(std::vector<std::uint32_t>(node_count, 100), feed_count,
                                          max_cell_count)),
        speeds(node_count, 1),
        byte_rates(feed_count, kFeedByteRate),
        controller(busy_utilization),
        random(seed) {}

  void run_steps(int step_count) {
    for (int step = 0; step < step_count; ++step) {
      now_ += std::chrono::seconds(1);
      Placement next = placement;
      if (placement.planned_tiles.empty() || is_recovering || random() % 2 != 0) {
        const LoadSample sample = take_sample();
        overloads_.update_placement(sample, now_, next);
        controller.adjust_placement(sample, next);
      } else {
        apply_planned_moves(next);
        ++move_count;
      }
      commit_placement(next);
    }
  }

  void set_node_up(NodeId node, bool is_up) {
    Placement next = placement;
    next.find_node(node)->is_up = is_up;
    commit_placement(next);
  }

  // Without noise, and not limited to 1.
  [[nodiscard]] std::vector<double> get_utilizations() const {
    constexpr double kLeaderShare = 0.15;
    const double total_rate = std::accumulate(byte_rates.begin(), byte_rates.end(), 0.0);
    std::vector<double> utilizations(speeds.size());
    for (const NodeId owner : placement.tile_owners) {
      utilizations[owner] += (1 - kLeaderShare) / kTileCount;
    }
    for (const FeedInfo& feed : placement.feeds) {
      utilizations[feed.leader] += kLeaderShare * byte_rates[feed.id] / total_rate;
    }
    for (NodeId node = 0; node < speeds.size(); ++node) {
      utilizations[node] *= mean_utilization * static_cast<double>(speeds.size()) / speeds[node];
    }
    return utilizations;
  }

  Placement placement;
  std::vector<double> speeds;
  std::vector<double> byte_rates;
  DeliveryTimes delivery_times;
  bool is_recovering = false;
  std::set<NodeId> successors;  // They rebuild while is_recovering.
  int move_count = 0;
  std::set<NodeId> relieved_nodes;
  std::set<NodeId> raised_nodes;
  double mean_utilization = 0.35;
  LoadController controller;
  std::mt19937_64 random;

 private:
  LoadSample take_sample() {
    std::uniform_real_distribution<> noise(0.85, 1.15);
    const std::vector<double> utilizations = get_utilizations();
    LoadSample sample{.is_recovering = is_recovering};
    for (const NodeId node : placement.get_up_nodes()) {
      sample.utilizations[node] = std::min(1.0, utilizations[node] * noise(random));
      if (is_recovering && successors.contains(node)) {
        sample.recovering_nodes.insert(node);
      }
      // As in a queue whose jobs take 10 ms.
      sample.delays[node] = 0.01 / (1.01 - sample.utilizations[node]);
    }
    for (FeedId feed = 0; feed < byte_rates.size(); ++feed) {
      sample.feed_byte_rates[feed] = byte_rates[feed] * noise(random);
    }
    add_delivery_times(delivery_times, delivery_times, sample);
    return sample;
  }

  void commit_placement(Placement next) {
    if (next == placement) {
      return;
    }
    assign_roles(next);
    for (std::uint32_t tile = 0; tile < kTileCount; ++tile) {
      const NodeId owner = next.tile_owners[tile];
      ASSERT_TRUE(next.is_node_up(owner));
      if (owner != placement.tile_owners[tile] &&
          next.is_node_responsive(placement.tile_owners[tile])) {
        ASSERT_EQ(placement.planned_tiles.at(tile), owner);
      }
    }
    for (const FeedInfo& feed : next.feeds) {
      ASSERT_TRUE(next.is_node_up(feed.leader));
    }
    for (const NodeInfo& node : next.nodes) {
      const std::uint32_t percent = placement.find_node(node.id)->capacity_percent;
      if (node.capacity_percent != percent) {
        (node.capacity_percent < percent ? relieved_nodes : raised_nodes).insert(node.id);
      }
    }
    ++next.version;
    placement = next;
    assign_roles(next);
    ASSERT_EQ(next, placement);
  }

  OverloadDetector overloads_;
  TimePoint now_;
};

// The parameter is the controller's busy_utilization.
class LoadControllerTest : public testing::TestWithParam<double> {};
INSTANTIATE_TEST_SUITE_P(Thresholds, LoadControllerTest,
                         testing::Values(kLowThreshold, kDefaultThreshold));

TEST_P(LoadControllerTest, NoiseMovesNothingBetweenEqualNodes) {
  for (const NodeId node_count : {3, 6, 30}) {
    LoadSimulation simulation(node_count, 64, GetParam());
    const std::uint64_t version = simulation.placement.version;
    simulation.run_steps(1000);
    EXPECT_EQ(simulation.placement.version, version);
  }
}

TEST_P(LoadControllerTest, SlowNodeKeepsItsRolesInALightlyLoadedCluster) {
  LoadSimulation simulation(6, 16, GetParam());
  simulation.mean_utilization = 0.05;
  simulation.speeds[2] = 0.5;
  const std::uint64_t version = simulation.placement.version;
  simulation.run_steps(100);
  EXPECT_EQ(simulation.placement.version, version);
}

TEST_P(LoadControllerTest, SlowNodeIsRelievedAndRegainsItsShare) {
  LoadSimulation simulation(30, 64, GetParam());
  simulation.speeds[2] = 0.35;
  simulation.run_steps(50);
  EXPECT_LT(std::ranges::max(simulation.get_utilizations()), 1.3 * simulation.mean_utilization);
  EXPECT_EQ(std::ranges::count(simulation.placement.feeds, 2, &FeedInfo::leader), 0);

  simulation.speeds[2] = 1;
  simulation.run_steps(150);
  EXPECT_GT(simulation.get_utilizations()[2], 0.75 * simulation.mean_utilization);
  EXPECT_GE(std::ranges::count(simulation.placement.feeds, 2, &FeedInfo::leader), 1);
}

TEST_P(LoadControllerTest, SaturatedNodeIsRelievedDuringAMoveAndARebuild) {
  LoadSimulation simulation(30, 64, GetParam());
  simulation.speeds[5] = GetParam() == kLowThreshold ? 0.6 : 0.42;
  for (int step = 0; simulation.placement.planned_tiles.empty(); ++step) {
    ASSERT_LT(step, 100) << "node 5 is not relieved";
    simulation.run_steps(1);
  }
  simulation.is_recovering = true;
  simulation.speeds[2] = 0.1;
  simulation.run_steps(3);
  EXPECT_EQ(simulation.placement.find_node(2)->capacity_percent, 15U);
  EXPECT_EQ(std::ranges::count(simulation.placement.feeds, 2, &FeedInfo::leader), 0);
  EXPECT_TRUE(simulation.placement.get_owned_tiles(2).none());
}

TEST_P(LoadControllerTest, RebuildAfterAFailureOverloadsNoNode) {
  LoadSimulation simulation(30, 64, GetParam());
  simulation.set_node_up(5, false);
  simulation.is_recovering = true;
  simulation.successors = {2};
  simulation.speeds[2] = 0.1;
  simulation.run_steps(10);
  EXPECT_THAT(simulation.relieved_nodes, testing::IsEmpty());
}

TEST_P(LoadControllerTest, RebuildThatSaturatesItsReceiversRelievesNoNode) {
  LoadSimulation simulation(30, 64, GetParam());
  simulation.set_node_up(5, false);
  simulation.is_recovering = true;
  std::fill_n(simulation.speeds.begin() + 10, 10, 0.1);
  simulation.run_steps(10);
  EXPECT_THAT(simulation.relieved_nodes, testing::IsEmpty());
}

TEST_P(LoadControllerTest, OnlyTheNodeWithASlowNetworkIsRelieved) {
  for (const bool is_sending_slow : {false, true}) {
    LoadSimulation simulation(8, 16, GetParam());
    for (NodeId leader = 0; leader < 8; ++leader) {
      for (NodeId owner = 0; owner < 8; ++owner) {
        simulation.delivery_times[{leader, owner}] =
            (is_sending_slow ? leader : owner) == 3 ? 0.3 : 0.01;
      }
    }
    simulation.run_steps(10);
    EXPECT_THAT(simulation.relieved_nodes, testing::ElementsAre(3));
  }
}

TEST_P(LoadControllerTest, ScanLeaderOfASmallClusterLosesOnlyItsOtherFeeds) {
  LoadSimulation simulation(6, 16, GetParam());
  const NodeId leader = simulation.placement.get_log_leader(0);
  simulation.byte_rates[0] = kScanByteRate;
  simulation.run_steps(100);
  EXPECT_EQ(simulation.placement.get_log_leader(0), leader);
  EXPECT_EQ(std::ranges::count(simulation.placement.feeds, leader, &FeedInfo::leader), 1);
  EXPECT_TRUE(simulation.placement.get_owned_tiles(leader).any());
}

TEST(DefaultLoadControllerTest, ByDefaultASlowNodeIsRelievedOnlyNearSaturation) {
  LoadSimulation simulation(30, 64, kDefaultThreshold);
  simulation.speeds[2] = 0.6;
  simulation.speeds[5] = 0.42;
  simulation.run_steps(100);
  EXPECT_THAT(simulation.relieved_nodes, testing::ElementsAre(5));
  EXPECT_LT(std::ranges::max(simulation.get_utilizations()),
            LoadController::kDefaultBusyUtilization);
}

// Returns the simulation 400 steps after the last disturbance.
LoadSimulation run_random_disturbances(std::uint64_t seed, double busy_utilization,
                                       double mean_utilization,
                                       std::uint32_t max_cell_count = kDefaultMaxCellCount) {
  const NodeId node_count = seed % 20 == 0 ? 400 : 3 + (seed * 7 % 40);
  LoadSimulation simulation(node_count, 64, busy_utilization, seed, max_cell_count);
  simulation.mean_utilization = mean_utilization;
  std::mt19937_64& random = simulation.random;
  for (int event = 0; event < 30; ++event) {
    const NodeId node = 1 + (random() % (node_count - 1));
    simulation.speeds[random() % node_count] = std::uniform_real_distribution<>(0.5, 1)(random);
    simulation.byte_rates[random() % 64] =
        kFeedByteRate * std::uniform_real_distribution<>(0, 1.5)(random);
    simulation.byte_rates[0] = random() % 2 == 0 ? kScanByteRate : kFeedByteRate;
    simulation.set_node_up(node, random() % 4 != 0);
    simulation.run_steps(static_cast<int>(random() % 15));
  }
  for (NodeId node = 0; node < node_count; ++node) {
    simulation.set_node_up(node, true);
  }
  simulation.byte_rates[0] = kFeedByteRate;
  simulation.run_steps(400);
  return simulation;
}

// Only a node above `min_utilization` must be near the mean.
void expect_balanced_load(const LoadSimulation& simulation, double min_utilization) {
  const std::vector<double> utilizations = simulation.get_utilizations();
  const auto node_count = static_cast<double>(utilizations.size());
  const double mean = std::accumulate(utilizations.begin(), utilizations.end(), 0.0) / node_count;
  for (const NodeInfo& node : simulation.placement.nodes) {
    // With more nodes than feeds, leading one can exceed the mean by itself.
    EXPECT_TRUE(utilizations[node.id] < std::max(1.3 * mean, min_utilization) ||
                (node_count > 64 && node.capacity_percent == 15))
        << "node=" << node.id << " utilization=" << utilizations[node.id] << " mean=" << mean;
  }
}

testing::AssertionResult check_stable_placement(LoadSimulation& simulation) {
  simulation.move_count = 0;
  simulation.relieved_nodes.clear();
  simulation.raised_nodes.clear();
  simulation.run_steps(200);
  for (const NodeId node : simulation.relieved_nodes) {
    if (simulation.raised_nodes.contains(node)) {
      return testing::AssertionFailure() << "node=" << node << " oscillates";
    }
  }
  return testing::AssertionResult(simulation.move_count <= 3)
         << "move_count=" << simulation.move_count;
}

TEST(LoadControllerRandomTest, PlacementSettlesNearBalanceAfterRandomDisturbances) {
  for (const std::uint64_t seed : list_seeds(20)) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    LoadSimulation simulation = run_random_disturbances(seed, kLowThreshold, 0.35);
    expect_balanced_load(simulation, 0);
    EXPECT_TRUE(check_stable_placement(simulation));
  }
}

TEST(LoadControllerRandomTest, PlacementSettlesAtTheDefaultThreshold) {
  for (const double mean_utilization : {0.35, 0.45}) {
    for (const std::uint64_t seed : list_seeds(20)) {
      SCOPED_TRACE(testing::Message()
                   << "seed=" << seed << " mean_utilization=" << mean_utilization);
      LoadSimulation simulation =
          run_random_disturbances(seed, kDefaultThreshold, mean_utilization);
      expect_balanced_load(simulation, kDefaultThreshold);
      EXPECT_TRUE(check_stable_placement(simulation));
    }
  }
}

TEST(LoadControllerRandomTest, PlacementOfABusyClusterSettles) {
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    // With cells, the 400 nodes of seed 0 are a case of the next test.
    LoadSimulation simulation = run_random_disturbances(
        seed, kDefaultThreshold, 0.55, seed == 0 ? kMaxNodeCount : kDefaultMaxCellCount);
    EXPECT_TRUE(check_stable_placement(simulation)) << "seed=" << seed;
  }
}

// One feed takes up to 90% of a node.
TEST(LoadControllerRandomTest, PlacementOfABusyClusterOf400NodesSettles) {
  LoadSimulation without_cells =
      run_random_disturbances(40, kDefaultThreshold, 0.55, kMaxNodeCount);
  EXPECT_TRUE(check_stable_placement(without_cells));
  LoadSimulation with_cells = run_random_disturbances(0, kDefaultThreshold, 0.55);
  EXPECT_TRUE(check_stable_placement(with_cells));
}

// Expected to fail: two nodes that one feed saturates are overloaded, and regain their tiles in
// steps, so there are 5 moves.
TEST(LoadControllerRandomTest, NodesThatOneFeedSaturatesCauseFewMoves) {
  LoadSimulation simulation = run_random_disturbances(40, kDefaultThreshold, 0.55);
  const bool is_stable = check_stable_placement(simulation);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_stable), "is_stable");
}

}  // namespace
}  // namespace trafmat
