#include "storage/log/recovery/recovery.h"

#include <gmock/gmock.h>

#include <fstream>

#include "common/file.h"
#include "storage/log/recovery/chain_reconstruction.h"
#include "support/test_utilities.h"

namespace trafmat {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

CopyState make_copy(Epoch epoch, std::uint64_t index, OffsetRange sequences,
                    bool is_closed = false) {
  return {.id = {0, epoch, index},
          .extent = {.sequences = sequences, .valid = sequences},
          .last_record = {.sequences = {sequences.end - 1, sequences.end}},
          .is_closed = is_closed};
}

// An empty copy from an epoch whose takeover ended the log at `sequence_end`.
CopyState make_idle_copy(Epoch epoch, std::uint64_t sequence_end) {
  const OffsetRange range{sequence_end == 0 ? 0 : sequence_end - 1, sequence_end};
  return {.id = {0, epoch, 1},
          .header = {.epoch_sequence_begin = sequence_end,
                     .takeover_end = RecordMetadata{.sequences = range, .valid = range}}};
}

ReconstructedLog reconstruct_from(const std::vector<CopyState>& states, bool marks_gaps = false) {
  SegmentCopies copies;
  for (const CopyState& state : states) {
    auto& by_node = copies[state.id];
    by_node.emplace(by_node.size(), state);
  }
  return reconstruct_log(copies, marks_gaps);
}

std::vector<std::string> format_chain(const ReconstructedLog& log) {
  std::vector<std::string> entries;
  entries.reserve(log.metadata.closed_segments.size());
  for (const StoredSegment& segment : log.metadata.closed_segments) {
    entries.push_back(fmt::format("{}/{} {}-{}", segment.id.epoch, segment.id.index,
                                  segment.extent.sequences.begin, segment.extent.sequences.end));
  }
  return entries;
}

TEST(ChainReconstructionTest, LaterEpochReplacesUncommittedRecords) {
  const ReconstructedLog log =
      reconstruct_from({make_copy(1, 0, {0, 90}), make_copy(1, 0, {0, 100}),
                        make_copy(1, 1, {100, 150}), make_copy(2, 0, {97, 99})});

  EXPECT_THAT(format_chain(log), ElementsAre("1/0 0-97", "2/0 97-99"));
  EXPECT_EQ(log.metadata.head.last_closed_record.sequences.end, 99u);
  EXPECT_THAT(log.omitted, IsEmpty());
}

TEST(ChainReconstructionTest, RecordsBeyondAClosedCopyStayDiscarded) {
  for (const bool is_longer_copy_closed : {false, true}) {
    const ReconstructedLog log = reconstruct_from(
        {make_copy(1, 0, {0, 100}, is_longer_copy_closed), make_copy(1, 0, {0, 90}, true)});

    EXPECT_THAT(format_chain(log), ElementsAre("1/0 0-90"));
    EXPECT_EQ(log.metadata.head.last_closed_record.sequences.end, 90u);
  }
}

TEST(ChainReconstructionTest, WholeSegmentsThatATakeoverDiscardedStayDiscarded) {
  const ReconstructedLog log =
      reconstruct_from({make_copy(1, 0, {0, 90}, true), make_copy(1, 1, {90, 100}),
                        make_copy(1, 2, {110, 120}), make_idle_copy(2, 90)});

  EXPECT_THAT(format_chain(log), ElementsAre("1/0 0-90"));
  EXPECT_THAT(log.omitted, IsEmpty());
  EXPECT_THAT(format_chain(reconstruct_from({make_copy(1, 0, {0, 90}), make_idle_copy(2, 0)})),
              IsEmpty());
}

TEST(ChainReconstructionTest, TakeoverEndAppliesAlthoughEveryCopyIsLonger) {
  const CopyState idle_copy = make_idle_copy(2, 90);
  const ReconstructedLog log = reconstruct_from({make_copy(1, 0, {0, 100}, true), idle_copy});

  EXPECT_THAT(format_chain(log), ElementsAre("1/0 0-90"));
  EXPECT_EQ(log.metadata.head.last_closed_record, idle_copy.header.takeover_end);
}

TEST(ChainReconstructionTest, TakeoverEndLimitsOnlyEarlierEpochs) {
  const ReconstructedLog log =
      reconstruct_from({make_copy(1, 0, {0, 100}), make_idle_copy(2, 90), make_copy(2, 0, {90, 95}),
                        make_copy(3, 0, {95, 99})});

  EXPECT_THAT(format_chain(log), ElementsAre("1/0 0-90", "2/0 90-95", "3/0 95-99"));
}

TEST(ChainReconstructionTest, CorruptClosedCopyDoesNotShortenTheLog) {
  CopyState corrupt_copy = make_copy(1, 0, {0, 90}, true);
  corrupt_copy.is_corrupt = true;

  EXPECT_THAT(format_chain(reconstruct_from({corrupt_copy, make_copy(1, 0, {0, 100})})),
              ElementsAre("1/0 0-100"));
}

TEST(ChainReconstructionTest, SegmentThatTakeoverDroppedLeavesNoGap) {
  const ReconstructedLog log = reconstruct_from(
      {make_copy(1, 0, {0, 97}), make_copy(1, 1, {95, 96}), make_copy(2, 0, {97, 99})});

  EXPECT_THAT(format_chain(log), ElementsAre("1/0 0-97", "2/0 97-99"));
}

TEST(ChainReconstructionTest, SeveralInterruptedRollsDoNotReplaceTheLog) {
  const ReconstructedLog log = reconstruct_from(
      {make_copy(1, 0, {0, 97}), make_copy(1, 2, {100, 105}), make_copy(1, 3, {110, 120})});

  EXPECT_THAT(format_chain(log), ElementsAre("1/0 0-97"));
}

TEST(ChainReconstructionTest, FloorMarkerTellsAnExpiredCopyFromAnInterruptedRoll) {
  const ReconstructedLog log = reconstruct_from(
      {make_copy(1, 0, {0, 97}), make_copy(1, 1, {100, 150}), {.id = make_floor_marker(0, 100)}});

  EXPECT_THAT(format_chain(log), ElementsAre("1/1 100-150"));
  EXPECT_THAT(log.omitted, IsEmpty());
}

TEST(ChainReconstructionTest, CommitEndTellsAShortExpiredCopyFromAnInterruptedRoll) {
  const ReconstructedLog log = reconstruct_from({make_copy(1, 0, {0, 97}),
                                                 make_copy(1, 1, {100, 150}),
                                                 {.id = {0, 1, 2}, .header = {.commit_end = 140}}});

  EXPECT_THAT(format_chain(log), ElementsAre("1/1 100-150"));
  EXPECT_THAT(log.omitted, ElementsAre(OffsetRange{0, 97}));
}

TEST(ChainReconstructionTest, RollAfterAStallReplacesAnAbandonedSegment) {
  const ReconstructedLog log = reconstruct_from(
      {make_copy(1, 0, {0, 100}), make_copy(2, 1, {95, 120}), make_copy(2, 2, {90, 110})});

  EXPECT_THAT(format_chain(log), ElementsAre("1/0 0-90", "2/2 90-110"));
}

TEST(ChainReconstructionTest, InterruptedRollDoesNotContinueADiscardedTail) {
  CopyState rolled = make_copy(2, 1, {95, 120});
  rolled.header.epoch_sequence_begin = 90;
  EXPECT_THAT(format_chain(reconstruct_from({make_copy(1, 0, {0, 100}), rolled})),
              ElementsAre("1/0 0-100"));
  EXPECT_THAT(format_chain(
                  reconstruct_from({make_copy(1, 0, {0, 100}), make_copy(2, 0, {90, 95}), rolled})),
              ElementsAre("1/0 0-90", "2/0 90-95", "2/1 95-120"));

  rolled.header.epoch_sequence_begin = 95;
  EXPECT_THAT(format_chain(reconstruct_from({make_copy(1, 0, {0, 100}), rolled})),
              ElementsAre("1/0 0-95", "2/1 95-120"));
}

TEST(ChainReconstructionTest, InterruptedRollIsOmittedAndReported) {
  const ReconstructedLog log =
      reconstruct_from({make_copy(1, 0, {0, 97}), make_copy(1, 1, {100, 105})});

  EXPECT_THAT(format_chain(log), ElementsAre("1/0 0-97"));
  EXPECT_THAT(log.omitted, ElementsAre(OffsetRange{100, 105}));
  EXPECT_EQ(log.metadata.head.newest_segment, (SegmentId{0, 1, 1}));
}

TEST(ChainReconstructionTest, FloorFollowsOldestContiguousSegment) {
  const ReconstructedLog log =
      reconstruct_from({make_copy(1, 0, {0, 50}), make_copy(1, 4, {200, 1 << 30}, true)});

  EXPECT_EQ(log.metadata.head.sequence_floor, 200u);
  EXPECT_EQ(log.metadata.head.valid_floor, 200u);
  EXPECT_THAT(log.omitted, ElementsAre(OffsetRange{0, 50}));
}

TEST(ChainReconstructionTest, ValidFloorIsTheMarkedOneButNotPastTheEnd) {
  constexpr std::uint64_t kWindow = get_window_size(kMaxLevel);
  const auto find_floor = [](OffsetRange stored, std::uint64_t marked_valid_floor) {
    CopyState copy = make_copy(1, 4, stored, true);
    copy.last_record.valid = copy.last_record.sequences;
    const CopyState marker{.id = make_floor_marker(0, stored.begin),
                           .header = {.valid_floor = marked_valid_floor}};
    return reconstruct_from({copy, marker}).metadata.head.valid_floor;
  };

  EXPECT_EQ(find_floor({200, 4 * kWindow}, 2 * kWindow), 2 * kWindow);
  EXPECT_EQ(find_floor({200, 4 * kWindow}, 200), 200u);
  EXPECT_EQ(find_floor({200, 900}, 2 * kWindow), 900u);
  // Markers of release 0.2.0.
  EXPECT_EQ(find_floor({200, 4 * kWindow}, 0), kWindow);
  EXPECT_EQ(find_floor({200, 900}, 0), 200u);
  EXPECT_EQ(find_floor({kWindow, kWindow + 900}, 0), kWindow + 1);
}

TEST(ChainReconstructionTest, RollBeforeTheFirstCommitSetsNoFloor) {
  CopyState rolled = make_copy(1, 1, {100, 105});
  rolled.header.epoch_sequence_begin = 0;
  const ReconstructedLog log = reconstruct_from({rolled});

  EXPECT_THAT(format_chain(log), IsEmpty());
  EXPECT_EQ(log.metadata.head, (LogHead{.epoch = 1, .newest_segment = {0, 1, 1}}));
  EXPECT_THAT(log.omitted, ElementsAre(OffsetRange{100, 105}));
}

TEST(ChainReconstructionTest, RestoredCopyIsKeptWithoutItsPredecessor) {
  EXPECT_THAT(format_chain(reconstruct_from({make_copy(1, 1, {100, 105})})),
              ElementsAre("1/1 100-105"));
}

TEST(ChainReconstructionTest, MissingCommittedTailIsReported) {
  const CopyState successor{.id = {0, 1, 2}, .header = {.commit_end = 140}};

  EXPECT_THAT(reconstruct_from({make_copy(1, 0, {0, 97}), successor}).omitted,
              ElementsAre(OffsetRange{97, 140}));
  EXPECT_THAT(reconstruct_from({successor}).omitted, ElementsAre(OffsetRange{0, 140}));
  EXPECT_THAT(reconstruct_from({{.id = make_floor_marker(0, 40)}}).omitted,
              ElementsAre(OffsetRange{0, 40}));
}

TEST(ChainReconstructionTest, MissingFirstSegmentIsReported) {
  const CopyState closed = make_copy(1, 1, {100, 105}, true);

  EXPECT_THAT(reconstruct_from({closed}).omitted, ElementsAre(OffsetRange{0, 100}));
  EXPECT_THAT(reconstruct_from({closed, {.id = make_floor_marker(0, 40)}}).omitted,
              ElementsAre(OffsetRange{40, 100}));
}

TEST(ChainReconstructionTest, CorruptFirstRecordsFillTheGapAfterTheirPredecessor) {
  CopyState copy = make_copy(1, 1, {110, 150});
  copy.extent_after_gap = std::exchange(copy.extent, {});

  EXPECT_THAT(format_chain(reconstruct_from({make_copy(1, 0, {0, 100}), copy})),
              ElementsAre("1/0 0-100", "1/1 100-150"));
  EXPECT_THAT(format_chain(reconstruct_from({make_copy(1, 1, {90, 100}), copy})),
              ElementsAre("1/1 90-150"));
  EXPECT_THAT(format_chain(reconstruct_from({copy})), ElementsAre("1/1 0-150"));
}

TEST(ChainReconstructionTest, MarkedGapKeepsTheEarlierCommittedSegments) {
  const CopyState first = make_copy(1, 0, {0, 50}, true);
  const CopyState second = make_copy(1, 1, {50, 70}, true);
  const CopyState later_epoch = make_copy(3, 1, {100, 150}, true);

  // The lost epoch may have replaced the end of the second segment's only copy.
  const ReconstructedLog log = reconstruct_from({first, first, second, later_epoch}, true);
  EXPECT_THAT(format_chain(log), ElementsAre("1/0 0-50", "1/4294967295 50-100", "3/1 100-150"));
  EXPECT_EQ(log.metadata.closed_segments.at(1).lost_records,
            (std::vector<LostRecords>{{{50, 100}, {50, 100}}}));
  EXPECT_THAT(log.omitted, ElementsAre(OffsetRange{50, 100}));

  EXPECT_THAT(format_chain(reconstruct_from({first, make_copy(1, 2, {70, 90}, true)}, true)),
              ElementsAre("1/0 0-50", "1/1 50-70", "1/2 70-90"));
  EXPECT_THAT(format_chain(reconstruct_from({first, make_copy(1, 1, {70, 90}, true)}, true)),
              ElementsAre("1/0 0-70", "1/1 70-90"));
}

TEST(ChainReconstructionTest, MarkedGapBeforeAnOpenSegmentKeepsTheEarlierSegments) {
  const CopyState first = make_copy(1, 0, {0, 50}, true);
  CopyState last = make_copy(1, 3, {90, 95});
  last.header.commit_end = 70;

  const ReconstructedLog log = reconstruct_from({first, make_copy(1, 2, {70, 90}), last}, true);
  EXPECT_THAT(format_chain(log), ElementsAre("1/0 0-50", "1/1 50-70", "1/2 70-90", "1/3 90-95"));
  EXPECT_EQ(log.metadata.head.last_closed_record.sequences.end, 95u);
  EXPECT_THAT(log.omitted, ElementsAre(OffsetRange{50, 70}));
}

TEST(ChainReconstructionTest, OpenSegmentAfterAGapIsKeptUnlessARollExplainsIt) {
  const CopyState first = make_copy(1, 0, {0, 50}, true);
  const auto reconstruct_with = [&](std::uint64_t commit_end, std::vector<CopyState> copies) {
    copies.insert(copies.end(), {first, make_copy(1, 2, {90, 95})});
    copies.back().header.commit_end = commit_end;
    return format_chain(reconstruct_from(copies, true));
  };

  for (const std::uint64_t commit_end : {50, 70}) {
    EXPECT_THAT(reconstruct_with(commit_end, {}),
                ElementsAre("1/0 0-50", "1/1 50-90", "1/2 90-95"));
    // The lost takeover of a later epoch may have discarded it.
    EXPECT_THAT(reconstruct_with(commit_end, {make_copy(2, 1, {})}), ElementsAre("1/0 0-50"));
  }
  EXPECT_THAT(reconstruct_with(70, {make_copy(1, 1, {50, 60})}),
              ElementsAre("1/0 0-50", "1/1 50-90", "1/2 90-95"));
  // Interrupted rolls.
  EXPECT_THAT(reconstruct_with(50, {make_copy(1, 1, {})}), ElementsAre("1/0 0-50"));
  EXPECT_THAT(reconstruct_with(70, {make_copy(1, 1, {50, 70})}),
              ElementsAre("1/0 0-50", "1/1 50-70"));
}

TEST(ChainReconstructionTest, NewestHeaderStatesWhichLossesOfPartsAreAccepted) {
  std::vector copies = {make_copy(1, 0, {0, 50}, true)};
  copies.back().header.part_losses = std::vector{OffsetRange{0, 9}};
  copies.back().last_record.valid = copies.back().last_record.sequences;
  EXPECT_THAT(reconstruct_from(copies, true).metadata.head.part_losses.acceptable,
              ElementsAre(OffsetRange{0, 9}));

  copies.push_back({.id = {0, 1, 3}, .header = {.part_losses = std::vector<OffsetRange>()}});
  EXPECT_THAT(reconstruct_from(copies, true).metadata.head.part_losses.acceptable, IsEmpty());
}

TEST(ChainReconstructionTest, OnlyPlaceholdersStateWhichLossesOfRecordsAreAccepted) {
  std::vector copies = {make_copy(1, 0, {0, 50}, true), make_copy(1, 2, {700, 900}, true)};
  EXPECT_THAT(reconstruct_from(copies, true).omitted, ElementsAre(OffsetRange{50, 700}));

  copies.push_back(make_copy(1, 1, {50, 700}, true));
  for (std::uint64_t begin = 50; begin < 700; begin += 2) {
    copies.back().header.lost_records.push_back({{begin, begin + 1}, {begin, begin + 1}});
  }
  const ReconstructedLog log = reconstruct_from(copies, true);
  EXPECT_THAT(log.omitted, IsEmpty());
  EXPECT_EQ(log.metadata.closed_segments.at(1).lost_records, copies.back().header.lost_records);
}

// An earlier rebuild has found [40, 80) missing. Any subset of its segments then returns.
TEST(ChainReconstructionTest, PlaceholdersOfAGapHideNoReturnedSegment) {
  for (const Epoch last_epoch : {1, 2}) {
    const auto make_closed_copy = [&](std::uint64_t index) {
      const bool is_later = last_epoch == 2 && index >= 4;
      return make_copy(is_later ? 2 : 1, is_later ? index - 4 : index,
                       {index == 0 ? 0 : 20 + (10 * index), 30 + (10 * index)}, true);
    };
    for (unsigned returned = 0; returned < 16; ++returned) {
      SCOPED_TRACE(fmt::format("last_epoch={} returned={:04b}", last_epoch, returned));
      CopyState gap = make_copy(1, last_epoch == 1 ? 2 : UINT32_MAX, {40, 80}, true);
      gap.header.lost_records = {{{40, 80}, {40, 80}}};
      gap.last_record.is_placeholder = true;
      std::vector<CopyState> copies;
      std::vector<std::uint64_t> expected;
      for (std::uint64_t index = 0; index < 7; ++index) {
        if (index < 2 || index == 6 || (returned >> (index - 2) & 1) != 0) {
          copies.insert(copies.end(), 2, make_closed_copy(index));
        } else {
          expected.push_back(20 + (10 * index));
        }
      }
      if (last_epoch == 2 || (returned & 1) == 0) {
        copies.insert(copies.end(), 2, gap);
      }

      const ReconstructedLog log = reconstruct_from(copies, true);

      std::vector<std::uint64_t> lost_begins;
      for (const StoredSegment& segment : log.metadata.closed_segments) {
        for (const LostRecords& lost : segment.lost_records) {
          for (std::uint64_t begin = lost.sequences.begin; begin < lost.sequences.end;
               begin += 10) {
            lost_begins.push_back(begin);
          }
        }
      }
      EXPECT_EQ(lost_begins, expected);
      EXPECT_TRUE(log.omitted.empty() || copies.back().id != gap.id);
    }
  }
}

TEST(ChainReconstructionTest, PlaceholdersOfAGapHideNoReturnedEndOfItsPredecessor) {
  CopyState gap = make_copy(1, 1, {30, 80}, true);
  gap.header.lost_records = {{{30, 80}, {30, 80}}};

  EXPECT_THAT(format_chain(reconstruct_from(
                  {make_copy(1, 0, {0, 50}, true), gap, make_copy(1, 2, {80, 90}, true)}, true)),
              ElementsAre("1/0 0-50", "1/1 50-80", "1/2 80-90"));
}

TEST(ChainReconstructionTest, LogEndsWithAPlaceholderOnlyIfThatHasACheckpoint) {
  std::vector copies = {make_copy(1, 0, {0, 50}, true), make_copy(1, 1, {50, 70}, true)};
  copies.back().header.lost_records = {{{50, 70}, {50, 70}}};
  copies.back().last_record.is_placeholder = true;
  EXPECT_THAT(format_chain(reconstruct_from(copies, true)), ElementsAre("1/0 0-50"));
  EXPECT_THAT(reconstruct_from(copies, true).omitted, ElementsAre(OffsetRange{50, 70}));

  copies.back().last_record.checkpoint = "state";
  EXPECT_THAT(format_chain(reconstruct_from(copies, true)), ElementsAre("1/0 0-50", "1/1 50-70"));
  EXPECT_THAT(reconstruct_from(copies, true).omitted, IsEmpty());
}

TEST(ChainReconstructionTest, LogWithoutCheckpointsKeepsItsLostEnd) {
  for (const OffsetRange lost : {OffsetRange{2, 3}, OffsetRange{0, 3}}) {
    CopyState copy = make_copy(1, 0, {0, 3}, true);
    copy.id.log = kLabelLog;
    copy.header.lost_records = {{lost, lost}};
    copy.last_record.is_placeholder = true;

    const ReconstructedLog log = reconstruct_from({copy}, true);

    EXPECT_THAT(format_chain(log), ElementsAre("1/0 0-3"));
    EXPECT_THAT(log.omitted, IsEmpty());
  }
}

TEST(ChainReconstructionTest, SuccessorProvesTheEndOfASingleCopyBeforeAMarkedGap) {
  const auto reconstruct_with = [](const CopyState& successor) {
    return format_chain(reconstruct_from(
        {make_copy(1, 0, {0, 50}, true), successor, make_copy(4, 0, {100, 150})}, true));
  };

  EXPECT_THAT(reconstruct_with(make_copy(2, 0, {45, 70})),
              ElementsAre("1/0 0-45", "1/4294967295 45-100", "4/0 100-150"));
  EXPECT_THAT(reconstruct_with(make_copy(1, 1, {50, 70}, true)),
              ElementsAre("1/0 0-50", "1/4294967295 50-100", "4/0 100-150"));
  // Neither an interrupted roll nor a restored copy from within a later epoch is a proof.
  EXPECT_THAT(reconstruct_with(make_copy(1, 1, {50, 70})), ElementsAre("4/0 100-150"));
  EXPECT_THAT(reconstruct_with(make_copy(2, 1, {45, 70}, true)), ElementsAre("4/0 100-150"));
}

TEST(RecoveryPlanTest, SecondMissingDiskIsReportedAsRisk) {
  const DiskInventory first{0, {5, 6}, {make_copy(1, 0, {0, 9})}};
  const DiskInventory second{1, {5, 6}, first.copies};

  EXPECT_THAT(plan_recovery({first, second}, {3, 1})->risks, IsEmpty());
  EXPECT_THAT(plan_recovery({first, {.node = 1}}, {3, 1})->risks, ElementsAre(HasSubstr("1 of 3")));
}

TEST(RecoveryPlanTest, DiskWithoutSegmentsCountsUnlessItAwaitsRepair) {
  const DiskInventory first{0, {5, 6}, {make_copy(1, 0, {0, 9})}};
  const auto list_risks = [&](bool is_repair_pending) {
    const SavedMembership membership{5, 8, {0, 1, 2}, {}, is_repair_pending};
    return plan_recovery({first, {.node = 1, .membership = membership}}, {3, 1})->risks;
  };

  EXPECT_THAT(list_risks(false), IsEmpty());
  EXPECT_THAT(list_risks(true), ElementsAre(HasSubstr("nodes 1, 2")));
}

TEST(RecoveryPlanTest, DiskThatAwaitsRepairIsMissingEvenWithNewRecords) {
  const std::vector copies = {make_copy(1, 0, {0, 9})};
  const SavedMembership replaced{5, 8, {0, 1, 2}, {}, true, {}, /*incarnation=*/3};

  EXPECT_THAT(
      plan_recovery({{0, {5, 6}, copies}, {1, {5, 6}, copies, {}, replaced}}, {3, 1})->risks,
      ElementsAre(HasSubstr("nodes 1, 2")));
}

TEST(RecoveryPlanTest, OldCopyOfADiskIsMissingAndItsInventoryFileIsOutdated) {
  const std::vector copies = {make_copy(1, 0, {0, 9})};
  const SavedMembership current{
      5, 9, {0, 1, 2}, {}, false, {.branches = {{1, 2}, {2, 7}}}, 10, {{0, 10}, {1, 21}}};
  const SavedMembership old{
      5, 4, {0, 1, 2}, {}, false, {.branches = {{1, 2}}}, 20, {{0, 10}, {1, 20}}};
  std::vector<DiskInventory> inventories = {{0, {5, 6}, copies, {}, current},
                                            {1, {5, 6}, copies, {}, old}};
  EXPECT_THAT(plan_recovery(inventories, {3, 1})->risks, ElementsAre(HasSubstr("nodes 1, 2")));

  inventories.push_back({2, {5, 6}, copies});
  EXPECT_THAT(plan_recovery(inventories, {3, 1})->risks, IsEmpty());

  inventories[1].is_from_file = true;
  EXPECT_THAT(plan_recovery(inventories, {3, 1}).error().message,
              HasSubstr("nodes 1 have run since"));
}

TEST(RecoveryPlanTest, SavedFeedsReplaceTheConfiguredOnes) {
  const std::vector<FeedInfo> feeds = {{.id = 0, .is_retired = true},
                                       {.id = 2, .is_initial = false}};
  const SavedMembership older{.cluster_id = 5, .incarnation = 1, .feeds = {{.id = 0}}};
  const SavedMembership newer{.cluster_id = 5, .incarnation = 2, .feeds = feeds};
  const std::vector copies = {make_copy(1, 0, {0, 9})};

  const RecoveryPlan plan = plan_recovery({{0, {5, 6}, copies, {}, older},
                                           {1, {5, 6}, copies, {}, from_wire(to_wire(newer))}},
                                          {2, 4})
                                .value();

  EXPECT_EQ(plan.cluster.placement.feeds, feeds);
}

TEST(RecoveryPlanTest, UnsavedFeedReturnsOnlyIfItWasAddedAfterTheLatestRecovery) {
  std::vector copies(3, make_copy(1, 0, {0, 9}));
  const RecoveryPlan first = plan_recovery({{0, {5, 6}, {copies[0]}}}, {3, 1}).value();
  copies[1].id.log = 1;
  copies[2].id = {2, first.initial_head.epoch + 1, 0};
  const SavedMembership saved{
      .cluster_id = 5, .history = first.history, .incarnation = 1, .feeds = {{.id = 0}}};

  const RecoveryPlan plan =
      plan_recovery({{2, {5, 6}, copies, {1}, from_wire(to_wire(saved))}}, {3, 1}).value();

  EXPECT_EQ(plan.cluster.placement.find_feed(1), nullptr);
  EXPECT_FALSE(plan.logs.contains(1));
  EXPECT_NE(plan.cluster.placement.find_feed(2), nullptr);
  EXPECT_EQ(plan.logs.at(2).head.last_closed_record.sequences.end, 9u);
}

TEST(RecoveryPlanTest, AddedFeedReplacesOnlySegmentsFromBeforeAnAcceptedLoss) {
  const auto plan_from_disks = [](NodeId disk_count, const EtcdHistory& history) {
    const SavedMembership saved{.cluster_id = 5,
                                .nodes = {0, 1, 2},
                                .history = history,
                                .incarnation = 1,
                                .feeds = {{.id = 0}}};
    std::vector<DiskInventory> disks(disk_count, {0, {5, 6}, {make_copy(1, 0, {0, 9})}, {}, saved});
    for (NodeId node = 0; node < disk_count; ++node) {
      disks[node].node = node;
    }
    return plan_recovery(disks, {3, 1}).value();
  };

  const RecoveryPlan lossless = plan_from_disks(2, {});
  EXPECT_THAT(lossless.risks, IsEmpty());
  EXPECT_EQ(lossless.initial_head.newest_segment, SegmentId{});
  EXPECT_EQ(plan_from_disks(3, lossless.history).initial_head.newest_segment, SegmentId{});

  const RecoveryPlan lossy = plan_from_disks(1, {});
  const SegmentId expected{.epoch = lossy.initial_head.epoch - 1};
  EXPECT_EQ(lossy.risks.size(), 1u);
  EXPECT_EQ(lossy.initial_head.newest_segment, expected);
  const RecoveryPlan next = plan_from_disks(3, decode_history(encode_history(lossy.history)));
  EXPECT_EQ(next.initial_head.newest_segment, expected);
  EXPECT_EQ(plan_from_disks(3, next.history).initial_head.newest_segment, expected);
}

TEST(RecoveryPlanTest, MissingDiskRestoresItsFeedOnlyUntilTheRecoveredClusterStoresARecord) {
  SavedMembership saved{
      .cluster_id = 5, .nodes = {0, 1, 2}, .incarnation = 1, .feeds = {{.id = 0}}};
  DiskInventory present{0, {5, 6}, {make_copy(1, 0, {0, 9})}, {}, saved};
  saved.feeds.push_back({.id = 1});
  DiskInventory missing{2, {5, 6}, present.copies, {1}, saved};
  missing.copies[0].id.log = 1;
  const RecoveryPlan lossy = plan_recovery({present}, {3, 1}).value();
  present.membership->history = lossy.history;

  EXPECT_TRUE(plan_recovery({present, missing}, {3, 1}).value().logs.contains(1));

  present.copies.push_back(make_copy(lossy.logs.at(0).head.epoch + 1, 0, {9, 12}));
  EXPECT_FALSE(plan_recovery({present, missing}, {3, 1}).value().logs.contains(1));
}

TEST(RecoveryPlanTest, DiskThatMissedAnAcceptedLossSetsNoFloorAndRetiresNoFeed) {
  SavedMembership saved{
      .cluster_id = 5, .nodes = {0, 1, 2}, .incarnation = 1, .feeds = {{.id = 0}}};
  DiskInventory present{0, {5, 6}, {make_copy(1, 0, {0, 9}, true)}, {}, saved};
  saved.feeds[0].is_retired = true;
  const DiskInventory missing{2, {5, 6}, {}, /*retired_feeds=*/{0}, saved, {{0, 11}}};
  const RecoveryPlan lossy = plan_recovery({present}, {3, 1}).value();
  present.membership->history = lossy.history;
  present.copies.push_back(make_copy(lossy.logs.at(0).head.epoch + 1, 0, {9, 12}));

  const RecoveryPlan plan = plan_recovery({present, missing}, {3, 1}).value();

  EXPECT_FALSE(plan.cluster.placement.find_feed(0)->is_retired);
  EXPECT_EQ(plan.logs.at(0).head.valid_floor, 0u);
}

TEST(RecoveryPlanTest, RestoreExcludesOnlyDisksThatItsBackupLacks) {
  const auto make_disk = [](NodeId node, const EtcdHistory& history) {
    const SavedMembership saved{
        .cluster_id = 5, .nodes = {0, 1, 2}, .history = history, .feeds = {{.id = 0}}};
    return DiskInventory{node, {5, 6}, {make_copy(1, 0, {0, 9})}, {}, from_wire(to_wire(saved))};
  };
  const EtcdHistory backup{.branches = {{1, 2}}, .revision = 7};
  const EtcdHistory restored =
      plan_recovery({make_disk(0, backup), make_disk(1, backup)}, {3, 1}, DiskOrigin::kBackup)
          ->history;
  const EtcdHistory rebuilt = plan_recovery({make_disk(0, restored)}, {3, 1})->history;

  for (const EtcdHistory& current : {restored, rebuilt}) {
    EXPECT_TRUE(plan_recovery({make_disk(0, current), make_disk(2, backup)}, {3, 1}).ok());
    for (const EtcdHistory& abandoned :
         {EtcdHistory{.branches = {{1, 2}}, .revision = 8},
          EtcdHistory{.recovery_count = 3, .branches = {{1, 2}, {2, 8}}, .revision = 3}}) {
      const auto plan = plan_recovery({make_disk(0, current), make_disk(2, abandoned)}, {3, 1});
      ASSERT_FALSE(plan.ok());
      EXPECT_THAT(plan.error().message, HasSubstr("nodes 2 missed the restore"));
    }
  }
}

// As `trafmat restore` writes it, for a feed that was idle until a backup at time 900.
DiskInventory make_restored_disk(NodeId node, std::uint64_t branch_id) {
  CopyState copy = make_copy(1, 0, {0, 9}, true);
  copy.header.lost_periods = {{900, 1000}};
  const SavedMembership saved{
      .cluster_id = 5,
      .placement_version = 1,
      .nodes = {0, 1, 2, 3},
      .draining_nodes = {3},
      .history = {.recovery_count = 1, .branch_count = 1, .branches = {{.id = branch_id}}},
      .incarnation = 1,
      .feeds = {{.id = 0}},
      .directory_birth_time = SavedMembership::kRestoredBirthTime};
  return {node, {5, 6}, {copy}, {}, saved};
}

TEST(RecoveryPlanTest, RestoreLosesOnlyTimesSinceItsBackupAndNeedsNoDiskOfADrainingNode) {
  const RecoveryPlan plan = plan_recovery({make_restored_disk(0, 10), make_restored_disk(1, 11)},
                                          {3, 1}, DiskOrigin::kBackup)
                                .value();

  EXPECT_THAT(plan.risks, IsEmpty());
  EXPECT_TRUE(plan.cluster.placement.find_node(3)->is_draining);
  EXPECT_EQ(plan.logs.at(0).head.lost_periods.at(0).from, 900);
  EXPECT_GT(plan.logs.at(0).head.lost_periods.at(0).to, 1000);
  EXPECT_EQ(plan.history.lost_periods.at(0).from, 900);
}

TEST(RecoveryPlanTest, SecondRestoreOfOneBackupExcludesTheStartedDisksOfTheFirst) {
  DiskInventory started = make_restored_disk(0, 10);
  const DiskInventory unstarted = make_restored_disk(1, 11);
  started.membership->history =
      plan_recovery({started, unstarted}, {3, 1}, DiskOrigin::kBackup)->history;
  started.membership->directory_birth_time = 77;

  for (const DiskOrigin origin : {DiskOrigin::kCurrent, DiskOrigin::kBackup}) {
    EXPECT_TRUE(plan_recovery({started, unstarted}, {3, 1}, origin).ok());
    const auto plan = plan_recovery({started, make_restored_disk(1, 21)}, {3, 1}, origin);
    ASSERT_FALSE(plan.ok());
    EXPECT_THAT(plan.error().message, HasSubstr("nodes 1 are from another one"));
  }
}

TEST(RecoveryPlanTest, RecoveredLogsReuseNoEpochOfAMissingDisk) {
  const RecoveryPlan plan = plan_recovery({{0, {5, 6}, {make_copy(4, 0, {0, 9})}}}, {3, 2}).value();

  for (const LogId log : {LogId{0}, LogId{1}, kPublisherLog}) {
    EXPECT_GE(plan.logs.at(log).head.epoch, 1'000'000'000u);
  }
}

TEST(RecoveryPlanTest, NewestMembershipDeterminesTheNodes) {
  const std::vector copies = {make_copy(1, 0, {0, 9})};
  const DiskInventory member{0, {5, 6}, copies, {}, SavedMembership{5, 9, {0, 2, 7}, {2}}};
  const DiskInventory removed{1, {5, 6}, copies, {}, SavedMembership{5, 8, {0, 1, 2}, {1}}};

  for (const std::vector<DiskInventory>& inventories :
       {std::vector{member, removed}, std::vector{removed, member}}) {
    const RecoveryPlan plan = plan_recovery(inventories, {3, 1}).value();

    EXPECT_THAT(
        plan.cluster.placement.nodes,
        ElementsAre(NodeInfo{.id = 0}, NodeInfo{.id = 2, .is_draining = true}, NodeInfo{.id = 7}));
    EXPECT_GT(plan.cluster.placement.version, 9u);
    EXPECT_THAT(plan.risks, ElementsAre(HasSubstr("nodes 2, 7")));
  }
}

TEST(RecoveryPlanTest, DisksOfDifferentClustersAreRefused) {
  const DiskInventory first{0, {5, 6}, {make_copy(1, 0, {0, 9})}};

  EXPECT_EQ(plan_recovery({first, {1, {4, 6}, first.copies}}, {2, 1}).error().code,
            ErrorCode::kConflict);
  EXPECT_EQ(
      plan_recovery({first, {.node = 1, .membership = SavedMembership{.cluster_id = 4}}}, {2, 1})
          .error()
          .code,
      ErrorCode::kConflict);
}

TEST(MembershipFileTest, EveryFlippedBitIsDetected) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "membership";
  const SavedMembership membership{.cluster_id = 5,
                                   .placement_version = 9,
                                   .nodes = {0, 2, 7},
                                   .draining_nodes = {2},
                                   .is_repair_pending = true,
                                   .rollback_count = 3};
  ASSERT_OK(write_membership(path, membership));
  EXPECT_EQ(read_membership(path), membership);

  const std::string original = read_file(path).value();
  for (std::size_t bit = 0; bit < 8 * original.size(); ++bit) {
    std::string damaged = original;
    damaged[bit / 8] = static_cast<char>(damaged[bit / 8] ^ (1 << bit % 8));
    std::ofstream(path, std::ios::binary) << damaged;
    EXPECT_EQ(read_membership(path), std::nullopt) << "bit=" << bit;
  }
}

TEST(InventoryFileTest, EveryTruncationIsRefused) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "inventory";
  CopyState rolled = make_copy(1, 1, {9, 11});
  rolled.header.epoch_sequence_begin = 0;
  const SavedMembership membership{5, 9, {0, 2}};
  ASSERT_OK(write_inventory(path, {2, {5, 6}, {make_copy(1, 0, {0, 9}), rolled}, {}, membership}));
  EXPECT_EQ(read_inventory(path)->membership, membership);
  EXPECT_EQ(read_inventory(path)->copies.at(0).header.epoch_sequence_begin, UINT64_MAX);
  EXPECT_EQ(read_inventory(path)->copies.at(1).header.epoch_sequence_begin, 0u);
  EXPECT_EQ(read_inventory(path)->copies.at(1).extent.sequences, (OffsetRange{9, 11}));

  for (std::uintmax_t size = std::filesystem::file_size(path); size > 0; --size) {
    std::filesystem::resize_file(path, size - 1);
    EXPECT_FALSE(read_inventory(path).ok()) << "size=" << size - 1;
  }
}

}  // namespace
}  // namespace trafmat
