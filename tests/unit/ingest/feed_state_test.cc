#include "ingest/feed_state.h"

#include <random>

#include "feed_protocol/methods.h"
#include "ingest/feed_checkpoint.h"
#include "protocol/checkpoint_totals.h"
#include "support/test_utilities.h"

namespace trafmat {
namespace {

// Frame `index` of a feed in which every frame has nine valid headers and one IPv6 header.
FrameView make_frame(std::uint64_t index) {
  return {.sequences = {10 * index, 10 * (index + 1)},
          .valid = {9 * index, 9 * (index + 1)},
          .status_counts = {9, 0, 1}};
}

wire::AppendFrameRequest make_request(const wire::CollectorSession& session,
                                      bool follows_own_frame) {
  wire::AppendFrameRequest request;
  *request.mutable_session() = session;
  request.set_follows_own_frame(follows_own_frame);
  return request;
}

struct FeedStateTest : testing::Test {
  // Appends the frame if its action is kAppend.
  Result<FrameAction> offer_frame(const wire::AppendFrameRequest& request, std::uint64_t index,
                                  UnixMicros now = 0) {
    TRAFMAT_ASSIGN(const FrameAction action, state.classify_frame(request, make_frame(index)));
    if (action == FrameAction::kAppend) {
      const LogRecord record = state.make_record(request, make_frame(index), now);
      state.accept_record(record);
      log.push_back(record.metadata);
    }
    return action;
  }

  void replace_leader() {
    const RecordMetadata last = log.empty() ? RecordMetadata{} : log.back();
    ++epoch;
    state = FeedState::recover(
                epoch, {epoch, last.sequences.end, last.valid.end, last.time, last.checkpoint})
                .value();
  }

  // Stores the session as SessionStore does.
  [[nodiscard]] wire::StoredSession store_session() const {
    wire::StoredSession stored = state.make_stored_session(0);
    stored.set_version(2);
    return stored;
  }

  void change_streams(std::vector<std::uint64_t> opened, std::vector<std::uint64_t> closed) {
    wire::OpenSessionRequest request;
    request.mutable_continued_session();
    request.mutable_opened_streams()->Assign(opened.begin(), opened.end());
    request.mutable_closed_streams()->Assign(closed.begin(), closed.end());
    state.change_streams(request);
  }

  // Appends a frame, and returns the feed's unknown losses.
  std::uint64_t append_stream_frame(std::vector<std::uint64_t> open = {},
                                    std::vector<std::uint64_t> closed = {}) {
    wire::AppendFrameRequest request;
    request.mutable_annotations()->mutable_open_streams()->Assign(open.begin(), open.end());
    request.mutable_annotations()->mutable_closed_streams()->Assign(closed.begin(), closed.end());
    EXPECT_EQ(*offer_frame(request, log.size()), FrameAction::kAppend);
    return CheckpointTotals(log.back().checkpoint).get_at_end()->loss.unknown_loss_count;
  }

  Epoch epoch = 1;
  FeedState state = FeedState::recover(epoch, {}).value();
  std::vector<RecordMetadata> log;
};

TEST_F(FeedStateTest, OnlySessionFramesWaitForPredecessors) {
  const wire::CollectorSession session = state.open_session();
  EXPECT_EQ(*offer_frame(make_request(session, true), 1), FrameAction::kWaitForPredecessor);
  EXPECT_EQ(*offer_frame({}, 1), FrameAction::kCompare);
  EXPECT_EQ(*offer_frame(make_request(session, false), 0), FrameAction::kAppend);
  EXPECT_EQ(*offer_frame(make_request(session, true), 1), FrameAction::kAppend);
  EXPECT_EQ(*offer_frame(make_request(session, true), 1), FrameAction::kCompare);
}

TEST_F(FeedStateTest, UnclosedStreamIsExactlyOneLoss) {
  change_streams({1}, {});
  change_streams({1}, {});
  EXPECT_EQ(append_stream_frame({1}), 0U);
  replace_leader();
  EXPECT_EQ(append_stream_frame({1}), 0U);
  change_streams({2}, {});
  EXPECT_EQ(append_stream_frame({3}), 2U);
  EXPECT_EQ(append_stream_frame({}, {3}), 2U);
  replace_leader();
  EXPECT_EQ(append_stream_frame(), 2U);
}

TEST_F(FeedStateTest, StreamChangesWithoutAFrameSurviveTakeovers) {
  ASSERT_EQ(append_stream_frame({1}), 0U);
  change_streams({2, 3}, {1});
  const wire::StoredSession stored = store_session();
  replace_leader();
  state.restore_session(stored);
  EXPECT_EQ(append_stream_frame({}, {3}), 1U);
  // The record supersedes the stored session.
  replace_leader();
  state.restore_session(stored);
  EXPECT_EQ(append_stream_frame(), 1U);
}

wire::OpenSessionRequest make_close_request(std::uint64_t stream, const std::string& value) {
  wire::OpenSessionRequest request;
  request.mutable_continued_session();
  request.add_closed_streams(stream);
  wire::LedgerUpdate& update = *request.add_ledger_updates();
  update.set_key(7);
  update.set_value(value);
  return request;
}

TEST_F(FeedStateTest, LedgerUpdatesOfACloseSurviveTakeoversAndJoinTheNextRecord) {
  ASSERT_EQ(append_stream_frame({1, 2}), 0U);
  state.change_streams(make_close_request(1, "first"));
  state.change_streams(make_close_request(2, "second"));
  state.change_streams(make_close_request(1, "first"));  // A delayed repeat.
  const wire::StoredSession stored = store_session();
  replace_leader();
  state.restore_session(stored);
  ASSERT_EQ(state.get_ledger().copy_table().size(), 1);
  EXPECT_EQ(state.get_ledger().copy_table()[0].value(), "second");

  const LogRecord record = state.make_record({}, make_frame(1), 0);
  state.accept_record(record);
  EXPECT_TRUE(store_session().ledger_updates().empty());
  log.push_back(record.metadata);
  replace_leader();
  ASSERT_TRUE(state.get_ledger().load_record(record).ok());
  EXPECT_EQ(state.get_ledger().copy_table().at(0).value(), "second");
}

TEST_F(FeedStateTest, LedgerUpdatesOfACloseDoNotApplyToOtherRecords) {
  ASSERT_EQ(append_stream_frame({1}), 0U);
  state.change_streams(make_close_request(1, "keys"));
  const wire::StoredSession stored = store_session();
  log.clear();
  replace_leader();
  state.restore_session(stored);
  EXPECT_FALSE(state.get_ledger().has_key(7));
  ASSERT_EQ(*offer_frame({}, 0, /*now=*/5), FrameAction::kAppend);
  replace_leader();
  state.restore_session(stored);
  EXPECT_FALSE(state.get_ledger().has_key(7));
}

TEST_F(FeedStateTest, CloseAppliesWithoutLedgerUpdatesThatExceedTheLimit) {
  ASSERT_EQ(append_stream_frame({1}), 0U);
  state.change_streams(make_close_request(1, std::string(kMaxPendingLedgerBytes, 'k')));
  EXPECT_FALSE(state.get_ledger().has_key(7));
  EXPECT_EQ(append_stream_frame(), 0U);
}

TEST_F(FeedStateTest, StreamsOfAShortenedLogAndOfTheStoredSessionAreLosses) {
  ASSERT_EQ(append_stream_frame({1}), 0U);
  ASSERT_EQ(append_stream_frame({2}, {1}), 0U);
  const wire::StoredSession stored = store_session();
  log.pop_back();
  replace_leader();
  state.restore_session(stored);
  EXPECT_EQ(append_stream_frame(), 2U);
}

TEST_F(FeedStateTest, DelayedRepeatOfASessionRequestReopensNoStream) {
  wire::OpenSessionRequest request;
  request.add_opened_streams(1);
  wire::AppendFrameRequest frame = make_request(state.open_session(), false);
  state.change_streams(request);
  frame.mutable_annotations()->add_closed_streams(1);
  ASSERT_OK(offer_frame(frame, 0));
  state.change_streams(request);
  EXPECT_EQ(append_stream_frame(), 0U);
}

TEST_F(FeedStateTest, StreamCountIsLimited) {
  wire::AppendFrameRequest request;
  for (int stream = 0; stream <= kMaxStreamCount; ++stream) {
    change_streams({static_cast<std::uint64_t>(stream)}, {});
    request.mutable_annotations()->add_open_streams(stream);
  }
  EXPECT_EQ(offer_frame(request, 0).error().code, ErrorCode::kInvalidArgument);
  EXPECT_EQ(append_stream_frame(), std::uint64_t{kMaxStreamCount});
}

TEST_F(FeedStateTest, UpgradeKeepsUnendedCapturesAndLinksToTheCursors) {
  ASSERT_OK(offer_frame({}, 0, 500));
  wire::FeedCheckpoint checkpoint = state.get_checkpoint();
  checkpoint.set_version(2);
  wire::LegacyCheckpoint legacy;
  legacy.add_inputs()->set_cursor("cursor");
  legacy.set_running_capture(7);
  log.back().checkpoint = checkpoint.SerializeAsString() + legacy.SerializeAsString();
  wire::StoredSession stored;
  stored.set_version(1);
  stored.set_fenced_capture(8);
  replace_leader();
  state.restore_session(stored);
  EXPECT_EQ(append_stream_frame(), 2U);

  replace_leader();
  state.restore_session(stored);
  EXPECT_EQ(append_stream_frame(), 2U);
  EXPECT_EQ(log.back().checkpoint.find("cursor"), std::string::npos);
  EXPECT_EQ(state.get_checkpoint().legacy_records().sequence_end(), 10U);
  EXPECT_EQ(state.get_checkpoint().legacy_records().time(), 500);
}

TEST_F(FeedStateTest, LedgerUpdatesRequireASession) {
  wire::AppendFrameRequest request;
  request.add_ledger_updates()->set_value("value");
  EXPECT_EQ(offer_frame(request, 0).error().code, ErrorCode::kInvalidArgument);
}

TEST_F(FeedStateTest, OnlyAFrameWithASnapshotWaitsForTheLedger) {
  wire::AppendFrameRequest request = make_request(state.open_session(), false);
  request.add_ledger_updates()->set_value("value");
  const LogRecord first = state.make_record(request, make_frame(0), 0);
  ASSERT_OK(offer_frame(request, 0));
  replace_leader();
  const FrameView crossing{.sequences = {10, 20}, .valid = {9, get_window_size(kMaxLevel)}};
  ASSERT_EQ(*state.classify_frame(request, crossing), FrameAction::kAppend);
  state.accept_record(state.make_record(request, crossing, 0));

  const FrameView next{.sequences = {20, 30},
                       .valid = {crossing.valid.end, crossing.valid.end + 1}};
  EXPECT_EQ(*state.classify_frame({}, next), FrameAction::kWaitForLedger);
  ASSERT_OK(state.get_ledger().load_record(first));
  EXPECT_EQ(*state.classify_frame({}, next), FrameAction::kAppend);
}

TEST_F(FeedStateTest, FrameWithWrongValidOffsetIsNotAppended) {
  ASSERT_OK(offer_frame({}, 0));
  FrameView frame = make_frame(1);
  frame.valid = {10, 19};
  EXPECT_EQ(*state.classify_frame({}, frame), FrameAction::kCompare);
}

TEST_F(FeedStateTest, SessionCannotContinueAfterAnotherWriter) {
  const wire::CollectorSession session = state.open_session();
  ASSERT_OK(offer_frame({}, 0));
  EXPECT_EQ(*offer_frame(make_request(session, true), 1), FrameAction::kRefuseInterleaved);
}

TEST_F(FeedStateTest, FenceSurvivesLeaderChanges) {
  const wire::CollectorSession old_session = state.open_session();
  ASSERT_OK(offer_frame(make_request(old_session, false), 0));
  const wire::CollectorSession new_session = state.open_session();
  EXPECT_EQ(offer_frame(make_request(old_session, true), 1).error().code, ErrorCode::kFenced);

  replace_leader();
  EXPECT_EQ(*offer_frame(make_request(new_session, false), 1), FrameAction::kAppend);
  replace_leader();
  EXPECT_EQ(offer_frame(make_request(old_session, true), 2).error().code, ErrorCode::kFenced);
  EXPECT_EQ(*offer_frame(make_request(new_session, true), 2), FrameAction::kAppend);
}

wire::CollectorStart make_start(UnixMicros earliest_time, UnixMicros latest_time) {
  wire::CollectorStart start;
  start.set_earliest_time(earliest_time);
  start.set_latest_time(latest_time);
  return start;
}

TEST_F(FeedStateTest, DelayedRequestsDoNotChangeTheOrderOfCollectors) {
  const auto session = state.open_collector_session(2, make_start(200, 210)).value();
  EXPECT_EQ(state.open_collector_session(1, make_start(100, 199)).error().code, ErrorCode::kFenced);
  EXPECT_EQ(state.open_collector_session(2, make_start(200, 210))->number(), session.number());
  EXPECT_EQ(*offer_frame(make_request(session, false), 0), FrameAction::kAppend);
  // A collector that may be the newer one is accepted.
  ASSERT_OK(state.open_collector_session(3, make_start(100, 200)));
  EXPECT_EQ(offer_frame(make_request(session, true), 1).error().code, ErrorCode::kFenced);
}

// The clock readings cannot order starts within one round trip.
TEST_F(FeedStateTest, DelayedRequestOfAShortLivedCollectorFencesNoSuccessor) {
  wire::OpenSessionRequest request;
  request.mutable_start()->set_epoch(epoch);
  request.set_collector_id(1);
  ASSERT_TRUE(state.is_request_current(request));
  const auto session = state.open_collector_session(2, make_start(100, 300)).value();
  EXPECT_FALSE(state.is_request_current(request));

  request.set_collector_id(2);  // A retry.
  EXPECT_TRUE(state.is_request_current(request));
  request.set_collector_id(3);
  request.set_newest_session_number(session.number());
  EXPECT_TRUE(state.is_request_current(request));
}

TEST_F(FeedStateTest, FastClockOfAnEarlierLeaderRefusesNoNewCollector) {
  const auto session = state.open_collector_session(1, make_start(9000, 9000)).value();
  ASSERT_OK(offer_frame(make_request(session, false), 0));
  replace_leader();  // At time 0.
  EXPECT_OK(state.open_collector_session(2, make_start(1, 1)));
}

TEST_F(FeedStateTest, SkewOfALeaderDoesNotReorderCollectorsAcrossAFailover) {
  const auto make_host_start = [](std::uint64_t clock_id, UnixMicros host_time,
                                  UnixMicros leader_time) {
    wire::CollectorStart start = make_start(leader_time, leader_time);
    start.set_clock_id(clock_id);
    start.set_monotonic_time(host_time);
    start.set_wall_time(host_time);
    return start;
  };
  const auto session = state.open_collector_session(1, make_host_start(7, 100, -10)).value();
  ASSERT_OK(offer_frame(make_request(session, false), 0));
  replace_leader();  // At time 0.
  EXPECT_EQ(state.open_collector_session(2, make_host_start(7, 99, 50)).error().code,
            ErrorCode::kFenced);
  EXPECT_EQ(state.open_collector_session(3, make_host_start(8, 99, -20)).error().code,
            ErrorCode::kFenced);
  EXPECT_OK(state.open_collector_session(4, make_host_start(8, 101, -20)));
}

TEST_F(FeedStateTest, ClocksOfAnEarlierSessionDoNotAdmitAnOlderCollector) {
  const auto make_host_start = [](UnixMicros time) {
    wire::CollectorStart start = make_start(time, time);
    start.set_clock_id(7);
    start.set_monotonic_time(time);
    start.set_wall_time(time);
    return start;
  };
  wire::CollectorSession session = state.open_collector_session(1, make_host_start(-30)).value();
  // A leader of release 0.4.0 opens the next session.
  session.set_number(session.number() + 1);
  session.set_collector_id(2);
  session.set_start_time(-10);
  replace_leader();
  ASSERT_OK(offer_frame(make_request(session, false), 0));

  const auto older = state.open_collector_session(3, make_host_start(-20));

  EXPECT_TRUE(!older.ok() && older.error().code == ErrorCode::kFenced);
}

TEST_F(FeedStateTest, FrameDoesNotWaitForPredecessorsThatTheLogHasLost) {
  wire::AppendFrameRequest request = make_request(state.open_session(), true);
  request.set_committed_sequence(10);
  EXPECT_EQ(offer_frame(request, 1).error().code, ErrorCode::kGap);
}

TEST_F(FeedStateTest, UnopenedSessionFencesNothing) {
  const wire::CollectorSession session = state.open_session();
  wire::CollectorSession unopened = session;
  unopened.set_number(9);
  EXPECT_EQ(offer_frame(make_request(unopened, false), 0).error().code,
            ErrorCode::kInvalidArgument);
  unopened.set_epoch(9);
  EXPECT_EQ(offer_frame(make_request(unopened, false), 0).error().code, ErrorCode::kNotLeader);
  EXPECT_EQ(*offer_frame(make_request(session, false), 0), FrameAction::kAppend);
}

TEST_F(FeedStateTest, CountsAndTimeContinueAcrossLeaders) {
  ASSERT_OK(offer_frame({}, 0, 500));
  replace_leader();
  ASSERT_OK(offer_frame({}, 1, 400));
  EXPECT_EQ(log.back().time, 500);
  EXPECT_EQ(*parse_status_counts(log.back().checkpoint), (StatusCounts{18, 0, 2}));
  EXPECT_EQ(parse_status_counts("\x08\x02").error().code, ErrorCode::kCorrupt);
}

void add_loss(wire::AppendFrameRequest& request, std::uint64_t offset, PacketLoss loss) {
  wire::LossEvent& event = *request.mutable_annotations()->add_losses();
  event.set_valid_offset(offset);
  add_event_loss(loss, event);
}

TEST_F(FeedStateTest, LossIsCountedOnceAcrossRetriesAndLeaders) {
  wire::AppendFrameRequest request;
  add_loss(request, 9, {100, 1});
  ASSERT_EQ(*offer_frame(request, 0), FrameAction::kAppend);
  replace_leader();
  ASSERT_EQ(*offer_frame(request, 0), FrameAction::kCompare);
  ASSERT_OK(offer_frame({}, 1));
  ASSERT_OK(offer_frame(request, 2));
  EXPECT_EQ(CheckpointTotals(log.back().checkpoint).get_at_end()->loss, (PacketLoss{200, 2}));

  add_loss(request, 10, {1, 0});
  EXPECT_EQ(offer_frame(request, 3).error().code, ErrorCode::kInvalidArgument);
}

TEST_F(FeedStateTest, LossBelongsToTheWindowOfTheNextValidPacket) {
  constexpr std::uint64_t kSize = get_window_size(kMinLevel);
  wire::AppendFrameRequest request;
  add_loss(request, 0, {1, 0});
  add_loss(request, kSize - 1, {2, 0});
  add_loss(request, kSize, {4, 1, 50});
  add_loss(request, 2 * kSize, {8, 0});
  const CheckpointTotals totals(
      state.make_record(request, {.sequences = {0, 2 * kSize}, .valid = {0, 2 * kSize}}, 0)
          .metadata.checkpoint);
  EXPECT_EQ(totals.get_at_boundary(kSize)->loss, (PacketLoss{3, 0}));
  EXPECT_EQ(totals.get_at_boundary(2 * kSize)->loss, (PacketLoss{7, 1, 50}));
  EXPECT_EQ(totals.get_at_end()->loss, (PacketLoss{15, 1, 50}));
}

TEST_F(FeedStateTest, CheckpointRecordsWhereTheSamplingRateChanged) {
  wire::AppendFrameRequest sampled;
  sampled.mutable_annotations()->set_sampling_rate(512);
  ASSERT_OK(offer_frame({}, 0));
  ASSERT_OK(offer_frame(sampled, 1));
  ASSERT_OK(offer_frame(sampled, 2));
  EXPECT_EQ(CheckpointTotals(log.back().checkpoint).get_at_end(),
            (FeedTotals{.sampling_rate = 512, .sampling_begin = 9, .skipped = {{{0, 3}}}}));
}

// Frames arrive in any order, any number of times, while sessions open and leaders fail with
// uncommitted records.
TEST_F(FeedStateTest, EachSessionWritesOneGaplessRunInSessionOrder) {
  struct Session {
    wire::CollectorSession id;
    std::size_t first_index = 0;
  };
  std::mt19937 random(7);
  std::vector<Session> sessions(1);  // Session 0 stands for HTTP clients.
  std::vector<std::size_t> writers;  // The session of each record.
  std::size_t committed_count = 0;
  for (int step = 0; step < 100'000; ++step) {
    const auto choice = random() % 100;
    if (choice == 0) {
      committed_count = log.size();
      sessions.push_back({state.open_session(), log.size()});
    } else if (choice == 1) {
      committed_count += random() % (log.size() - committed_count + 1);
      log.resize(committed_count);
      writers.resize(committed_count);
      replace_leader();
    } else {
      const std::size_t age = std::min<std::size_t>(random() % 3, sessions.size() - 1);
      const std::size_t writer = choice == 2 ? 0 : sessions.size() - 1 - age;
      const Session& session = sessions[writer];
      const std::size_t index = std::max(log.size() + (random() % 3), session.first_index + 1) - 1;
      static_cast<void>(
          offer_frame(make_request(session.id, writer != 0 && index > session.first_index), index));
      writers.resize(log.size(), writer);
    }
  }
  ASSERT_GT(log.size(), 1000U);
  std::size_t newest_writer = 0;
  for (std::size_t index = 0; index < log.size(); ++index) {
    ASSERT_EQ(log[index].sequences, make_frame(index).sequences);
    if (const std::size_t writer = writers[index]; writer != 0) {
      ASSERT_GE(writer, std::exchange(newest_writer, writer));
      ASSERT_TRUE(index == sessions[writer].first_index || writers[index - 1] == writer);
    }
  }
}

}  // namespace
}  // namespace trafmat
