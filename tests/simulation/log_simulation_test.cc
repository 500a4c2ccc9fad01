#include "simulation/log_simulation.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <csignal>
#include <cstdlib>

#include "support/seeds.h"

namespace trafmat::simulation {
namespace {

std::uint64_t current_seed = 0;

// A failed TRAFMAT_CHECK in production code aborts the test program.
void print_current_seed(int) { fmt::print(stderr, "aborted in seed={}\n", current_seed); }

// Expects that some seed reports `symptom`, and passes without the defect.
void expect_detection(Defect defect, std::string_view symptom) {
  for (const std::uint64_t seed : list_seeds(3000)) {
    const std::string violation = run_log_simulation(seed, defect).violation;
    if (violation.find(symptom) != std::string::npos) {
      fmt::print("seed={} {}\n", seed, violation);
      EXPECT_EQ(run_log_simulation(seed).violation, "");
      return;
    }
  }
  ADD_FAILURE() << "no seed reports: " << symptom;
}

void expect_recovery(Incident incident, std::string_view situation,
                     ClusterShape shape = ClusterShape::kSmall) {
  std::signal(SIGABRT, print_current_seed);
  bool has_reached_situation = false;
  for (const std::uint64_t seed : list_seeds(60)) {
    current_seed = seed;
    const SimulationResult result =
        run_incident_simulation(seed, incident, std::getenv("TRAFMAT_TRACE") != nullptr, shape);
    EXPECT_TRUE(result.violation.empty()) << "seed=" << seed << " " << result.violation;
    has_reached_situation |= result.coverage.contains(situation);
  }
  EXPECT_TRUE(has_reached_situation) << situation;
}

void expect_guarantees(ClusterShape shape) {
  const bool is_tracing = std::getenv("TRAFMAT_TRACE") != nullptr;
  std::signal(SIGABRT, print_current_seed);
  for (const std::uint64_t seed : list_seeds(200)) {
    current_seed = seed;
    EXPECT_EQ(run_log_simulation(seed, Defect::kNone, is_tracing, shape).violation, "")
        << "seed=" << seed;
  }
}

TEST(LogSimulationTest, EveryQuorumSpansTwoHostsAndTheLogOutlastsOne) {
  expect_guarantees(ClusterShape::kSharedHosts);
}

// An expected failure (docs/known-issues.md).
TEST(LogSimulationTest, NextSegmentWithARestartedMemberDoesNotBlockTheTakeover) {
  std::string violation;
  for (std::uint64_t seed = 0; seed < 60 && violation.empty(); ++seed) {
    violation = run_incident_simulation(seed, Incident::kRestartBeforeRoll, false,
                                        ClusterShape::kSharedHosts)
                    .violation;
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(violation, ""), " restarted");
  EXPECT_NE(violation.find("cannot determine the end of segment"), std::string::npos) << violation;
}

TEST(LargeLogSimulationTest, LogOutlastsAZoneOrTwoNodes) {
  expect_guarantees(ClusterShape::kLarge);
}

TEST(LargeLogSimulationTest, UncommittedTailOnAStalledDiskDoesNotBlockTheTakeover) {
  for (const std::uint64_t seed : {4102, 4499, 5820}) {
    EXPECT_EQ(run_log_simulation(seed, Defect::kNone, false, ClusterShape::kLarge).violation, "")
        << "seed=" << seed;
  }
}

TEST(LargeLogSimulationTest, LossOfTwoDisksLosesNothing) {
  expect_recovery(Incident::kTwoLostDisks, "two lost disks", ClusterShape::kLarge);
}

TEST(LargeLogSimulationTest, TailThatATakeoverAdoptedOutlastsTwoDisks) {
  for (const std::uint64_t seed : {514, 639, 910, 1457}) {
    EXPECT_EQ(run_incident_simulation(seed, Incident::kTwoLostDisks, false, ClusterShape::kLarge)
                  .violation,
              "")
        << "seed=" << seed;
  }
}

TEST(LargeLogSimulationTest, WriteQuorumFollowsTheNodeCount) {
  expect_recovery(Incident::kResizing, "roll to another write quorum", ClusterShape::kLarge);
}

TEST(LargeLogSimulationTest, ExistingSegmentsOutlastAZoneOnceZonesAreAssigned) {
  expect_recovery(Incident::kZoneAssignment, "lost zone", ClusterShape::kLarge);
}

TEST(LargeLogSimulationTest, ForcedTakeoverFromACompleteCopyLosesNothing) {
  expect_recovery(Incident::kForcedTakeover, "forced takeover", ClusterShape::kLarge);
}

TEST(LargeLogSimulationTest, ReadErrorsOnAllDisksLoseNothing) {
  expect_recovery(Incident::kReadErrors, "read error", ClusterShape::kLarge);
}

TEST(LogSimulationTest, CopiesThatAreCorruptInDifferentRecordsAreRepaired) {
  expect_recovery(Incident::kDisjointCorruption, "copy replaced in place");
}

TEST(LogSimulationTest, ReadErrorsOnAllDisksLoseNothing) {
  expect_recovery(Incident::kReadErrors, "read error");
}

TEST(LogSimulationTest, InterruptedTransferDoesNotOutvoteACopyWithAReadError) {
  EXPECT_EQ(run_incident_simulation(190, Incident::kReadErrors).violation, "");
}

TEST(LogSimulationTest, RepairFromAnUnlistedCopyKeepsEveryRecordOnTheListedOnes) {
  for (const std::uint64_t seed : {1932, 2783, 5539, 6417, 7692, 16483}) {
    EXPECT_EQ(run_incident_simulation(seed, Incident::kDisjointCorruption).violation, "")
        << "seed=" << seed;
  }
  EXPECT_EQ(run_incident_simulation(9985, Incident::kReadErrors).violation, "");
  EXPECT_EQ(run_incident_simulation(58453, Incident::kReadErrors).violation, "");
}

TEST(LogSimulationTest, InterruptedTakeoversKeepTheCopiesWithReadErrors) {
  EXPECT_EQ(run_incident_simulation(60591, Incident::kReadErrors).violation, "");
}

TEST(LogSimulationTest, ForcedTakeoverFromACompleteCopyLosesNothing) {
  expect_recovery(Incident::kForcedTakeover, "forced takeover");
}

TEST(LogSimulationTest, DrainedNodeCanBeRemoved) {
  expect_recovery(Incident::kDrainedNodeRemoval, "drained node removed");
}

TEST(LogSimulationTest, MemberOfASegmentThatJustClosedIsNotDrained) {
  EXPECT_EQ(run_incident_simulation(13581, Incident::kDrainedNodeRemoval).violation, "");
}

TEST(LogSimulationTest, LogWhoseMetadataIsLostUnderRunningNodesNeverStartsAgain) {
  for (const std::uint64_t seed : list_seeds(60)) {
    EXPECT_EQ(run_metadata_loss_simulation(seed, /*keeps_nodes_running=*/true).violation, "")
        << "seed=" << seed;
  }
}

TEST(LogSimulationTest, GuaranteesHoldUnderRandomFaultsAndTheLogRecovers) {
  const bool is_tracing = std::getenv("TRAFMAT_TRACE") != nullptr;
  std::signal(SIGABRT, print_current_seed);
  Coverage coverage;
  for (const std::uint64_t seed : list_seeds(1000)) {
    current_seed = seed;
    const SimulationResult result = run_log_simulation(seed, Defect::kNone, is_tracing);
    EXPECT_TRUE(result.violation.empty()) << "seed=" << seed << " " << result.violation;
    for (const auto& [situation, count] : result.coverage) {
      coverage[situation] += count;
    }
  }
  for (const auto& [situation, count] : coverage) {
    fmt::print("coverage: {} = {}\n", situation, count);
  }
}

TEST(LogSimulationTest, DiscardedSegmentAtTheFloorDoesNotHideTheCommittedOne) {
  EXPECT_EQ(run_log_simulation(1517).violation, "");
}

TEST(LogSimulationTest, LogWhoseMetadataIsLostNeverStartsAgain) {
  for (const std::uint64_t seed : list_seeds(200)) {
    EXPECT_EQ(run_metadata_loss_simulation(seed).violation, "") << "seed=" << seed;
  }
}

TEST(LogSimulationTest, SeedsReachEveryCriticalSituation) {
  std::vector<std::string_view> missing = {"concurrent leaders",
                                           "conflict or overlap",
                                           "copy moved by repair",
                                           "corrupt disk",
                                           "duplicate batch",
                                           "duplicated message",
                                           "empty disk",
                                           "fenced collector",
                                           "record read",
                                           "retention floor advanced",
                                           "rolled-back disk",
                                           "takeover after a stalled roll",
                                           "takeover that adopts several segments",
                                           "takeover with a gap between segments",
                                           "torn write",
                                           "unknown etcd outcome"};
  for (std::uint64_t seed = 0; seed < 1000 && !missing.empty(); ++seed) {
    for (const SimulationResult result = run_log_simulation(seed);
         const auto& entry : result.coverage) {
      std::erase(missing, entry.first);
    }
  }
  EXPECT_THAT(missing, testing::IsEmpty());
}

TEST(LogSimulationTest, SeedDeterminesTheSchedule) {
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    const std::uint64_t hash = run_log_simulation(seed).schedule_hash;
    EXPECT_NE(run_log_simulation(seed + 1).schedule_hash, hash);
    EXPECT_EQ(run_log_simulation(seed).schedule_hash, hash);
  }
}

TEST(LogSimulationTest, DetectsAnAcknowledgementBeforeFsync) {
  expect_detection(Defect::kAcknowledgementBeforeFsync, "lost committed records");
}

TEST(LogSimulationTest, DetectsASkippedFence) {
  expect_detection(Defect::kSkippedFence, "after the takeover");
}

TEST(LogSimulationTest, DetectsAnEmptyReplicaCountedAsAVote) {
  expect_detection(Defect::kEmptyReplicaVotes, "lost committed records");
}

}  // namespace
}  // namespace trafmat::simulation
