#include "simulation/cluster/cluster_simulation.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "support/seeds.h"

namespace trafmat::simulation {
namespace {

ClusterSimulationOutcome run_checked_simulation(const ClusterSimulationOptions& options) {
  ClusterSimulationOutcome outcome = run_cluster_simulation(options);
  fmt::print(
      "seed={} hash={:016x} answers={} refusals={} max_query_seconds={:.2f} "
      "calls_per_node_second={:.0f} (at most {:.0f})\n",
      options.seed, outcome.schedule_hash, outcome.counts["answer"], outcome.counts["refusal"],
      outcome.max_query_seconds, outcome.mean_calls_per_second,
      outcome.max_calls_per_second["all"]);
  std::fflush(stdout);
  if (std::getenv("TRAFMAT_TRACE") != nullptr) {
    for (const auto& [name, count] : outcome.counts) {
      fmt::print("{} {}\n", name, count);
    }
    for (const auto& [method, count] : outcome.max_calls_per_second) {
      fmt::print("max_calls_per_second {} {:.0f}\n", method, count);
    }
  }
  EXPECT_EQ(outcome.violation, "") << "seed=" << options.seed;
  return outcome;
}

TEST(ClusterSimulationTest, EveryAnswerIsExactWhileNodesFailAndTilesMove) {
  for (const std::uint64_t seed : list_seeds(2)) {
    run_checked_simulation({.seed = seed});
  }
}

TEST(ClusterSimulationTest, EveryAnswerOfCellsIsExactWhileNodesFailAndTilesMove) {
  double cell_read_count = 0;
  for (const std::uint64_t seed : list_seeds(2)) {
    cell_read_count += run_checked_simulation({.seed = seed, .has_cells = true})
                           .max_calls_per_second["tile.read_cell"];
  }
  EXPECT_GT(cell_read_count, 0);
}

TEST(ClusterSimulationTest, OtherNodesRefuseNoQueryWhileOneNodeFails) {
  for (const std::uint64_t seed : list_seeds(1)) {
    EXPECT_EQ(
        run_checked_simulation({.seed = seed, .has_overlapping_faults = false}).counts["refusal"],
        0)
        << "seed=" << seed;
  }
}

TEST(ClusterSimulationTest, TwoSlowNodesDelayNoQueryByThreeSeconds) {
  for (const std::uint64_t seed : list_seeds(1)) {
    ClusterSimulationOutcome outcome = run_checked_simulation(
        {.seed = seed,
         .shape = ClusterShape{.node_count = 8, .feed_count = 3, .memory_limit_bytes = 1 << 30},
         .duration = 14s,
         .has_two_slow_nodes = true});
    EXPECT_EQ(outcome.counts["refusal"], 0) << "seed=" << seed;
    EXPECT_LE(outcome.max_query_seconds, 3) << "seed=" << seed;
  }
}

ClusterSimulationOutcome simulate_shortage(std::uint64_t seed, int analyst_count,
                                           double mean_processor_share) {
  return run_checked_simulation(
      {.seed = seed,
       .shape = ClusterShape{.node_count = 4, .feed_count = 3, .memory_limit_bytes = 1 << 30},
       .duration = 15s,
       .packets_per_second = 1e6,
       .link_count = 1000,
       .analyst_count = analyst_count,
       .mean_processor_share = mean_processor_share});
}

TEST(ClusterSimulationTest, OverloadedNodesAnswerTheNewestMergedWindowsAndRefuseOtherQueries) {
  // One seed has about 140 such queries, which is too few for a 99th percentile.
  double timely_count = 0;
  double late_count = 0;
  for (const std::uint64_t seed : list_seeds(16)) {
    ClusterSimulationOutcome outcome = simulate_shortage(seed, 60, 0.02);
    EXPECT_GE(outcome.counts["timely_newest_merged_query"], 90) << "seed=" << seed;
    EXPECT_EQ(outcome.counts["failed_connection"], 0) << "seed=" << seed;  // Includes timeouts.
    EXPECT_EQ(outcome.counts["refused_newest_merged_query"], 0) << "seed=" << seed;
    timely_count += outcome.counts["timely_newest_merged_query"];
    late_count += outcome.counts["late_newest_merged_query"];
  }
  fmt::print("late_count={} timely_count={}\n", late_count, timely_count);
  EXPECT_LE(late_count, timely_count / 99);
}

// An expected failure (docs/known-issues.md). About one seed in seven exceeds the limit, and any
// change of the messages selects others, so the test searches for one.
TEST(ClusterSimulationTest, EveryOverloadAnswers99PercentOfTheNewestMergedWindowsIn2Seconds) {
  if (const char* text = std::getenv("TRAFMAT_SLOW_TESTS");
      text == nullptr || std::string_view(text) != "1") {
    GTEST_SKIP() << "needs TRAFMAT_SLOW_TESTS=1";
  }
  double max_late_count = 0;
  double late_count = 0;
  for (const std::uint64_t seed : list_seeds(100)) {
    ClusterSimulationOutcome outcome = simulate_shortage(seed, 60, 0.02);
    max_late_count = outcome.counts["timely_newest_merged_query"] / 99;
    late_count = outcome.counts["late_newest_merged_query"];
    if (late_count > max_late_count) {
      break;
    }
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(late_count, max_late_count), "late_count");
}

TEST(ClusterSimulationTest, SlowNodesThatKeepUpRefuseNoQuery) {
  for (const std::uint64_t seed : list_seeds(1)) {
    EXPECT_EQ(simulate_shortage(seed, 20, 0.04).counts["refusal"], 0) << "seed=" << seed;
  }
}

TEST(ClusterSimulationTest, SeedDeterminesEveryContextSwitch) {
  const auto compute_hash = [](std::uint64_t seed) {
    return run_checked_simulation({.seed = seed, .duration = 4s}).schedule_hash;
  };
  const std::uint64_t hash = compute_hash(1);
  EXPECT_EQ(compute_hash(1), hash);
  EXPECT_NE(compute_hash(2), hash);
}

// The same traffic and queries must not cost a node more calls in a larger cluster. The limits are
// about twice the rates of 36 and 100 nodes.
void expect_bounded_calls(bool has_crashes_and_zone_pause) {
  constexpr double kMaxMeanCallsPerSecond = 175;
  constexpr double kMaxCallsPerSecond = 1000;
  constexpr double kMaxControlCallsPerSecond = 150;  // Of each method.
  const char* text = std::getenv("TRAFMAT_NODE_COUNT");
  const ClusterShape shape{
      .node_count = static_cast<NodeId>(text == nullptr ? 36 : std::stoi(text)),
      .zone_count = 6,
      .feed_count = 4,
      .memory_limit_bytes = 1 << 30};
  for (const std::uint64_t seed : list_seeds(1)) {
    const ClusterSimulationOutcome outcome =
        run_checked_simulation({.seed = seed,
                                .shape = shape,
                                .duration = 7s,
                                .packets_per_second = 2e6,
                                .has_link_and_disk_faults = false,
                                .has_crashes_and_zone_pause = has_crashes_and_zone_pause});
    EXPECT_THAT(outcome.mean_calls_per_second,
                testing::AllOf(testing::Gt(0), testing::Le(kMaxMeanCallsPerSecond)));
    if (has_crashes_and_zone_pause && seed == 0) {
      EXPECT_GT(outcome.max_calls_per_second.at("part.find_holders"), 0);
    }
    for (const auto& [method, count] : outcome.max_calls_per_second) {
      const bool is_control = method.starts_with("cluster.") || method == "part.locate" ||
                              method == "part.find_holders";
      EXPECT_LE(count, is_control ? kMaxControlCallsPerSecond : kMaxCallsPerSecond) << method;
    }
  }
}

TEST(ClusterSimulationTest, CallsPerNodeAreBoundedDuringFaults) {
  expect_bounded_calls(/*has_crashes_and_zone_pause=*/false);
}

TEST(ClusterSimulationTest, CallsPerNodeAreBoundedWhileGroupsOfPartsAreUnreadable) {
  expect_bounded_calls(/*has_crashes_and_zone_pause=*/true);
}

}  // namespace
}  // namespace trafmat::simulation
