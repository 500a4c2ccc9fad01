#include "collector/stream/record_queue.h"

#include <atomic>
#include <numeric>
#include <random>
#include <set>
#include <thread>

#include "collector/stream/spooled_source.h"
#include "support/test_utilities.h"

namespace trafmat {
namespace {

constexpr std::uint64_t kStreamId = kMaxVersion1Run + 5;
constexpr std::uint32_t kBatchSize = 1000;

// The source address of each header is its offset.
class CountingSource final : public RecordSource {
 public:
  CountingSource(std::uint32_t batch_count, const StopFlag& stop)
      : end_(batch_count * kBatchSize), stop_(stop) {}

  Result<RecordBatch> read_records() override {
    if (offset_ == end_ || stop_) {
      return RecordBatch{.is_end = true};
    }
    for (PacketHeader& header : headers_) {
      header.source = offset_++;
    }
    return RecordBatch{.headers = headers_, .min_time = offset_, .max_time = offset_};
  }
  InputStatistics get_statistics() override { return {}; }

 private:
  std::uint32_t end_;
  const StopFlag& stop_;
  std::uint32_t offset_ = 0;
  std::vector<PacketHeader> headers_{kBatchSize};
};

struct ReadResult {
  std::vector<std::uint32_t> offsets;
  PacketLoss loss;
};

ReadResult read_all_records(RecordSource& source, std::mt19937* random = nullptr) {
  ReadResult result;
  for (RecordBatch batch; !batch.is_end;) {
    batch = source.read_records().value();
    result.loss += batch.loss;
    for (const PacketHeader& header : batch.headers) {
      result.offsets.push_back(std::uint32_t{header.source});
    }
    if (random != nullptr && (*random)() % 64 == 0) {
      std::this_thread::sleep_for(std::chrono::milliseconds(25));
    }
  }
  return result;
}

std::vector<std::uint32_t> make_offsets(std::uint32_t begin, std::uint32_t end) {
  std::vector<std::uint32_t> offsets(end - begin);
  std::iota(offsets.begin(), offsets.end(), begin);
  return offsets;
}

struct RecordQueueTest : testing::Test {
  std::unique_ptr<Spool> open_spool(std::uint64_t max_bytes = UINT64_MAX) {
    return Spool::open({.directory = directory.get_path(), .key = {{7}}, .max_bytes = max_bytes})
        .value();
  }

  std::unique_ptr<RecordQueue> start_queue(std::uint32_t batch_count, Spool* spool,
                                           std::uint64_t max_buffered_bytes,
                                           InputKind kind = InputKind::kStream) {
    auto queue =
        RecordQueue::open([&](const StopFlag& stop) -> Result<std::unique_ptr<RecordSource>> {
          return std::make_unique<CountingSource>(batch_count, stop);
        }).value();
    queue->start_threads({.input = {.name = "eth0", .kind = kind, .options = {.mtu = 9000}},
                          .stream_id = kStreamId,
                          .spool = spool,
                          .max_buffered_bytes = max_buffered_bytes,
                          .spool_delay = {},
                          .get_writer_status =
                              [this] {
                                return FeedWriterStatus{
                                    .acknowledged_stream_id = kStreamId,
                                    .acknowledged_source_end = acknowledged_end};
                              },
                          .is_stopped = [] { return false; }});
    return queue;
  }

  // Leaves each batch, and the end, in a chunk of its own.
  std::deque<wire::GroupDescriptor> spool_stream(std::uint32_t batch_count) {
    {
      const auto spool = open_spool();
      const auto queue = start_queue(batch_count, spool.get(), 1);
      EXPECT_TRUE(wait_until([&] { return !queue->get_status().is_spool_pending; }));
      EXPECT_EQ(queue->get_status().spooled_record_count, batch_count * kBatchSize);
      EXPECT_EQ(queue->get_status().buffered_bytes, 0U);
    }
    recovered_spool = open_spool();
    const std::vector<wire::GroupDescriptor> chunks =
        recovered_spool->get_recovered_contents().chunks;
    return {chunks.begin(), chunks.end()};
  }

  SpooledSource open_source(std::deque<wire::GroupDescriptor> chunks, std::uint64_t offset) {
    return {std::move(chunks), offset,
            [this](const auto& descriptor) { return read_chunk(*recovered_spool, descriptor); }};
  }

  TemporaryDirectory directory;
  std::unique_ptr<Spool> recovered_spool;
  std::atomic<std::uint64_t> acknowledged_end = 0;
};

TEST_F(RecordQueueTest, PipeKeepsItsOrderThroughEveryForm) {
  std::mt19937 random(1);
  for (const std::uint64_t max_spool_bytes : {0UL, 50'000UL, UINT64_MAX}) {
    const auto spool = open_spool(max_spool_bytes);
    const auto queue = start_queue(1000, max_spool_bytes == 0 ? nullptr : spool.get(), 200'000);
    const ReadResult result = read_all_records(*queue, &random);
    EXPECT_TRUE(result.offsets == make_offsets(0, 1000 * kBatchSize));
    EXPECT_TRUE(result.loss.is_empty());
    queue->discard_records();
    EXPECT_EQ(spool->get_byte_count(), 0U);
  }
}

TEST_F(RecordQueueTest, FullQueuePausesAPipe) {
  const auto queue = start_queue(1000, nullptr, 100'000);
  ASSERT_TRUE(wait_until([&] { return queue->get_status().buffered_bytes >= 100'000; }));
  EXPECT_LT(queue->get_status().read_record_count, 1000 * kBatchSize);
  EXPECT_EQ(read_all_records(*queue).offsets.size(), 1000 * kBatchSize);
}

TEST_F(RecordQueueTest, FullQueueCountsWhatItDropsOfAnInterface) {
  const auto queue = start_queue(1000, nullptr, 100'000, InputKind::kInterface);
  ASSERT_TRUE(wait_until([&] { return queue->get_status().dropped_record_count != 0; }));
  const ReadResult result = read_all_records(*queue);
  EXPECT_TRUE(std::ranges::is_sorted(result.offsets));
  EXPECT_EQ(result.loss, PacketLoss{(std::uint64_t{1000} * kBatchSize) - result.offsets.size()});
}

TEST_F(RecordQueueTest, ChunkIsDeletedOnlyAfterItsAcknowledgement) {
  const auto spool = open_spool();
  const auto queue = start_queue(10, spool.get(), 1);
  ASSERT_TRUE(wait_until([&] { return !queue->get_status().is_spool_pending; }));
  const std::uint64_t byte_count = spool->get_byte_count();
  read_all_records(*queue);
  EXPECT_EQ(spool->get_byte_count(), byte_count);
  acknowledged_end = (5 * kBatchSize) + 1;
  EXPECT_TRUE(wait_until([&] { return spool->get_byte_count() < byte_count * 6 / 10; }));
  EXPECT_GT(spool->get_byte_count(), byte_count * 4 / 10);
}

TEST_F(RecordQueueTest, BacklogIsRecoverableUntilItsEndIsConsumed) {
  const auto spool = open_spool();
  const auto queue = start_queue(10, spool.get(), 1);
  ASSERT_TRUE(wait_until([&] { return queue->get_status().is_recoverable; }));
  ASSERT_OK(queue->read_records());
  EXPECT_TRUE(queue->get_status().is_recoverable);
  read_all_records(*queue);
  EXPECT_FALSE(queue->get_status().is_recoverable);
}

TEST_F(RecordQueueTest, SuccessorResumesAtEveryOffset) {
  const auto chunks = spool_stream(3);
  for (const std::uint32_t offset : {0, 1, 999, 1000, 2500, 3000, 4000}) {
    SpooledSource source = open_source(chunks, offset);
    const SpooledSource::Part part = source.start_next_part().value().value();
    EXPECT_EQ(part.input.name, "eth0");
    EXPECT_EQ(part.input.options.mtu, 9000U);
    EXPECT_EQ(part.source_begin, offset);
    EXPECT_FALSE(part.follows_gap);
    EXPECT_TRUE(read_all_records(source).offsets == make_offsets(std::min(offset, 3000U), 3000));
    EXPECT_FALSE(source.start_next_part().value());
    EXPECT_TRUE(source.has_stream_ended());
  }
}

TEST_F(RecordQueueTest, MissingChunkDividesTheStream) {
  auto chunks = spool_stream(4);
  chunks.erase(chunks.begin() + 1);
  std::erase_if(chunks, [](const auto& chunk) { return chunk.extent().source_end() == 4000; });
  SpooledSource source = open_source(chunks, 0);
  for (const std::uint32_t begin : {0, 2000}) {
    EXPECT_EQ(source.start_next_part().value().value().follows_gap, begin != 0);
    EXPECT_TRUE(read_all_records(source).offsets == make_offsets(begin, begin + kBatchSize));
  }
  EXPECT_FALSE(source.start_next_part().value());
  EXPECT_FALSE(source.has_stream_ended());
}

TEST_F(RecordQueueTest, CopiesOfASpoolShareNoNonce) {
  const auto spool = open_spool();
  const wire::GroupDescriptor descriptor = make_chunk_descriptor(kStreamId, 0, 0, 0);
  std::set<std::string> ciphertexts;
  for (int copy = 0; copy < 2; ++copy) {
    ASSERT_OK(write_chunk(*spool, descriptor, serialize_chunk({})));
    ASSERT_OK(read_chunk(*spool, descriptor));
    ciphertexts.emplace(as_string_view(spool->read_group(descriptor).value().at(0).span()));
  }
  EXPECT_EQ(ciphertexts.size(), 2U);
  EXPECT_NE(spool->derive_chunk_key(kStreamId), spool->derive_chunk_key(kStreamId + 1));
}

}  // namespace
}  // namespace trafmat
