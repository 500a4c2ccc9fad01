#include <absl/strings/escaping.h>

#include <set>

#include "collector/stream/spool_delivery.h"
#include "common/file.h"
#include "feed_protocol/raw_frame.h"
#include "unit/ingest/ingest_cluster.h"

namespace trafmat {
namespace {

constexpr std::uint64_t kBatchSize = 5000;

struct SpoolTest : IngestCluster {
  // Each batch becomes one frame, which is spooled unless it is acknowledged at once.
  std::unique_ptr<SessionWriter> start_spooling_writer(FeedWriterConfig config = {}) {
    config.frame_level = 1;
    config.spool_directory = spool.get_path();
    config.spool_delay = {};
    Result<std::unique_ptr<SessionWriter>> writer;
    // A destroyed writer holds the lock until its calls have ended.
    EXPECT_TRUE(wait_until([&] { return (writer = start_writer(config)).ok(); }));
    EXPECT_OK(context.runtime.run_blocking((*writer)->wait_for_session(TimePoint::max())));
    return std::move(*writer);
  }

  Status deliver_spool(SessionWriter& writer) {
    has_credit = true;
    WriterSink sink(context.runtime, writer, 0);
    InputLedger ledger(writer.get_session().cursor_key());
    return SpoolDelivery(context.runtime, OverlapPolicy::kDefault, {}).deliver_spool(sink, ledger);
  }

  static Status submit_stream_batch(SessionWriter& writer, OffsetRange sequences) {
    const SharedBytes headers = make_batch(sequences);
    AnnotatedBatch batch{as_header_span(headers)};
    batch.metadata.extent.set_stream_id(1);
    return writer.try_submit_annotated_batch(batch);
  }

  static void submit_batches(SessionWriter& writer, OffsetRange indexes) {
    for (std::uint64_t index = indexes.begin; index < indexes.end; ++index) {
      ASSERT_OK(submit_stream_batch(writer, {index * kBatchSize, (index + 1) * kBatchSize}));
    }
  }

  // Leaves that many unacknowledged frames in the spool, and returns their files in order.
  // The batches before `first_index` come last.
  std::vector<std::filesystem::path> abandon_batches(std::uint64_t batch_count,
                                                     std::uint64_t first_index = 0) {
    has_credit = false;
    const auto writer = start_spooling_writer();
    submit_batches(*writer, {first_index, batch_count});
    submit_batches(*writer, {0, first_index});
    EXPECT_TRUE(wait_until(
        [&] { return writer->get_status().spooled_header_count == batch_count * kBatchSize; }));
    EXPECT_EQ(writer->get_status().buffered_bytes, 0u);
    return list_group_files();
  }

  [[nodiscard]] std::vector<std::filesystem::path> list_group_files() const {
    std::set<std::filesystem::path> paths;
    for (const auto& entry : std::filesystem::directory_iterator(spool.get_path())) {
      if (entry.path().extension() == ".group") {
        paths.insert(entry.path());
      }
    }
    return {paths.begin(), paths.end()};
  }

  Status flush_writer(FeedWriter& writer) { return context.runtime.run_blocking(writer.flush()); }

  TemporaryDirectory spool;
};

TEST_F(SpoolTest, SuccessorSendsSpooledFramesBeforeItsOwn) {
  abandon_batches(60);  // Exceeds the window of frames in flight.
  const auto writer = start_spooling_writer();
  ASSERT_OK(deliver_spool(*writer));
  submit_batches(*writer, {60, 70});
  ASSERT_OK(flush_writer(*writer));
  expect_log_contents(70 * kBatchSize);
  EXPECT_TRUE(wait_until([&] { return writer->get_status().spooled_bytes == 0; }));
  EXPECT_TRUE(list_group_files().empty());
}

TEST_F(SpoolTest, FramesBeyondTheLimitStayInMemory) {
  has_credit = false;
  const auto writer = start_spooling_writer({.max_spool_bytes = 100'000});
  submit_batches(*writer, {0, 40});
  ASSERT_TRUE(wait_until([&] { return writer->get_status().spool_error.has_value(); }));
  EXPECT_GT(writer->get_status().spooled_bytes, 0u);
  EXPECT_LE(writer->get_status().spooled_bytes, 100'000u);
  has_credit = true;
  ASSERT_OK(flush_writer(*writer));
  expect_log_contents(40 * kBatchSize);
}

TEST_F(SpoolTest, DamagedFrameIsNeverSentAndCountsAsLost) {
  const std::filesystem::path damaged = abandon_batches(3, /*first_index=*/2).at(0);
  std::string contents = read_file(damaged).value();
  contents.back() ^= 1;
  ASSERT_OK(write_file_atomically(damaged, contents));
  EXPECT_EQ(deliver_spool(*start_spooling_writer()).error().code, ErrorCode::kCorrupt);

  const auto writer = start_spooling_writer();
  ASSERT_OK(deliver_spool(*writer));
  expect_log_contents(2 * kBatchSize);
  EXPECT_EQ(writer->get_status().acknowledged_header_count, 2 * kBatchSize);
  EXPECT_EQ(read_totals().loss, (PacketLoss{0, 1}));
}

TEST_F(SpoolTest, DamagedLastFrameIsStatedOnceWithoutNewInput) {
  ASSERT_OK(write_file_atomically(abandon_batches(3).at(2), ""));
  for (int run = 0; run < 2; ++run) {
    const auto writer = start_spooling_writer();
    ASSERT_OK(deliver_spool(*writer));
    EXPECT_EQ(read_totals().loss, (PacketLoss{0, 1}));
  }
  EXPECT_TRUE(list_group_files().empty());
}

TEST_F(SpoolTest, DeletedFrameIsStatedAsLost) {
  std::filesystem::remove(abandon_batches(3).at(1));
  const auto writer = start_spooling_writer();
  ASSERT_OK(deliver_spool(*writer));
  EXPECT_EQ(writer->get_status().acknowledged_header_count, 2 * kBatchSize);
  EXPECT_EQ(read_totals().loss, (PacketLoss{0, 1}));
}

TEST_F(SpoolTest, FramesAreDeliveredWithADamagedOrUnwritableState) {
  abandon_batches(3);
  std::filesystem::remove(spool.get_path() / "state");
  std::filesystem::create_directory(spool.get_path() / "state");  // Fails even for root.
  const auto writer = start_spooling_writer();
  ASSERT_OK(deliver_spool(*writer));
  expect_log_contents(3 * kBatchSize);
}

TEST_F(SpoolTest, RestoredStateDoesNotMarkNewFramesAsCommitted) {
  const std::filesystem::path state_path = spool.get_path() / "state";
  std::string old_state;
  for (std::uint64_t run = 0; run < 3; ++run) {
    const auto writer = start_spooling_writer();
    submit_batches(*writer, {run, run + 1});
    ASSERT_OK(flush_writer(*writer));
    old_state = run == 0 ? read_file(state_path).value() : old_state;
  }
  ASSERT_OK(write_file_atomically(state_path, old_state));
  abandon_batches(1);
  const auto writer = start_spooling_writer();
  ASSERT_OK(deliver_spool(*writer));
  EXPECT_EQ(writer->get_status().recovered_header_count, kBatchSize);
}

TEST_F(SpoolTest, FrameThatIsRestoredAfterManyRunsIsDeliveredOnce) {
  const std::filesystem::path path = abandon_batches(1).at(0);
  const std::string contents = read_file(path).value();
  std::filesystem::remove(path);
  for (const std::uint64_t expected_count : {kBatchSize, std::uint64_t{0}}) {
    for (int run = 0; run < 17; ++run) {
      const auto writer = start_spooling_writer();
      has_credit = true;
      submit_batches(*writer, {1, 2});
      ASSERT_OK(flush_writer(*writer));
    }
    ASSERT_OK(write_file_atomically(path, contents));
    const auto writer = start_spooling_writer();
    ASSERT_OK(deliver_spool(*writer));
    EXPECT_EQ(writer->get_status().acknowledged_header_count, expected_count);
    EXPECT_TRUE(wait_until([&] { return !std::filesystem::exists(path); }));
  }
  EXPECT_TRUE(read_totals().loss.is_empty());
}

TEST_F(SpoolTest, FailedWriterSpoolsItsBuffer) {
  {
    const auto writer =
        start_writer({.spool_directory = spool.get_path(), .spool_delay = std::chrono::hours(1)})
            .value();
    ASSERT_OK(context.runtime.run_blocking(writer->wait_for_session(TimePoint::max())));
    ASSERT_OK(context.runtime.run_blocking(
        make_pipeline(0)->submit_batch(0, 0, make_batch({0, 10})).wait()));
    ASSERT_OK(submit_stream_batch(*writer, {10, 100}));
    ASSERT_FALSE(flush_writer(*writer).ok());
    context.runtime.run_blocking(writer->spool_buffered_batches());
  }
  ASSERT_OK(deliver_spool(*start_spooling_writer()));
  expect_log_contents(100);
}

TEST_F(SpoolTest, SpoolOfVersion1IsDeliveredOnce) {
  // Release 0.2.0 wrote these files for three headers.
  const std::string group = absl::HexStringToBytes(
      "1b00000000000000f30f468c610f401608011001200328033001420210014a02081251f8587fdb7e112f4c3c04fc"
      "873e04fc8728b52ffd2009490000000000000101000000");
  ASSERT_OK(write_file_atomically(
      spool.get_path() / "state",
      absl::HexStringToBytes("0801114dfce94f250470bc217e005562ca3d4a4d2801")));
  for (const std::uint64_t expected_count : {3, 0}) {
    ASSERT_OK(
        write_file_atomically(spool.get_path() / "0000000000000001-0000000000000000.group", group));
    const auto writer = start_spooling_writer();
    ASSERT_OK(deliver_spool(*writer));
    EXPECT_EQ(writer->get_status().acknowledged_header_count, expected_count);
    EXPECT_TRUE(read_totals().loss.is_empty());
  }
}

TEST_F(SpoolTest, FramesOfFilesAreNotSpooled) {
  has_credit = false;
  const auto writer = start_spooling_writer();
  ASSERT_OK(writer->try_submit_batch(make_batch({0, kBatchSize})));
  EXPECT_FALSE(writer->get_status().is_spool_pending);
  submit_batches(*writer, {1, 2});
  ASSERT_TRUE(wait_until([&] { return !writer->get_status().is_spool_pending; }));
  EXPECT_EQ(writer->get_status().spooled_header_count, kBatchSize);
  EXPECT_EQ(list_group_files().size(), 1U);
}

TEST_F(SpoolTest, BufferIsChargedTheEncodedSize) {
  constexpr std::size_t kHeaderCount = 1 << 17;
  const std::vector<PacketHeader> headers(kHeaderCount, {1, 2, 0});
  has_credit = false;
  const auto writer = start_writer({.max_buffered_bytes = 2 * kHeaderCount * sizeof(PacketHeader),
                                    .frame_level = 17})
                          .value();
  ASSERT_OK(flush_writer(*writer));
  for (int index = 0; index < 30; ++index) {
    ASSERT_OK(context.runtime.run_blocking(writer->wait_for_capacity(kHeaderCount)));
    ASSERT_OK(writer->try_submit_annotated_batch({headers}));
  }
  EXPECT_EQ(writer->get_status().buffered_header_count, 30 * kHeaderCount);
}

TEST_F(SpoolTest, DroppedBatchesCommitAsLossThroughALeaderCrash) {
  has_credit = false;
  const auto writer = start_writer({.max_buffered_bytes = 1}).value();
  ASSERT_OK(flush_writer(*writer));
  ASSERT_OK(writer->try_submit_batch(make_batch({0, kBatchSize})));
  const SharedBytes dropped = make_batch({kBatchSize, 2 * kBatchSize});
  std::uint64_t kept_count = 0;
  for (int index = 0; index < 1000; ++index) {
    kept_count +=
        writer->drop_batch({.headers = as_header_span(dropped), .preceding_loss = {1, 1}});
  }
  cluster.stop_node(find_leader());
  has_credit = true;
  ASSERT_OK(flush_writer(*writer));
  EXPECT_LE(kept_count, 2u);
  EXPECT_EQ(read_totals().loss, (PacketLoss{(1000 * (kBatchSize + 1)) - kept_count, 1000}));
}

}  // namespace
}  // namespace trafmat
