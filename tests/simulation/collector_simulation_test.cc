#include "simulation/collector_simulation.h"

#include <gmock/gmock.h>

#include <cstdlib>

#include "support/seeds.h"

namespace trafmat::simulation {
namespace {

// A change of the model's random draws gives these seeds other schedules.
void expect_no_violation(std::initializer_list<std::uint64_t> seeds) {
  for (const std::uint64_t seed : seeds) {
    EXPECT_EQ(run_collector_simulation(seed).violation, "") << "seed=" << seed;
  }
}

// Expects that some seed reports `symptom`, and passes without the defect.
void expect_detection(CollectorDefect defect, std::string_view symptom) {
  for (std::uint64_t seed = 0; seed < 3000; ++seed) {
    if (run_collector_simulation(seed, defect).violation.find(symptom) != std::string::npos) {
      fmt::print("seed={} reports: {}\n", seed, symptom);
      EXPECT_EQ(run_collector_simulation(seed).violation, "");
      return;
    }
  }
  ADD_FAILURE() << "no seed reports: " << symptom;
}

TEST(CollectorSimulationTest, EachPacketIsCountedOnceOrItsLossIsStated) {
  const bool is_tracing = std::getenv("TRAFMAT_TRACE") != nullptr;
  Coverage seed_counts;
  for (const std::uint64_t seed : list_seeds(1000)) {
    const CollectorRunResult result =
        run_collector_simulation(seed, CollectorDefect::kNone, is_tracing);
    if (!result.violation.empty()) {
      ADD_FAILURE() << "seed=" << seed << ": " << result.violation;
    }
    for (const auto& [situation, count] : result.coverage) {
      ++seed_counts[situation];
    }
  }
  for (const auto& [situation, count] : seed_counts) {
    fmt::print("{:7} seeds: {}\n", count, situation);
  }
}

TEST(CollectorSimulationTest, EntryThatGrowsAfterAnotherInputContainedItCountsOnce) {
  expect_no_violation({29595});
}

TEST(CollectorSimulationTest, RefusedFileIsStatedBeforeALaterOneIsSent) {
  expect_no_violation({16930, 17791});
}

TEST(CollectorSimulationTest, RotationWithinIdenticalPacketsOfTwoInterfacesOmitsNone) {
  expect_no_violation({762});
}

TEST(CollectorSimulationTest, FileThatChangesItsNameDuringAListingIsNoLoss) {
  expect_no_violation({9243, 14419, 14874, 16944});
}

TEST(CollectorSimulationTest, ShortHdrFileThatIsCompressedDuringTheFirstListingIsNoLoss) {
  expect_no_violation({4208});
}

TEST(CollectorSimulationTest, GapBeforeDiscardedPacketsIsUnobserved) {
  expect_no_violation({448, 9169, 20569, 27073});
}

TEST(CollectorSimulationTest, GapOfAnHdrFileThatWasSentOutOfOrderIsUnobserved) {
  expect_no_violation({60309});
}

TEST(CollectorSimulationTest, FollowerCatchesUpWithAFastRing) { expect_no_violation({101, 305}); }

TEST(CollectorSimulationTest, SeedsReachEveryCriticalSituation) {
  std::vector<std::string_view> missing = {".hdr files",
                                           "abandoned stream",
                                           "ambiguous duplicate",
                                           "competing collectors",
                                           "compression",
                                           "damaged chunk",
                                           "damaged frame",
                                           "discarded records",
                                           "earlier file read",
                                           "evicted entry",
                                           "fast ring",
                                           "file below the watermark",
                                           "file removed under its writer",
                                           "file reused while it is read",
                                           "inotify overflow",
                                           "mixed inputs",
                                           "no harmful fault",
                                           "refusal",
                                           "removal between listings",
                                           "ring",
                                           "rotation by rename",
                                           "spooled chunk",
                                           "spooled frame lost",
                                           "spooled frame obsolete",
                                           "spooled frame sent",
                                           "stream closed by a copy",
                                           "uncollected file destroyed",
                                           "upload by rename",
                                           "upload in place"};
  for (std::uint64_t seed = 0; seed < 1000 && !missing.empty(); ++seed) {
    const Coverage coverage = run_collector_simulation(seed).coverage;
    std::erase_if(missing, [&](std::string_view name) { return coverage.contains(name); });
  }
  EXPECT_THAT(missing, testing::IsEmpty());
}

TEST(CollectorSimulationTest, SeedDeterminesTheSchedule) {
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    EXPECT_EQ(run_collector_simulation(seed).schedule_hash,
              run_collector_simulation(seed).schedule_hash);
  }
  EXPECT_NE(run_collector_simulation(1).schedule_hash, run_collector_simulation(2).schedule_hash);
}

TEST(CollectorSimulationTest, DetectsLedgerUpdatesThatCommitAfterTheirPackets) {
  expect_detection(CollectorDefect::kLateLedgerUpdates, "counted twice");
}

TEST(CollectorSimulationTest, DetectsFramesOfAFencedCollector) {
  expect_detection(CollectorDefect::kNoFencing, "counted twice");
}

TEST(CollectorSimulationTest, DetectsAnUnstatedLossOfAStream) {
  expect_detection(CollectorDefect::kUnstatedStreamLoss, "missing silently");
}

TEST(CollectorSimulationTest, DetectsAFileThatNoListingHas) {
  expect_detection(CollectorDefect::kIgnoredRemovals, "missing silently");
}

TEST(CollectorSimulationTest, DetectsUnobservedTimeThatIsShorterThanItsGap) {
  expect_detection(CollectorDefect::kShortUnobservedTime, "missing silently");
}

TEST(CollectorSimulationTest, DetectsARepeatedSpooledFrame) {
  expect_detection(CollectorDefect::kUncheckedSpool, "counted twice");
}

TEST(CollectorSimulationTest, DetectsOneOmittedPacket) {
  expect_detection(CollectorDefect::kOmittedRecord, "missing silently");
}

TEST(CollectorSimulationTest, DetectsALossOfACollectedFile) {
  expect_detection(CollectorDefect::kLossAtEveryRemovedFile, "false loss");
}

}  // namespace
}  // namespace trafmat::simulation
