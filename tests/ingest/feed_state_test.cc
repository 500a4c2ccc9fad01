#include "ingest/feed_state.h"

#include <gtest/gtest-spi.h>

#include <random>

#include "ingest/feed_checkpoint.h"
#include "ingest/methods.h"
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
      state.accept_record(log.emplace_back(state.make_metadata(request, make_frame(index), now)));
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

TEST_F(FeedStateTest, RecordsDoNotRepeatLargeCursorsOfEarlierInputs) {
  constexpr std::uint64_t kInputCount = 20;
  constexpr std::uint64_t kFramesPerInput = 3;
  for (std::uint64_t index = 0; index < kInputCount * kFramesPerInput; ++index) {
    wire::AppendFrameRequest request;
    request.mutable_input()->add_aliases(index / kFramesPerInput);
    request.mutable_input()->set_cursor(std::string(kMaxInputCursorBytes, 'c'));
    ASSERT_OK(offer_frame(request, index));
    ASSERT_LT(log.back().checkpoint.size(), 2 * kMaxInputCursorBytes);
  }
  // The chain has each input once, newest first.
  std::uint64_t remaining_count = kInputCount;
  for (std::uint64_t end = state.get_end().sequence; end != 0;) {
    const auto checkpoint = parse_feed_checkpoint(log.at((end / 10) - 1).checkpoint).value();
    ASSERT_EQ(checkpoint.inputs_size(), 1);
    EXPECT_EQ(checkpoint.inputs(0).aliases(0), --remaining_count);
    end = checkpoint.older_inputs_sequence_end();
  }
  EXPECT_EQ(remaining_count, 0U);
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

// A known issue: the clock readings cannot order starts within one round trip.
TEST_F(FeedStateTest, DelayedRequestOfAShortLivedCollectorFencesNoSuccessor) {
  const auto session = state.open_collector_session(2, make_start(100, 300)).value();
  std::ignore = state.open_collector_session(1, make_start(90, 110));
  const bool is_accepted = offer_frame(make_request(session, false), 0).ok();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_accepted), "is_accepted");
}

TEST_F(FeedStateTest, FastClockOfAnEarlierLeaderRefusesNoNewCollector) {
  const auto session = state.open_collector_session(1, make_start(9000, 9000)).value();
  ASSERT_OK(offer_frame(make_request(session, false), 0));
  replace_leader();  // At time 0.
  EXPECT_OK(state.open_collector_session(2, make_start(1, 1)));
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
  event.set_packet_count(loss.packet_count);
  event.set_unknown_loss_count(loss.unknown_loss_count);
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
  add_loss(request, kSize, {4, 1});
  add_loss(request, 2 * kSize, {8, 0});
  const CheckpointTotals totals(
      state.make_metadata(request, {.sequences = {0, 2 * kSize}, .valid = {0, 2 * kSize}}, 0)
          .checkpoint);
  EXPECT_EQ(totals.get_at_boundary(kSize)->loss, (PacketLoss{3, 0}));
  EXPECT_EQ(totals.get_at_boundary(2 * kSize)->loss, (PacketLoss{7, 1}));
  EXPECT_EQ(totals.get_at_end()->loss, (PacketLoss{15, 1}));
}

TEST_F(FeedStateTest, CheckpointRecordsWhereTheSamplingRateChanged) {
  wire::AppendFrameRequest sampled;
  sampled.mutable_annotations()->set_sampling_rate(512);
  ASSERT_OK(offer_frame({}, 0));
  ASSERT_OK(offer_frame(sampled, 1));
  ASSERT_OK(offer_frame(sampled, 2));
  EXPECT_EQ(CheckpointTotals(log.back().checkpoint).get_at_end(),
            (FeedTotals{.sampling_rate = 512, .sampling_begin = 9}));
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
