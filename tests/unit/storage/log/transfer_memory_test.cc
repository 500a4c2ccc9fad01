#include "storage/log/replica/transfer_memory.h"

#include "query/select/frame_boundary.h"
#include "storage/log/replica/replica_service.h"
#include "unit/storage/log/log_fixture.h"

namespace trafmat {
namespace {

using namespace std::chrono_literals;

using TransferMemoryTest = LogFixture;

TEST_F(TransferMemoryTest, ScrubWaitsForMemoryAndThenRepairs) {
  options_.log.scrub_interval = 100ms;
  options_.memory_limit_bytes = std::size_t{32} << 20;
  start_cluster(3);
  append_until(42);
  ASSERT_TRUE(wait_until([&] { return stores_all_records(2, 42); }));
  MemoryBudget& memory = cluster_->get_node(2).context.memory;

  MemoryReservation layers = memory.force_reserve(2 * memory.get_limit_bytes());
  EXPECT_TRUE(wait_until([&] { return memory.get_waiting_bytes() > 0; }));
  corrupt_record(cluster_->get_node(2).data_directory, 3);
  layers = {};

  EXPECT_TRUE(wait_until([&] { return stores_all_records(2, 42); }));
}

TEST_F(TransferMemoryTest, ReadForAnotherNodeIsCharged) {
  start_cluster(3);
  append_until(1);
  const NodeId leader = cluster_->wait_for_leader(0);
  const NodeId follower = (leader + 1) % 3;
  ASSERT_TRUE(wait_until([&] { return stores_all_records(follower, 1); }));
  MemoryBudget& memory = cluster_->get_node(follower).context.memory;
  const auto is_charged = std::make_shared<std::atomic<bool>>(false);
  const MemoryReservation layers =
      memory.force_reserve(memory.get_limit_bytes() - memory.get_used_bytes());
  memory.add_reclaimer([is_charged](std::size_t) { *is_charged = true; });

  const ReplicaRequest request{
      .operation = ReplicaOperation::kRead,
      .segment = cluster_->get_log_node(follower).store->list_segments().front().id,
      .query = {.range = {0, 1}, .sequence_limit = pattern_.get_sequence(1)}};
  auto& caller = cluster_->get_node(leader);
  EXPECT_OK(caller.run_blocking(send_replica_request(caller.view, follower, request, 60s)));
  EXPECT_TRUE(*is_charged);
}

TEST_F(TransferMemoryTest, ReadForAnotherNodeReservesOnlyItsResponse) {
  start_cluster(3);
  const SegmentStore& store = *cluster_->get_log_node(0).store;
  // Six records span two entries of a segment's index. A slow member can end a segment earlier.
  std::optional<SegmentId> segment;
  for (std::uint64_t record_count = 6; !segment; record_count += 6) {
    ASSERT_LT(record_count, 600);
    append_until(record_count);
    ASSERT_TRUE(wait_until([&] { return stores_all_records(0, record_count); }));
    for (const SegmentInfo& info : store.list_segments()) {
      if (info.id.log == 0 && info.sequences.size() >= pattern_.get_sequence(6)) {
        segment = info.id;
      }
    }
  }
  const ReplicaRequest request{
      .operation = ReplicaOperation::kRead, .segment = *segment, .query = {.max_bytes = 1}};
  MemoryBudget memory(std::size_t{1} << 30);
  std::size_t reserved_bytes = 0;
  const auto record_reservation = [&]() -> Task<Result<ReplicaResponse>> {
    reserved_bytes = memory.get_used_bytes();
    co_return ReplicaResponse();
  };

  EXPECT_OK(cluster_->get_node(0).run_blocking(
      TransferMemory(memory, store).serve_read(request, record_reservation())));

  EXPECT_GT(reserved_bytes, 0);
  EXPECT_LT(reserved_bytes, store.estimate_record_bytes(request.segment, {}));
}

TEST_F(TransferMemoryTest, LookupsOfTimesReadNoPayload) {
  options_.log.max_cache_bytes = 0;
  start_cluster(3);
  append_until(6);
  for (NodeId node = 0; node < 3; ++node) {
    ASSERT_TRUE(wait_until([&] { return stores_all_records(node, 6); }));
  }
  // A read of these payloads would fail.
  for (NodeId node = 0; node < 3; ++node) {
    corrupt_record(cluster_->get_node(node).data_directory, 2);
    corrupt_record(cluster_->get_node(node).data_directory, 3);
  }
  const UnixMicros time = RecordPattern::get_time(3);

  const Result<UnixMicros> packet_time = call_logs(
      0, [&](LogService& logs) { return read_packet_time(logs, 0, 3 * pattern_.valid_count); });
  const Result<FrameBoundary> boundary = call_logs(0, [&](LogService& logs) {
    return find_frame_boundary(
        logs, 0, {.sequence_end = pattern_.get_sequence(6), .time = RecordPattern::get_time(5)},
        time);
  });

  ASSERT_OK(packet_time);
  EXPECT_EQ(*packet_time, time);
  ASSERT_OK(boundary);
  EXPECT_EQ(boundary->previous.checkpoint, "after 2");
  EXPECT_EQ(boundary->next_time, time);
}

TEST_F(TransferMemoryTest, RepairWaitsForMemoryButFinishesWithoutIt) {
  options_.memory_limit_bytes = std::size_t{96} << 20;  // The reads of a scrub are not large jobs.
  options_.log.scrub_interval = 100ms;
  start_cluster(3);
  append_until(42);
  const NodeId leader = cluster_->wait_for_leader(0);
  const NodeId follower = (leader + 1) % 3;
  ASSERT_TRUE(wait_until([&] { return stores_all_records(follower, 42); }));
  MemoryBudget& memory = cluster_->get_node(leader).context.memory;

  const MemoryReservation layers = memory.force_reserve(2 * memory.get_limit_bytes());
  corrupt_record(cluster_->get_node(follower).data_directory, 3);

  EXPECT_TRUE(wait_until([&] { return memory.get_waiting_bytes() > 0; }));
  EXPECT_TRUE(wait_until([&] { return stores_all_records(follower, 42); }));
}

TEST_F(TransferMemoryTest, RecordsAreChargedUntilTheyAreFreed) {
  start_cluster(1);
  MemoryBudget memory(std::size_t{1} << 30);
  const TransferMemory transfer_memory(memory, *cluster_->get_log_node(0).store);
  const auto read_record = [](LogRecord record) -> Task<Result<ReplicaResponse>> {
    co_return ReplicaResponse{.records = {std::move(record)}};
  };
  const LogRecord record{.payload = SharedBytes::from_string(std::string(1000, 'x'))};

  Result<ReplicaResponse> response = cluster_->get_node(0).run_blocking(
      transfer_memory.run_read({.query = {.max_bytes = 4096}}, read_record(record)));

  ASSERT_OK(response);
  EXPECT_EQ(memory.get_used_bytes(), 1000U);
  response->records.clear();
  EXPECT_EQ(memory.get_used_bytes(), 0U);
}

}  // namespace
}  // namespace trafmat
