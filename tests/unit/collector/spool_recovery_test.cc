#include "collector/stream/spool_recovery.h"

#include "collector/admission/admission.h"
#include "collector/writer/spool.h"
#include "protocol/checkpoint_totals.h"
#include "support/test_utilities.h"

namespace trafmat {
namespace {

using Descriptor = wire::GroupDescriptor;

constexpr std::string_view kCursorKey = "0123456789abcdef";
constexpr std::uint64_t kRun = kMaxVersion1Run + 100;
constexpr std::uint64_t kStream = kRun + 1;
constexpr std::uint64_t kFrameSize = 100;
constexpr CaptureTime kFirstTime = 1'000'000'000;

// The records [begin, end) of one capture. Another `seed` changes all but the first.
std::vector<RecordKey> make_keys(std::uint64_t begin, std::uint64_t end, std::uint32_t seed = 0) {
  std::vector<RecordKey> keys;
  for (std::uint64_t index = begin; index < end; ++index) {
    keys.push_back(
        {.time = kFirstTime + index, .hash = static_cast<std::uint32_t>(index * (seed + 1))});
  }
  return keys;
}

void admit_keys(Admission& admission, const std::vector<RecordKey>& keys) {
  admission.add_keys(keys);
  admission.end_input(/*is_final=*/false);
  for (Decision decision; (decision = admission.get_decision()).record_count != 0;) {
    admission.advance_entry(decision.record_count);
  }
}

struct SpoolRecoveryTest : testing::Test {
  // A pipe has spooled four frames, and the feed has none of them.
  SpoolRecoveryTest() {
    session.set_cursor_key(std::string(kCursorKey));
    session.add_open_streams(kStream);
    InputLedger own_ledger(kCursorKey);
    Admission admission(own_ledger, {.is_live = true, .stream_id = kStream});
    for (std::uint64_t index = 0; index < 4; ++index) {
      const std::uint64_t begin = index * kFrameSize;
      admit_keys(admission, make_keys(begin, begin + kFrameSize));
      Descriptor& frame = frames.emplace_back();
      frame.set_run(kRun);
      frame.set_index(index);
      frame.set_header_count(kFrameSize);
      frame.mutable_position()->set_sequence(begin);
      frame.mutable_annotations()->add_open_streams(kStream);
      wire::StreamExtent& extent = *frame.mutable_extent();
      extent.set_stream_id(kStream);
      extent.set_entry_id(admission.get_entry_id());
      extent.set_entry_begin(begin);
      extent.set_entry_end(begin + kFrameSize);
      extent.set_min_time(kFirstTime + begin);
      extent.set_max_time(kFirstTime + begin + kFrameSize - 1);
      for (const wire::LedgerUpdate& update : own_ledger.take_updates()) {
        *frame.add_ledger_updates() = update;
      }
      wire::SpoolPosition position;
      position.set_offset(extent.entry_end());
      position.set_entry_id(extent.entry_id());
      position.set_entry_end(extent.entry_end());
      *frame.add_ledger_updates() = SpoolProgress::make_update(kStream, position);
    }
  }

  void collect_other_input(const std::vector<RecordKey>& keys) {
    Admission admission(ledger, {});
    admit_keys(admission, keys);
    session.set_next_sequence(session.next_sequence() + keys.size());
    session.clear_open_streams();
  }

  // For each frame: S if it is sent, D if it is deleted, L if it is lost, or else R.
  std::string plan_recovery(OverlapPolicy policy = OverlapPolicy::kDefault) {
    plan = plan_frame_recovery(frames, {session, 1, policy}, progress, ledger).value();
    std::string verdicts(4, 'R');
    loss = {};
    for (const Descriptor& frame : plan.obsolete_files) {
      verdicts[frame.index()] = 'D';
    }
    for (const auto& [descriptor, lost_groups] : plan.groups) {
      verdicts[descriptor.index()] = descriptor.form() == Descriptor::UNREADABLE ? 'L' : 'S';
      for (const Descriptor& frame : lost_groups) {
        verdicts[frame.index()] = 'L';
      }
      for (const wire::LossEvent& event : descriptor.annotations().losses()) {
        loss += get_event_loss(event);
      }
    }
    return verdicts;
  }

  // Requires that the plan's frames have all updates of the ledger.
  [[nodiscard]] std::vector<wire::LedgerUpdate> collect_table() const {
    std::map<std::uint64_t, wire::LedgerUpdate> updates;
    for (const RecoveredGroup& group : plan.groups) {
      for (const wire::LedgerUpdate& update : group.descriptor.ledger_updates()) {
        updates[update.key()] = update;
      }
    }
    std::vector<wire::LedgerUpdate> table;
    for (const auto& [key, update] : updates) {
      if (!update.value().empty()) {
        table.push_back(update);
      }
    }
    return table;
  }

  std::vector<Descriptor> frames;
  wire::OpenSessionResponse session;
  SpoolProgress progress;
  InputLedger ledger{kCursorKey};
  FramePlan plan;
  PacketLoss loss;
};

TEST_F(SpoolRecoveryTest, FramesAreSentOnceAndTheStreamContinuesAfterThem) {
  EXPECT_EQ(plan_recovery(), "SSSS");
  EXPECT_TRUE(loss.is_empty());
  EXPECT_EQ(plan.groups.back().descriptor.annotations().open_streams_size(), 1);
  const StreamResumption resumption = find_stream_resumption(kStream, progress, ledger);
  EXPECT_EQ(resumption.source_offset, 400U);
  EXPECT_EQ(resumption.entry_id, frames[0].extent().entry_id());
  EXPECT_EQ(plan_recovery(), "DDDD");
}

TEST_F(SpoolRecoveryTest, StreamWhoseLossIsStatedIsNotOpenedAgain) {
  collect_other_input(make_keys(1'000'000, 1'000'010));
  EXPECT_EQ(plan_recovery(), "SSSS");
  EXPECT_EQ(plan.groups.back().descriptor.annotations().open_streams_size(), 0);
}

TEST_F(SpoolRecoveryTest, FrameInWhichACopyEndsIsOneLoss) {
  collect_other_input(make_keys(0, 150));
  EXPECT_EQ(plan_recovery(), "DLSS");
  EXPECT_EQ(loss, (PacketLoss{0, 1}));
}

TEST_F(SpoolRecoveryTest, FeedThatAnotherInputHasMovedToAFramesPositionIsCompared) {
  collect_other_input(make_keys(150, 250));
  EXPECT_EQ(plan_recovery(), "SLLS");
}

TEST_F(SpoolRecoveryTest, SkipPolicyHidesNoProvenLoss) {
  collect_other_input(make_keys(0, 150));
  EXPECT_EQ(plan_recovery(OverlapPolicy::kSkip), "DLSS");
  EXPECT_EQ(loss, (PacketLoss{0, 1}));
}

TEST_F(SpoolRecoveryTest, CompleteCopyFillsTheGapOfALostFrame) {
  collect_other_input(make_keys(0, 150));
  ASSERT_EQ(plan_recovery(), "DLSS");
  ledger = InputLedger::parse_table(collect_table(), kCursorKey).value();

  Admission admission(ledger, {}, OverlapPolicy::kSkip);
  admission.add_keys(make_keys(0, 450));
  admission.end_input(/*is_final=*/true);
  std::uint64_t sent_count = 0;
  for (Decision decision;
       (decision = admission.get_decision()).action != Decision::Action::kNeedsRecords;) {
    if (decision.action == Decision::Action::kNeedsEarlierKeys) {
      admission.set_earlier_keys_unavailable();
      continue;
    }
    sent_count += decision.action == Decision::Action::kSend ? decision.record_count : 0;
    admission.advance_entry(decision.record_count);
  }
  EXPECT_EQ(sent_count, 100U);
}

TEST_F(SpoolRecoveryTest, InterruptedDeliveryAfterAGapLosesNoFurtherFrame) {
  // Consecutive frames of an interface overlap in time.
  frames[3].mutable_extent()->set_min_time(frames[2].extent().max_time() - 10);
  const Descriptor last_frame = frames[3];
  frames.pop_back();
  frames[1].set_form(Descriptor::UNREADABLE);
  ASSERT_EQ(plan_recovery(), "SLSR");
  ledger = InputLedger::parse_table(collect_table(), kCursorKey).value();

  frames = {last_frame};

  EXPECT_EQ(plan_recovery(), "RRRS");
  EXPECT_TRUE(loss.is_empty());
}

TEST_F(SpoolRecoveryTest, LongerCopyAlsoCoversUndecodedRecords) {
  collect_other_input(make_keys(0, 450));
  EXPECT_EQ(plan_recovery(), "DDDD");
  EXPECT_EQ(find_stream_resumption(kStream, progress, ledger).source_offset, 450U);
}

TEST_F(SpoolRecoveryTest, OtherInputWithTheSameFirstPacketIsNoCopy) {
  collect_other_input(make_keys(0, 450, /*seed=*/1));
  EXPECT_EQ(plan_recovery(), "LLLL");
  EXPECT_EQ(loss, (PacketLoss{0, 1}));
}

TEST_F(SpoolRecoveryTest, PolicyDecidesThePeriodOfASuccessor) {
  for (const auto& [policy, verdicts] : {std::pair(OverlapPolicy::kDefault, "SSLL"),
                                         {OverlapPolicy::kSkip, "SSDD"},
                                         {OverlapPolicy::kAppend, "SSSS"}}) {
    ledger = InputLedger(kCursorKey);
    progress = {};
    collect_other_input(make_keys(250, 1000));
    EXPECT_EQ(plan_recovery(policy), verdicts);
    EXPECT_EQ(loss.unknown_loss_count, policy == OverlapPolicy::kDefault ? 1U : 0U);
  }
}

TEST_F(SpoolRecoveryTest, MissingFrameIsALoss) {
  frames.erase(frames.begin() + 1);
  EXPECT_EQ(plan_recovery(), "SRSS");
  EXPECT_EQ(loss, (PacketLoss{0, 1}));
}

TEST_F(SpoolRecoveryTest, MissingFrameThatACopyHasIsNoLoss) {
  frames.erase(frames.begin() + 1);
  collect_other_input(make_keys(0, 200));
  EXPECT_EQ(plan_recovery(), "DRSS");
  EXPECT_TRUE(loss.is_empty());
}

TEST_F(SpoolRecoveryTest, RunOfACopiedDirectoryIsNotCoveredByALaterRun) {
  progress.apply_update(SpoolProgress::make_run_update(kRun + 10, 7));
  EXPECT_EQ(plan_recovery(), "SSSS");
}

TEST_F(SpoolRecoveryTest, RunWhosePositionMayBeEvictedIsSentOnlyOnRequest) {
  progress.apply_update(SpoolProgress::make_run_update(kRun, 3));
  for (std::uint64_t index = 0; index < SpoolProgress::kMaxIdCount; ++index) {
    progress.apply_update(SpoolProgress::make_run_update(kRun + 10 + index, 0));
  }
  const std::vector<wire::LedgerUpdate> evictions = progress.compute_evictions();
  ASSERT_EQ(evictions.size(), 2U);
  progress = {};
  progress.apply_update(evictions.back());
  EXPECT_EQ(plan_recovery(), "RRRR");
  EXPECT_EQ(plan.retained_streams, std::set{kStream});
  EXPECT_EQ(plan_recovery(OverlapPolicy::kAppend), "SSSS");
}

TEST_F(SpoolRecoveryTest, RunOfALostLedgerIsRetained) {
  session.set_lost_ledger_time(kRun + 1);
  EXPECT_EQ(plan_recovery(), "RRRR");
}

}  // namespace
}  // namespace trafmat
