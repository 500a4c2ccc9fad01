#include "support/test_utilities.h"
#include "unit/ingest/ingest_cluster.h"

namespace trafmat {
namespace {

// Large enough to be split.
constexpr std::uint64_t kBatchSize = 600'000;

struct SplitFrameTest : IngestCluster {
  SplitFrameTest() : IngestCluster(6) {}

  void submit_batch(FeedWriter& writer) {
    ASSERT_OK(writer.try_submit_batch(make_batch({sequence_end, sequence_end + kBatchSize})));
    sequence_end += kBatchSize;
  }

  void expect_acknowledged(FeedWriter& writer) {
    ASSERT_OK(context.runtime.run_blocking(writer.flush()));
    expect_log_contents(sequence_end);
  }

  std::uint64_t sequence_end = 0;
};

TEST_F(SplitFrameTest, FramesAreCountedOnceThroughLeaderCrashes) {
  for (const AnonymizationKey* writer_key : {&key, static_cast<const AnonymizationKey*>(nullptr)}) {
    const auto writer = open_writer(writer_key, {.frame_level = 19}).value();
    const std::size_t split_count = count_split_frames();
    const NodeId leader = find_leader();
    submit_batch(*writer);
    submit_batch(*writer);
    cluster.stop_node(leader);
    expect_acknowledged(*writer);
    EXPECT_EQ(count_split_frames(), split_count + 2);
    cluster.start_node(leader);
  }
}

TEST_F(SplitFrameTest, PartsAreWrittenAgainIfAHolderRestartsBeforeTheCommit) {
  const auto writer = open_writer(&key, {.frame_level = 19}).value();
  const NodeId leader = find_leader();
  has_credit = false;
  submit_batch(*writer);
  ASSERT_TRUE(wait_until([&] { return writer->get_status().retry_count > 0; }));
  // The other nodes lose their parts one after another, but keep the copies of the log.
  for (NodeId offset = 1; offset <= 5; ++offset) {
    const NodeId node = (leader + offset) % 6;
    const std::filesystem::path directory = cluster.get_node(node).data_directory;
    cluster.stop_node(node);
    for (const auto& file : std::filesystem::directory_iterator(directory / "segments")) {
      if (!file.path().filename().string().starts_with("0-")) {
        std::filesystem::remove(file);
      }
    }
    cluster.start_node(node);
    (void)cluster.wait_until_converged();
  }
  has_credit = true;
  expect_acknowledged(*writer);
}

TEST_F(SplitFrameTest, RawBatchIsSplitByTheNodeThatReceivesIt) {
  const auto pipeline = make_pipeline((find_leader() + 1) % 6);
  for (const bool is_duplicate : {false, true}) {
    const Result<BatchOutcome> outcome = context.runtime.run_blocking(
        pipeline->submit_batch(0, 0, make_batch({0, kBatchSize})).wait());
    ASSERT_OK(outcome);
    EXPECT_EQ(outcome->duplicate, is_duplicate);
  }
  expect_log_contents(kBatchSize);
  EXPECT_EQ(count_split_frames(), 1U);
}

TEST_F(SplitFrameTest, FramesWithoutTheKeyAreBuiltByAllNodesAndSurviveABuilderCrash) {
  const auto writer = open_writer(nullptr, {.frame_level = 19}).value();
  const auto submit_frames = [&] {
    for (int frame = 0; frame < 6; ++frame) {
      ASSERT_OK(context.runtime.run_blocking(writer->wait_for_capacity(kBatchSize)));
      submit_batch(*writer);
    }
  };
  submit_frames();
  ASSERT_OK(context.runtime.run_blocking(writer->flush()));
  for (NodeId node = 0; node < 6; ++node) {
    Metrics& metrics = cluster.get_node(node).context.metrics;
    EXPECT_GE(metrics.get_counter("ingest_raw_frame_bytes_total", "").Value(),
              kBatchSize * sizeof(PacketHeader));
  }
  const NodeId builder = (find_leader() + 1) % 6;
  submit_frames();
  cluster.stop_node(builder);
  ASSERT_OK(context.runtime.run_blocking(writer->flush()));
  cluster.start_node(builder);
  expect_acknowledged(*writer);
}

TEST_F(SplitFrameTest, OnlyTheFirstSmallFramesAfterALargeOneAreSplit) {
  for (const AnonymizationKey* writer_key : {&key, static_cast<const AnonymizationKey*>(nullptr)}) {
    const auto writer = open_writer(writer_key, {.frame_level = 19}).value();
    const std::size_t split_count = count_split_frames();
    submit_batch(*writer);
    for (const std::uint64_t header_count : {1000, 2, 30, 1000, 1000, 1000}) {
      ASSERT_OK(context.runtime.run_blocking(writer->flush()));
      ASSERT_OK(writer->try_submit_batch(make_batch({sequence_end, sequence_end + header_count})));
      sequence_end += header_count;
    }
    expect_acknowledged(*writer);
    EXPECT_EQ(count_split_frames(), split_count + 5);
  }
}

TEST_F(SplitFrameTest, SmallFramesStayWhole) {
  const auto writer = open_writer(&key).value();
  sequence_end = 1000;
  ASSERT_OK(writer->try_submit_batch(make_batch({0, sequence_end})));
  expect_acknowledged(*writer);
  EXPECT_EQ(count_split_frames(), 0U);
}

}  // namespace
}  // namespace trafmat
