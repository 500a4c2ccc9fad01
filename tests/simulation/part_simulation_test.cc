#include "simulation/part_simulation.h"

#include <gmock/gmock.h>

#include <cstdlib>

#include "support/seeds.h"

namespace trafmat::simulation {
namespace {

// Expects that some seed reports `symptom`, and passes without the defect.
void expect_detection(PartDefect defect, std::string_view symptom) {
  const std::vector<std::uint64_t> seeds = list_seeds(3000);
  const auto seed = std::ranges::find_if(seeds, [&](std::uint64_t candidate) {
    return run_part_simulation(candidate, defect).violation.find(symptom) != std::string::npos;
  });
  ASSERT_NE(seed, seeds.end()) << "no seed reports: " << symptom;
  fmt::print("seed={} reports: {}\n", *seed, symptom);
  EXPECT_EQ(run_part_simulation(*seed).violation, "");
}

TEST(PartSimulationTest, GuaranteesHoldUnderRandomFaultsAndEveryGroupRecovers) {
  const bool is_tracing = std::getenv("TRAFMAT_TRACE") != nullptr;
  for (const std::uint64_t seed : list_seeds(500)) {
    EXPECT_EQ(run_part_simulation(seed, PartDefect::kNone, is_tracing).violation, "")
        << "seed=" << seed;
  }
}

TEST(PartSimulationTest, HealthyGroupsSurviveTheLossOfAHostOrAZone) {
  const bool is_tracing = std::getenv("TRAFMAT_TRACE") != nullptr;
  for (const std::uint64_t seed : list_seeds(200)) {
    for (const ClusterShape shape : {ClusterShape::kSharedHosts, ClusterShape::kLarge}) {
      EXPECT_EQ(run_part_simulation(seed, PartDefect::kNone, is_tracing, shape).violation, "")
          << "seed=" << seed << " shape=" << static_cast<int>(shape);
    }
  }
}

TEST(PartSimulationTest, DownDrainingNodeWithRelocatedPartsIsNotDrained) {
  for (const std::uint64_t seed : {20776, 51094, 99285}) {
    EXPECT_EQ(run_part_simulation(seed).violation, "") << "seed=" << seed;
  }
}

TEST(PartSimulationTest, ActivationDuringTheFirstReadVisitsNoSettledFrame) {
  for (const std::uint64_t seed : {31598, 57184}) {
    EXPECT_EQ(run_part_simulation(seed).violation, "") << "seed=" << seed;
  }
}

TEST(PartSimulationTest, SeedsReachEveryCriticalSituation) {
  std::vector<std::string_view> missing = {"adopted record",
                                           "corrupt disk",
                                           "drain",
                                           "empty disk",
                                           "failed disk",
                                           "frame of a superseded writer",
                                           "healthy after a damaged disk",
                                           "old disk",
                                           "outdated receipt",
                                           "outdated removal",
                                           "part written elsewhere",
                                           "disk avoided for lack of space",
                                           "removal",
                                           "repair",
                                           "retention floor advanced",
                                           "two damaged disks",
                                           "writer died before its manifest"};
  for (std::uint64_t seed = 0; seed < 500 && !missing.empty(); ++seed) {
    const Coverage coverage = run_part_simulation(seed).coverage;
    std::erase_if(missing, [&](std::string_view name) { return coverage.contains(name); });
  }
  EXPECT_THAT(missing, testing::IsEmpty());
}

TEST(PartSimulationTest, SeedDeterminesTheSchedule) {
  EXPECT_EQ(run_part_simulation(1).schedule_hash, run_part_simulation(1).schedule_hash);
  EXPECT_NE(run_part_simulation(1).schedule_hash, run_part_simulation(2).schedule_hash);
}

TEST(PartSimulationTest, DetectsAnAcknowledgementWithOnlyKDurableParts) {
  expect_detection(PartDefect::kUnwrittenParity, "lost the committed frame");
}

TEST(PartSimulationTest, DetectsAPartCollectedBeforeItsManifestCommits) {
  expect_detection(PartDefect::kEarlyCollection, "lost the committed frame");
}

TEST(PartSimulationTest, DetectsAReceiptFromBeforeARestart) {
  expect_detection(PartDefect::kUncheckedIncarnation, "healthy, but");
}

}  // namespace
}  // namespace trafmat::simulation
