#include "storage/parts/part_service.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/stat.h>

#include <fstream>
#include <random>

#include "block/frame/parity.h"
#include "common/file.h"
#include "storage/files/segment_format.h"
#include "storage/log/recovery/recovery.h"
#include "storage/parts/repair_planner.h"
#include "support/log_cluster.h"
#include "support/test_utilities.h"

namespace trafmat {
namespace {

using namespace std::chrono_literals;

constexpr std::uint32_t kDataPartCount = 3;
constexpr std::uint32_t kPartCount = kDataPartCount + kParityPartCount;
constexpr std::uint32_t kPartBytes = 10'000;
constexpr std::uint64_t kFramePacketCount = get_window_size(kMaxLevel) / 4;

struct Frame {
  std::shared_ptr<const Manifest> manifest;
  std::vector<SharedBytes> parts;
};

// Six nodes with real sockets, disks and etcd. Part i of each frame of feed 0 is written to node i.
class PartServiceTest : public testing::Test {
 protected:
  void start_cluster() { cluster_.emplace(options_); }

  PartStore& get_store(NodeId node) { return *cluster_->get_log_node(node).part_store; }
  std::size_t count_parts(NodeId node) {
    const Result<PartPin> pin = cluster_->get_node(node).run_blocking(
        get_store(node).pin_parts({.frames = {{0, {0, UINT64_MAX}}}}));
    return get_store(node).list_parts(0, {0, UINT64_MAX}).size();
  }

  std::size_t count_all_parts() {
    std::size_t count = 0;
    for (NodeId node = 0; node < options_.node_count; ++node) {
      count += cluster_->is_running(node) ? count_parts(node) : 0;
    }
    return count;
  }

  // Stores the parts of the next frame, without committing it.
  Frame write_parts() {
    Manifest manifest{
        .valid = {frames_.size() * kFramePacketCount, (frames_.size() + 1) * kFramePacketCount},
        .attempt = random_(),
        .grouping = {kDataPartCount, 1}};
    std::vector<SharedBytes> parts;
    for (std::uint32_t index = 0; index < kDataPartCount; ++index) {
      ByteBuffer buffer(kPartBytes - index);
      std::ranges::generate(buffer.span(), std::ref(random_));
      parts.push_back(std::move(buffer).share());
    }
    std::ranges::copy(compute_parity(parts), std::back_inserter(parts));
    for (std::uint32_t index = 0; index < kPartCount; ++index) {
      const auto byte_count = static_cast<std::uint32_t>(parts[index].size());
      manifest.parts.push_back({index, byte_count, compute_part_checksum(parts[index].span()),
                                index < kDataPartCount ? TileSet().set(index) : TileSet()});
      const PartInfo info{manifest.get_part_id(index), manifest.valid.end, byte_count};
      EXPECT_OK(cluster_->get_node(index).run_blocking(
          get_store(index).write_part(info, parts[index]).wait()));
    }
    return {std::make_shared<const Manifest>(std::move(manifest)), std::move(parts)};
  }

  void commit_frames(std::size_t count) {
    const NodeId leader = cluster_->wait_for_leader(0);
    const std::shared_ptr<LogWriter> writer = cluster_->wait_for_writer(0);
    for (; count > 0; --count) {
      const Manifest& manifest = *frames_.emplace_back(write_parts()).manifest;
      const auto commit = writer->append({{.sequences = manifest.valid,
                                           .valid = manifest.valid,
                                           .time = get_unix_micros(),
                                           .part_bytes = manifest.count_data_bytes()},
                                          encode_manifest_record(manifest, {})});
      ASSERT_OK(cluster_->get_node(leader).run_blocking(commit->wait()));
    }
  }

  Result<SharedBytes> read_part(NodeId node, const Frame& frame, std::uint32_t index) {
    return cluster_->get_node(node).run_blocking(
        cluster_->get_log_node(node).parts->read_part(frame.manifest, index));
  }

  void expect_all_parts(NodeId node) {
    for (const Frame& frame : frames_) {
      for (std::uint32_t index = 0; index < kPartCount; ++index) {
        const Result<SharedBytes> bytes = read_part(node, frame, index);
        ASSERT_OK(bytes);
        EXPECT_TRUE(std::ranges::equal(bytes->span(), frame.parts[index].span()));
      }
    }
  }

  // Counts the calls that the running nodes have served.
  double count_calls(const std::string& method) {
    double count = 0;
    for (NodeId node = 0; node < options_.node_count; ++node) {
      if (cluster_->is_running(node)) {
        Metrics& metrics = cluster_->get_node(node).context.metrics;
        count += metrics.get_counter("rpc_requests_total", "", {{"method", method}}).Value();
      }
    }
    return count;
  }

  LogStatus get_status() {
    const NodeId leader = cluster_->wait_for_leader(0);
    return cluster_->get_node(leader)
        .run_blocking(cluster_->get_log_node(leader).logs->get_log_statuses())
        .front();
  }

  [[nodiscard]] bool wait_until_repaired() {
    cluster_->wait_until_converged();
    return wait_until([this] {
      const LogStatus status = get_status();
      return status.problem.empty() && status.degraded_segment_count == 0 &&
             status.repair_pending_bytes == 0;
    });
  }

  std::filesystem::path stop_node(NodeId node) {
    std::filesystem::path directory = cluster_->get_node(node).data_directory / "segments";
    cluster_->stop_node(node);
    return directory;
  }

  LogClusterOptions options_{.node_count = 6,
                             .log = {.retention_delay = 0s, .repair_delay = 300ms}};
  std::optional<LogCluster> cluster_;
  std::mt19937_64 random_{1};
  std::vector<Frame> frames_;
};

TEST_F(PartServiceTest, PartsOfTwoStoppedNodesAreComputedAndThoseOfThreeAreUnavailable) {
  options_.log.repair_delay = 1h;
  start_cluster();
  commit_frames(5);
  // A successor also serves the parts in its cache, so no node reads this frame at first.
  const Frame unread_frame = frames_.back();
  frames_.pop_back();
  stop_node(0);
  stop_node(3);
  expect_all_parts(5);
  EXPECT_EQ(count_calls("part.locate"), 0);
  stop_node(1);
  EXPECT_EQ(read_part(4, unread_frame, 0).error().code, ErrorCode::kUnavailable);
}

TEST_F(PartServiceTest, ConcurrentReadsFromOneNodeKeepTheirOwnResults) {
  options_.log.repair_delay = 1h;
  start_cluster();
  commit_frames(100);
  // Node 0 lacks this part, so its failure is one entry of a batch.
  auto unwritten = std::make_shared<Manifest>(*frames_.front().manifest);
  ++unwritten->attempt;
  PartService& service = *cluster_->get_log_node(5).parts;
  std::vector<Task<Result<SharedBytes>>> reads;
  reads.push_back(service.read_part(unwritten, 0));
  for (const Frame& frame : frames_) {
    reads.push_back(service.read_part(frame.manifest, 0));
  }
  const auto results = cluster_->get_node(5).run_blocking(gather_results(std::move(reads)));
  EXPECT_EQ(results.front().error().code, ErrorCode::kDataLoss);
  for (std::size_t index = 0; index < frames_.size(); ++index) {
    ASSERT_OK(results[index + 1]);
    EXPECT_TRUE(std::ranges::equal(results[index + 1]->span(), frames_[index].parts[0].span()));
  }
}

TEST_F(PartServiceTest, CancelledReadCallsNoNode) {
  options_.log.repair_delay = 1h;
  start_cluster();
  commit_frames(1);
  stop_node(0);
  const Result<SharedBytes> bytes = cluster_->get_node(5).run_blocking(
      run_in_context(WorkContext::create({.is_cancelled = true}),
                     cluster_->get_log_node(5).parts->read_part(frames_.front().manifest, 0)));
  ASSERT_FALSE(bytes.ok());
  EXPECT_EQ(bytes.error().code, ErrorCode::kTimeout);
  EXPECT_EQ(count_calls("part.read"), 0);
}

TEST_F(PartServiceTest, RelocatedPartIsReadFromItsFirstSuccessorWithOneCall) {
  options_.node_count = 12;
  start_cluster();
  commit_frames(20);
  stop_node(1);
  ASSERT_TRUE(wait_until_repaired());
  const double read_count = count_calls("part.read");
  for (const Frame& frame : frames_) {
    // The holder of another part of the group has not repaired this one, and so has not cached it.
    EXPECT_OK(read_part(4, frame, 1));
  }
  EXPECT_EQ(count_calls("part.read") - read_count, 20);
  EXPECT_EQ(count_calls("part.locate"), 0);
}

TEST_F(PartServiceTest, OnlyTheLeaderAsksAllNodesForPartsThatAreNotOnTheirSuccessors) {
  options_.node_count = 12;
  options_.log.repair_delay = 1h;
  start_cluster();
  const Frame frame = write_parts();
  for (const NodeId node : {1, 2, 3}) {
    stop_node(node);
  }
  cluster_->wait_until_converged();
  const PlacementPtr placement = cluster_->get_node(0).view.get_placement();
  for (const std::uint32_t index : {1, 2, 3}) {
    const std::vector<NodeId> successors = list_successors(*frame.manifest, index, *placement, {});
    NodeId holder = kPartCount;
    while (std::ranges::count(successors, holder) > 0) {
      ++holder;
    }
    const PartInfo info{.id = frame.manifest->get_part_id(index),
                        .valid_end = frame.manifest->valid.end,
                        .byte_count = frame.manifest->parts[index].byte_count,
                        .is_relocated = true};
    ASSERT_OK(cluster_->get_node(holder).run_blocking(
        get_store(holder).write_part(info, frame.parts[index]).wait()));
  }
  const Result<SharedBytes> bytes = read_part(4, frame, 1);
  ASSERT_OK(bytes);
  EXPECT_TRUE(std::ranges::equal(bytes->span(), frame.parts[1].span()));
  // One round serves the requests for all three parts.
  EXPECT_TRUE(wait_until([&] { return count_calls("part.locate") >= 9; }));
  EXPECT_EQ(count_calls("part.locate"), 9);
  EXPECT_GE(count_calls("part.find_holders"), 1);
}

TEST_F(PartServiceTest, GroupIsLostOnceEveryNodeHasAnsweredWithoutEnoughParts) {
  options_.log.repair_delay = 1h;
  start_cluster();
  commit_frames(1);
  for (const NodeId node : {0, 1, 3}) {
    for (const SegmentInfo& file : cluster_->get_log_node(node).store->list_part_files()) {
      std::filesystem::remove(cluster_->get_node(node).data_directory / "segments" /
                              format_segment_name(file.id));
    }
  }
  // A restart empties the cache.
  for (const NodeId node : {0, 1, 3}) {
    stop_node(node);
  }
  for (const NodeId node : {0, 1, 3}) {
    cluster_->start_node(node);
  }
  EXPECT_TRUE(
      wait_until([&] { return read_part(4, frames_[0], 0).error().code == ErrorCode::kDataLoss; }));

  // Repair may have moved a part to it.
  stop_node(5);
  EXPECT_EQ(read_part(4, frames_[0], 0).error().code, ErrorCode::kUnavailable);
}

TEST_F(PartServiceTest, GroupsSurviveTheLossOfNodesInTurnAndShrinkWhenTheyReturn) {
  start_cluster();
  commit_frames(5);
  for (const NodeId node : {0, 1, 2}) {
    stop_node(node);
    ASSERT_TRUE(wait_until_repaired());
    EXPECT_THAT(get_status().storing_nodes, testing::Not(testing::Contains(node)));
  }
  stop_node(3);
  stop_node(4);
  expect_all_parts(5);

  for (NodeId node = 0; node < kPartCount; ++node) {
    cluster_->start_node(node);
  }
  ASSERT_TRUE(wait_until_repaired());
  EXPECT_TRUE(wait_until([&] { return count_all_parts() == 5 * kPartCount; }));
  EXPECT_EQ(count_parts(5), 0U);
}

TEST_F(PartServiceTest, ErasedAndCorruptPartsAreRestoredOnTheirNodes) {
  options_.log.repair_delay = 1h;
  start_cluster();
  commit_frames(5);
  std::filesystem::remove_all(stop_node(1));
  cluster_->start_node(1);
  const auto path =
      cluster_->get_node(2).data_directory / "segments" / format_segment_name(make_part_file_id(0));
  std::fstream(path, std::ios::in | std::ios::out).seekp(2 * kPageSize) << "corrupt" << std::flush;
  EXPECT_EQ(cluster_->get_node(2)
                .run_blocking(get_store(2).read_part(frames_[0].manifest->get_part_id(2)))
                .error()
                .code,
            ErrorCode::kCorrupt);
  EXPECT_TRUE(wait_until([&] { return count_parts(1) == 5 && count_parts(2) == 5; }));
  stop_node(0);
  stop_node(3);
  expect_all_parts(4);
}

TEST_F(PartServiceTest, UnreadableFileIsDeletedOnceItsPartsAreRestored) {
  start_cluster();
  commit_frames(5);
  const auto path = stop_node(1) / format_segment_name(make_part_file_id(0));
  ASSERT_OK(write_file_atomically(path, std::string(4 * kPageSize, 'x')));
  cluster_->start_node(1);
  ASSERT_TRUE(wait_until([&] { return !std::filesystem::exists(path); }));
  EXPECT_TRUE(wait_until([&] { return count_parts(1) == 5; }));
}

TEST_F(PartServiceTest, StalledDiskFailsLocalReadsAndItsPartsAreRestoredElsewhere) {
  options_.adjust_store = [](NodeId, SegmentStoreConfig& config) { config.stall_timeout = 2s; };
  start_cluster();
  commit_frames(1);
  const NodeId node = (cluster_->wait_for_leader(0) + 1) % kPartCount;
  const auto path = cluster_->get_node(node).data_directory / "segments" /
                    format_segment_name(make_part_file_id(0));
  // Opening a FIFO for reading blocks until it has a writer.
  const auto fifo_path = path.parent_path() / "fifo";
  ASSERT_EQ(::mkfifo(fifo_path.c_str(), 0600), 0);
  std::filesystem::create_hard_link(fifo_path, path.parent_path() / "link");
  std::filesystem::rename(path.parent_path() / "link", path);

  TestNode& stalled_node = cluster_->get_node(node);
  const Future<Result<SharedBytes>> read = start_task(
      stalled_node.context.runtime.get_next_executor(),
      cluster_->get_log_node(node).parts->read_local_part(frames_[0].manifest->get_part_id(node)));
  EXPECT_TRUE(wait_until([&] { return read.is_ready(); }) &&
              read.get_value().error().code == ErrorCode::kUnavailable);
  EXPECT_OK(read_part(node, frames_[0], node));
  EXPECT_TRUE(wait_until([&] { return count_parts(5) == 1; }));
  EXPECT_THAT(
      stalled_node.run_blocking(cluster_->get_log_node(node).logs->get_replica_status()).problem,
      testing::HasSubstr("the disk is stalled"));
  const Result<FileDescriptor> writer = open_file(fifo_path, O_RDWR);
  cluster_.reset();
}

TEST_F(PartServiceTest, DrainedNodeHoldsNoPart) {
  start_cluster();
  commit_frames(5);
  ASSERT_OK(
      cluster_->get_node(0).run_blocking(cluster_->get_node(0).view.set_node_draining(2, true)));
  ASSERT_TRUE(wait_until([&] {
    const LogStatus status = get_status();
    return status.problem.empty() && std::ranges::count(status.storing_nodes, 2) == 0;
  }));
  EXPECT_EQ(count_parts(5), 5U);
  EXPECT_TRUE(wait_until([&] { return count_parts(2) == 0; }));
}

TEST_F(PartServiceTest, OrphansAreRemovedOnlyAfterTheLogHasPassedThem) {
  start_cluster();
  write_parts();
  commit_frames(1);
  const Frame uncommitted = write_parts();
  EXPECT_TRUE(wait_until([&] { return count_all_parts() == 2 * kPartCount; }));
  EXPECT_OK(read_part(5, uncommitted, 0));
  expect_all_parts(5);
}

TEST_F(PartServiceTest, OrphansAfterTheEndOfARetiredFeedAreRemoved) {
  start_cluster();
  commit_frames(1);
  write_parts();
  auto& node = cluster_->get_node(0);
  ASSERT_OK(node.run_blocking(node.view.retire_feed(0)));
  EXPECT_TRUE(wait_until([&] { return count_all_parts() == kPartCount; }));
  expect_all_parts(5);
}

TEST_F(PartServiceTest, RetentionCountsPartsAndRecoveryKeepsItsFloor) {
  options_.log.segment_bytes = 10 * kDataPartCount * kPartBytes;
  options_.log.feed_retention.max_bytes = 16 * kDataPartCount * kPartBytes;
  options_.adjust_store = [](NodeId, SegmentStoreConfig& config) { config.quota_bytes = 32 << 20; };
  start_cluster();
  commit_frames(15);
  const NodeId leader = cluster_->wait_for_leader(0);
  stop_node(leader);
  cluster_->start_node(leader);
  ASSERT_TRUE(wait_until_repaired());
  EXPECT_GT(get_status().stored_bytes, 15 * kDataPartCount * (kPartBytes - 1));
  EXPECT_EQ(get_status().tail.valid_floor, 0U);

  commit_frames(2);
  // The floor is in the middle of a segment, which stays.
  const std::uint64_t floor = 12 * kFramePacketCount;
  ASSERT_TRUE(wait_until([&] { return count_all_parts() == 5 * kPartCount; }));
  EXPECT_EQ(get_status().tail.valid_floor, floor);
  EXPECT_EQ(read_part(5, frames_[11], 0).error().code, ErrorCode::kExpired);
  ASSERT_TRUE(
      wait_until([&] { return read_part_floors(*cluster_->get_log_node(0).store)[0] == floor; }));

  std::vector<DiskInventory> inventories;
  inventories.reserve(options_.node_count);
  for (NodeId node = 0; node < options_.node_count; ++node) {
    inventories.push_back(scan_disk(node, stop_node(node), "", 1).value());
  }
  const LogMetadata log = plan_recovery(inventories, {6, 1})->logs.at(0);
  EXPECT_EQ(log.head.valid_floor, floor);
  EXPECT_GT(log.closed_segments.back().extent.part_bytes, 0U);
}

}  // namespace
}  // namespace trafmat
