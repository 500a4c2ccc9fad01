#include <gmock/gmock.h>

#include "feed_protocol/raw_frame.h"
#include "unit/ingest/ingest_cluster.h"

namespace trafmat {
namespace {

struct FeedWriterTest : IngestCluster {
  Status submit_range(FeedWriter& writer, OffsetRange sequences, std::uint64_t batch_size = 7001) {
    for (std::uint64_t begin = sequences.begin; begin < sequences.end; begin += batch_size) {
      TRAFMAT_TRY(context.runtime.run_blocking(writer.wait_for_capacity(batch_size)));
      TRAFMAT_TRY(writer.try_submit_batch(
          make_batch({begin, std::min(begin + batch_size, sequences.end)})));
    }
    return {};
  }

  Status flush_writer(FeedWriter& writer) { return context.runtime.run_blocking(writer.flush()); }

  Status request_session(NodeId leader, const wire::OpenSessionRequest& request) {
    TestNode& node = cluster.get_node(leader);
    TRAFMAT_TRY(node.run_blocking(
        node.view.call(leader, kOpenSessionMethod, request, {.timeout = kLeaderCallTimeout})));
    return {};
  }

  void write_through_leader_crashes(const AnonymizationKey* writer_key) {
    constexpr std::uint64_t kRoundSize = 200'000;
    std::vector<std::uint64_t> acknowledged_ends;
    const auto writer =
        open_writer(writer_key,
                    {.frame_level = 12,
                     .on_acknowledged = [&](std::uint64_t end,
                                            std::uint64_t) { acknowledged_ends.push_back(end); }})
            .value();
    for (std::uint64_t round = 0; round < 3; ++round) {
      const NodeId leader = find_leader();
      ASSERT_OK(submit_range(*writer, {round * kRoundSize, (round + 1) * kRoundSize}));
      cluster.stop_node(leader);
      ASSERT_OK(flush_writer(*writer));
      cluster.start_node(leader);
    }
    expect_log_contents(3 * kRoundSize);
    EXPECT_EQ(std::ranges::adjacent_find(acknowledged_ends, std::greater_equal{}),
              acknowledged_ends.end());
    EXPECT_EQ(acknowledged_ends.back(), 3 * kRoundSize);
  }
};

TEST_F(FeedWriterTest, FramesAreCountedOnceThroughLeaderCrashes) {
  write_through_leader_crashes(&key);
}

TEST_F(FeedWriterTest, RawBatchesAreCountedOnceThroughLeaderCrashes) {
  write_through_leader_crashes(nullptr);
}

TEST_F(FeedWriterTest, OneHeaderBatchesAreAcknowledgedWithoutFlush) {
  const auto writer = open_writer(&key).value();
  ASSERT_OK(submit_range(*writer, {0, 20'000}, 1));
  ASSERT_TRUE(wait_until([&] { return writer->get_status().acknowledged_header_count == 20'000; }));
  expect_log_contents(20'000);
}

TEST_F(FeedWriterTest, BatchOfAnIdleFeedDoesNotWaitForOthers) {
  const auto writer = open_writer(&key, {.max_batch_delay = std::chrono::hours(1)}).value();
  ASSERT_OK(submit_range(*writer, {0, 1}));
  EXPECT_TRUE(wait_until([&] { return writer->get_status().acknowledged_header_count == 1; }));
}

TEST_F(FeedWriterTest, NewWriterFencesTheOldOne) {
  const auto old_writer = open_writer(&key).value();
  ASSERT_OK(submit_range(*old_writer, {0, 100}));
  ASSERT_OK(flush_writer(*old_writer));
  const auto new_writer = open_writer(&key).value();
  EXPECT_EQ(new_writer->get_status().first_sequence, 100U);

  ASSERT_OK(submit_range(*old_writer, {100, 150}));
  EXPECT_EQ(flush_writer(*old_writer).error().code, ErrorCode::kFenced);
  ASSERT_OK(submit_range(*new_writer, {100, 300}));
  ASSERT_OK(flush_writer(*new_writer));
  expect_log_contents(300);
}

TEST_F(FeedWriterTest, WriterThatStartedEarlierDoesNotFenceByOpeningLater) {
  const FeedWriterConfig earlier{.start_time = Clock::now() - std::chrono::hours(1)};
  const auto writer = open_writer(&key).value();
  EXPECT_EQ(open_writer(&key, earlier).error().code, ErrorCode::kFenced);
  ASSERT_OK(submit_range(*writer, {0, 100}));
  ASSERT_OK(flush_writer(*writer));

  cluster.stop_node(find_leader());
  EXPECT_EQ(open_writer(&key, earlier).error().code, ErrorCode::kFenced);
  ASSERT_OK(submit_range(*writer, {100, 200}));
  EXPECT_OK(flush_writer(*writer));
}

TEST_F(FeedWriterTest, ContinuedSessionDoesNotFenceAnIdleSuccessor) {
  const auto writer = start_writer({}).value();
  ASSERT_OK(context.runtime.run_blocking(writer->continue_session({})));
  const auto successor = open_writer(&key).value();
  EXPECT_EQ(context.runtime.run_blocking(writer->continue_session({})).error().code,
            ErrorCode::kFenced);
  ASSERT_OK(submit_range(*successor, {0, 100}));
  EXPECT_OK(flush_writer(*successor));
}

TEST_F(FeedWriterTest, SessionOfADiscardedEpochFailsPermanently) {
  const auto writer = start_writer({}).value();
  ASSERT_OK(flush_writer(*writer));
  wire::OpenSessionRequest request;
  *request.mutable_continued_session() = writer->get_session().session();
  request.mutable_continued_session()->set_epoch(request.continued_session().epoch() + 1000);
  EXPECT_EQ(request_session(find_leader(), request).error().code, ErrorCode::kGap);
}

TEST_F(FeedWriterTest, OnlyALeaderWithAQuorumRefusesAnUnexpectedSequence) {
  const auto writer = start_writer({}).value();
  ASSERT_OK(flush_writer(*writer));
  wire::OpenSessionRequest request;
  *request.mutable_continued_session() = writer->get_session().session();
  request.set_expected_sequence(5);
  const NodeId leader = find_leader();
  EXPECT_EQ(request_session(leader, request).error().code, ErrorCode::kGap);
  ASSERT_OK(context.runtime.run_blocking(
      make_pipeline(0)->submit_batch(0, 0, make_batch({0, 10})).wait()));
  EXPECT_EQ(request_session(leader, request).error().code, ErrorCode::kFenced);
  cluster.stop_node((leader + 1) % 3);
  cluster.stop_node((leader + 2) % 3);
  EXPECT_THAT(request_session(leader, request).error().code,
              testing::AnyOf(ErrorCode::kUnavailable, ErrorCode::kTimeout, ErrorCode::kNotLeader));
}

TEST_F(FeedWriterTest, WrongKeyOrFeedIsRefusedWithoutFencing) {
  const auto writer = open_writer(&key).value();
  const AnonymizationKey other_key{{9}};
  EXPECT_THAT(open_writer(&other_key).error().message, testing::HasSubstr("key fingerprint"));
  EXPECT_EQ(open_writer(&key, {.feed = 5}).error().code, ErrorCode::kNotFound);
  ASSERT_OK(submit_range(*writer, {0, 1}));
  EXPECT_OK(flush_writer(*writer));
}

TEST_F(FeedWriterTest, ConflictVoidsLaterFrames) {
  const auto writer = open_writer(&key, {.frame_level = 1}).value();
  ASSERT_OK(context.runtime.run_blocking(
      make_pipeline(0)->submit_batch(0, 0, make_batch({0, 10})).wait()));
  ASSERT_OK(writer->try_submit_batch(make_batch({0, 10}, 2)));
  static_cast<void>(writer->try_submit_batch(make_batch({10, 20}, 2)));  // May already fail.
  EXPECT_EQ(flush_writer(*writer).error().code, ErrorCode::kConflict);
  expect_log_contents(10);
}

TEST_F(FeedWriterTest, FullBufferPushesBackUntilCreditReturns) {
  const auto writer = open_writer(&key, {.max_buffered_headers = 1000, .frame_level = 5}).value();
  has_credit = false;
  ASSERT_OK(submit_range(*writer, {0, 1000}, 50));
  ASSERT_TRUE(wait_until([&] { return writer->get_status().retry_count > 0; }));
  EXPECT_EQ(writer->try_submit_batch(make_batch({1000, 1001})).error().code,
            ErrorCode::kOverloaded);
  has_credit = true;
  ASSERT_OK(submit_range(*writer, {1000, 20'000}));
  ASSERT_OK(flush_writer(*writer));
  expect_log_contents(20'000);
}

TEST_F(FeedWriterTest, NothingIsAcknowledgedWithoutQuorum) {
  const NodeId leader = find_leader();
  const auto writer = open_writer(&key, {.retry_timeout = std::chrono::seconds(2)}).value();
  cluster.stop_node((leader + 1) % 3);
  cluster.stop_node((leader + 2) % 3);
  ASSERT_OK(submit_range(*writer, {0, 10}));
  EXPECT_EQ(flush_writer(*writer).error().code, ErrorCode::kTimeout);
  EXPECT_EQ(writer->get_status().acknowledged_header_count, 0U);
}

TEST_F(FeedWriterTest, LedgerUpdatesOfAllBatchesSurviveLeaderCrash) {
  constexpr std::uint64_t kBatchCount = 40;
  const auto writer = start_writer({.frame_level = 2}).value();
  ASSERT_OK(flush_writer(*writer));
  for (std::uint64_t index = 0; index < kBatchCount; ++index) {
    const SharedBytes batch = make_batch({index, index + 1});
    const std::string value = std::to_string(index);
    ASSERT_OK(writer->try_submit_annotated_batch(
        {.headers = as_header_span(batch),
         .metadata = {.ledger_updates = {{index, value}, {kBatchCount, value}}}}));
  }
  ASSERT_OK(flush_writer(*writer));
  cluster.stop_node(find_leader());
  const auto successor = start_writer({}).value();
  ASSERT_OK(flush_writer(*successor));
  ASSERT_EQ(successor->get_session().ledger_size(), kBatchCount + 1);
  for (const wire::LedgerUpdate& entry : successor->get_session().ledger()) {
    EXPECT_EQ(entry.value(), std::to_string(std::min(entry.key(), kBatchCount - 1)));
  }
}

TEST_F(FeedWriterTest, LeaderRefusesMalformedFrames) {
  const SharedBytes batch = make_batch({0, 5000});
  const std::array spans = {as_header_span(batch)};
  const SharedBytes frame = FrameBuilder(key).build_frame({}, spans);
  std::string zeroed_block(as_string_view(frame.span()));
  std::ranges::fill(std::span(zeroed_block).last(frame.size() / 2), 0);
  ASSERT_OK(FrameView::parse(as_byte_span(zeroed_block)));

  TestNode& node = cluster.get_node(0);
  const auto expect_refusal = [&](const wire::AppendFrameRequest& request,
                                  Attachments attachments) {
    const auto response = node.run_blocking(node.view.call(
        find_leader(), kAppendFrameMethod, request, {.attachments = std::move(attachments)}));
    ASSERT_FALSE(response.ok());
    EXPECT_EQ(response.error().code, ErrorCode::kInvalidArgument);
  };
  wire::AppendFrameRequest request;
  expect_refusal(request, {});
  expect_refusal(request, {frame, frame});
  expect_refusal(request, {frame.slice(0, frame.size() - 1)});
  expect_refusal(request, {SharedBytes::from_string(zeroed_block)});
  expect_refusal(request, {FrameBuilder({}).build_frame({}, spans)});
  request.mutable_raw_position();
  expect_refusal(request, {});
  expect_refusal(request, {batch.slice(0, 10)});
  expect_log_contents(0);
}

}  // namespace
}  // namespace trafmat
