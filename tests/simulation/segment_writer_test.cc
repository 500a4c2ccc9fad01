#include <gtest/gtest.h>

#include <deque>
#include <set>

#include "simulation/simulator.h"
#include "storage/log/leader/segment_roller.h"
#include "storage/log/leader/takeover.h"
#include "storage/log/replica/segment_transfer.h"

namespace trafmat::simulation {
namespace {

// The writing side of one log.
struct SegmentWriter {
  SegmentWriter(LogId log, LeaderEnvironment& environment, RateLimiter& limiter,
                PlacementPtr placement)
      : context{log, {0, 1}, {}, environment, limiter, NodeSelector(0, std::move(placement))} {}

  LeaderContext context;
  SegmentChain chain{context, {}, {[] {}, [](const Error&) {}}};
  Replicator replicator{context, {}, {[](const LogRecord&) {}, [] {}, [] {}}};
  SegmentRoller roller{context, chain, replicator, [](const SegmentProgress&) {}, [] {}};
};

// Each node completes one request at a time, even after its timeout. etcd never answers.
class SegmentWriterTest : public testing::Test, public LeaderEnvironment {
 protected:
  [[nodiscard]] TimePoint get_time() const override { return simulator_.get_time(); }
  [[nodiscard]] UnixMicros get_wall_time() const override { return 0; }
  void schedule_callback(Duration delay, std::function<void()> callback) override {
    simulator_.schedule_event(delay, std::move(callback));
  }
  void load_head(LogId, HeadCallback) override {}
  void load_segments(LogId, OffsetRange, SegmentsCallback) override {}
  void update_metadata(MetadataUpdate update, UpdateCallback) override {
    updated_logs_.insert(update.log);
  }
  [[nodiscard]] const MaintenanceLimits& get_maintenance_limits() const override { return limits_; }

  void call_replica(NodeId node, ReplicaRequest request, Duration timeout,
                    ReplicaCallback done) override {
    ReplicaResponse response{.incarnation = 1};
    operations_.push_back(request.operation);
    if (request.is_urgent) {
      urgent_operations_.push_back(request.operation);
    }
    if (request.operation == ReplicaOperation::kReplace && replacement_error_) {
      return schedule_callback(1ms, [done, error = *replacement_error_] { done(error); });
    }
    if (request.operation == ReplicaOperation::kRestore) {
      restored_header_ = request.header;
    }
    if (request.operation == ReplicaOperation::kFence) {
      response.copies = fenced_copies_;
      response.space = fenced_space_;
      transfer_targets_.insert(node);
    } else if (request.operation == ReplicaOperation::kFenceOpen) {
      response.copies = fenced_copies_;
    } else if (request.operation == ReplicaOperation::kCreate) {
      rolling_logs_.insert(request.segment.log);
    } else if (request.operation == ReplicaOperation::kRead) {
      response.records = {record_};
      read_nodes_.insert(node);
    } else if (!request.records.empty()) {
      response.durable_end = request.records.back().metadata.sequences.end;
    }
    const bool has_payload = !request.records.empty() || !response.records.empty();
    TimePoint& end_time = idle_times_[node];
    end_time = std::max(end_time, get_time()) + (has_payload && node != 0 ? transfer_time_ : 1ms);
    const Duration latency = end_time - get_time();
    schedule_callback(std::min(latency, timeout), [=] {
      latency <= timeout ? done(response) : done(Error{ErrorCode::kTimeout, "no response"});
    });
  }

  // Starts a log in a cluster of `node_count` nodes, with a segment on the first `member_count`.
  SegmentWriter& start_writer(NodeId node_count, NodeId member_count) {
    const auto placement = std::make_shared<Placement>();
    OpenSegment segment{.id = {static_cast<LogId>(writers_.size()), 1, 0},
                        .quorum = {std::min<NodeId>(member_count, 2)}};
    for (NodeId node = 0; node < node_count; ++node) {
      placement->nodes.push_back({.id = node, .incarnation = 1, .is_up = true});
      if (node < member_count) {
        segment.members.push_back({node, 1});
      }
    }
    SegmentWriter& writer = writers_.emplace_back(segment.id.log, *this, limiter_, placement);
    writer.replicator.start_segment(segment);
    return writer;
  }

  // Makes the record take 17 s on each link.
  void limit_bandwidth() {
    record_.payload = SharedBytes::from_string(std::string(20 << 20, 'x'));
    transfer_time_ = 17s;
  }

  Simulator simulator_{0, false};
  MaintenanceLimits limits_;
  RateLimiter limiter_{LogConfig().repair_bytes_per_second};
  LogRecord record_{.metadata = {.sequences = {0, 1}}};
  Duration transfer_time_ = 1ms;
  std::map<NodeId, TimePoint> idle_times_;
  std::vector<CopyState> fenced_copies_;
  DiskSpace fenced_space_;
  std::optional<Error> replacement_error_;
  SegmentHeader restored_header_;
  std::set<NodeId> read_nodes_;
  std::set<NodeId> transfer_targets_;
  std::vector<ReplicaOperation> operations_;
  std::vector<ReplicaOperation> urgent_operations_;
  std::set<LogId> rolling_logs_;
  std::set<LogId> updated_logs_;
  std::deque<SegmentWriter> writers_;
};

TEST_F(SegmentWriterTest, OneCopyCommitsNothingOnceTheClusterHasGrown) {
  Replicator& replicator = start_writer(2, 1).replicator;
  replicator.append_records({record_});
  simulator_.run_for(1s);
  EXPECT_EQ(replicator.get_last_committed().sequences.end, 0U);

  replicator.start_segment({{0, 1, 1}, {{0, 1}, {1, 1}}});
  simulator_.run_for(1s);
  EXPECT_EQ(replicator.get_last_committed().sequences.end, 1U);
}

TEST_F(SegmentWriterTest, FewLogsOfAProcessImproveTheirGroupsAtATime) {
  while (writers_.size() < 100) {
    start_writer(3, 2).roller.check_segments();
  }
  simulator_.run_for(1s);
  EXPECT_EQ(rolling_logs_.size(), 4U);

  writers_.pop_front();
  simulator_.run_for(1s);
  EXPECT_EQ(rolling_logs_.size(), 5U);
}

TEST_F(SegmentWriterTest, SegmentOfTwoMembersEndsEarlyIfAThirdNodeRefusesCopies) {
  SegmentWriter& writer = start_writer(3, 2);
  writer.context.exclude_node(2);
  writer.roller.check_segments();
  EXPECT_TRUE(rolling_logs_.empty());

  record_.payload = SharedBytes::from_string(std::string(32 << 20, 'x'));
  writer.replicator.append_records({record_});
  simulator_.run_for(1s);
  writer.roller.check_segments();
  EXPECT_EQ(rolling_logs_.size(), 1U);
}

TEST_F(SegmentWriterTest, SegmentsOfTwoMembersOfAllLogsFitIntoHalfOfTheDiskReserve) {
  SegmentWriter& writer = start_writer(3, 2);
  Placement placement = writer.context.get_placement();
  placement.feeds.resize(255);
  std::ignore = writer.context.selector.exchange_placement(std::make_shared<Placement>(placement));
  writer.context.exclude_node(2);
  record_.payload = SharedBytes::from_string(std::string(2 << 20, 'x'));
  writer.replicator.append_records({record_});
  simulator_.run_for(1s);
  writer.roller.check_segments();
  EXPECT_EQ(rolling_logs_.size(), 1U);
}

TEST_F(SegmentWriterTest, TakeoverPrefersASlowerMemberToANewCopy) {
  for (const NodeId member : {1, 2, 3}) {
    LeaderContext& context = start_writer(4, 1).context;
    const OpenSegment segment{{context.log, 1, 0}, {{0, 1}, {member, 1}}};
    fenced_copies_ = {{.id = segment.id, .is_original = true}};
    fenced_copies_.front().extent.add_record(record_);
    fenced_copies_.front().last_record = record_.metadata;
    idle_times_[member] = get_time() + 10ms;
    transfer_targets_.clear();
    bool is_recovered = false;
    Takeover takeover(context, {.open_segments = {segment}}, 2,
                      [&](const Result<RecoveredTail>& tail) { is_recovered = tail.ok(); });

    takeover.fence_segments();
    simulator_.run_for(1s);

    EXPECT_TRUE(is_recovered);
    EXPECT_EQ(transfer_targets_, std::set{member});
  }
}

TEST_F(SegmentWriterTest, TakeoverOfALargeSegmentReplacesAStalledMemberByAnother) {
  LeaderContext& context = start_writer(7, 1).context;
  const OpenSegment segment{{context.log, 1, 0}, {{0, 1}, {1, 1}, {2, 1}, {3, 1}}, {3}};
  fenced_copies_ = {{.id = segment.id, .is_original = true}};
  fenced_copies_.front().extent.add_record(record_);
  fenced_copies_.front().extent.byte_count = 200 << 20;
  fenced_copies_.front().last_record = record_.metadata;
  idle_times_[2] = get_time() + 1h;
  idle_times_[3] = get_time() + 10ms;
  bool is_recovered = false;
  Takeover takeover(context, {.open_segments = {segment}}, 2,
                    [&](const Result<RecoveredTail>& tail) { is_recovered = tail.ok(); });

  takeover.fence_segments();
  simulator_.run_for(500ms);

  EXPECT_TRUE(is_recovered);
  EXPECT_EQ(transfer_targets_, (std::set<NodeId>{2, 3}));
}

TEST_F(SegmentWriterTest, TakeoversQueueFewCreationsAndAllFinish) {
  idle_times_[0] = idle_times_[1] = idle_times_[2] = get_time() + 3s;
  std::deque<SegmentCreation> creations;
  std::size_t success_count = 0;
  while (creations.size() < 100) {
    LeaderContext& context = start_writer(3, 3).context;
    creations.emplace_back(context, SegmentId{context.log, 2, 0}, SegmentHeader{}, SegmentId{},
                           /*is_urgent=*/true, [&](const Result<OpenSegment>& segment) {
                             success_count += segment.ok();
                           });
  }
  simulator_.run_for(1s);
  EXPECT_EQ(rolling_logs_.size(), 12U);
  simulator_.run_for(3s);
  EXPECT_EQ(success_count, 100U);
}

TEST_F(SegmentWriterTest, RollThatAddsAMemberWaitsForItsBusyDisk) {
  idle_times_[2] = get_time() + 3s;
  start_writer(3, 2).roller.check_segments();
  simulator_.run_for(4s);
  EXPECT_EQ(updated_logs_.size(), 1U);
}

TEST_F(SegmentWriterTest, RecordCommitsAlthoughItsTransferExceedsTheDiskTimeout) {
  limit_bandwidth();
  Replicator& replicator = start_writer(3, 3).replicator;
  replicator.append_records({record_});
  simulator_.run_for(60s);
  EXPECT_EQ(replicator.get_last_committed().sequences.end, 1U);
}

TEST_F(SegmentWriterTest, SegmentIsCopiedAlthoughItsReadExceedsTheDiskTimeout) {
  limit_bandwidth();
  StoredSegment segment{.id = {0, 1, 0}, .nodes = {1}};
  segment.extent.add_record(record_);
  bool is_copied = false;
  const SegmentTransfer transfer(start_writer(2, 2).context, segment, 0, TransferUrgency::kTakeover,
                                 [&](const Status& status) { is_copied = status.ok(); });
  simulator_.run_for(60s);
  EXPECT_TRUE(is_copied);
}

TEST_F(SegmentWriterTest, CorruptCopyIsReplacedWithoutARemoval) {
  using enum ReplicaOperation;
  StoredSegment segment{.id = {0, 1, 0}, .nodes = {0, 1}};
  segment.extent.add_record(record_);
  fenced_copies_ = {{.id = segment.id, .extent = segment.extent, .is_corrupt = true}};
  LeaderContext& context = start_writer(2, 2).context;
  for (const TransferUrgency urgency : {TransferUrgency::kTakeover, TransferUrgency::kBackground}) {
    operations_.clear();
    const SegmentTransfer transfer(context, segment, 0, urgency, [](const Status&) {});
    simulator_.run_for(1s);
    EXPECT_EQ(operations_, (std::vector{kFence, kRead, kRead, kReplace}));
  }
}

TEST_F(SegmentWriterTest, CorruptCopyIsRemovedOnlyWithoutSpaceAndAfterReadingCompleteCopies) {
  using enum ReplicaOperation;
  record_.payload = SharedBytes::from_string(std::string(1000, 'x'));
  StoredSegment segment{.id = {0, 1, 0}, .nodes = {0, 1, 2}};
  segment.extent.add_record(record_);
  fenced_copies_ = {{.id = segment.id, .extent = segment.extent, .is_corrupt = true}};
  LeaderContext& context = start_writer(3, 3).context;
  const auto run_transfer = [&](std::uint64_t free_bytes, std::vector<NodeId> complete_nodes) {
    operations_.clear();
    read_nodes_.clear();
    fenced_space_.free_bytes = free_bytes;
    const SegmentTransfer transfer(
        context, segment, 0, TransferUrgency::kBackground, [](const Status&) {},
        std::move(complete_nodes));
    simulator_.run_for(1s);
    return operations_;
  };
  const std::vector removal{kFence, kRead, kRemove, kRead, kRestore};
  const std::vector replacement{kFence, kRead, kRead, kReplace};

  for (const NodeId node : {1, 2}) {
    EXPECT_EQ(run_transfer(500, {node}), removal);
    EXPECT_EQ(read_nodes_, std::set{node});
  }
  EXPECT_EQ(run_transfer(0, {1, 2}), removal);
  EXPECT_EQ(run_transfer(0, {1}), replacement);
  EXPECT_EQ(run_transfer(500, {}), replacement);
  EXPECT_EQ(run_transfer(5000, {1, 2}), replacement);
}

TEST_F(SegmentWriterTest, RemovedCopyMayUseTheReserveIfOnlyOneOtherIsComplete) {
  record_.payload = SharedBytes::from_string(std::string(1000, 'x'));
  StoredSegment segment{.id = {0, 1, 0}, .nodes = {0, 1, 2}};
  segment.extent.add_record(record_);
  fenced_copies_ = {{.id = segment.id, .extent = segment.extent, .is_corrupt = true}};
  LeaderContext& context = start_writer(3, 3).context;
  const auto list_urgent_operations = [&](std::uint64_t free_bytes,
                                          std::vector<NodeId> complete_nodes) {
    urgent_operations_.clear();
    fenced_space_.free_bytes = free_bytes;
    const SegmentTransfer transfer(
        context, segment, 0, TransferUrgency::kBackground, [](const Status&) {},
        std::move(complete_nodes));
    simulator_.run_for(1s);
    return urgent_operations_;
  };

  EXPECT_EQ(list_urgent_operations(500, {1}), std::vector{ReplicaOperation::kRestore});
  EXPECT_TRUE(list_urgent_operations(500, {1, 2}).empty());
  EXPECT_TRUE(list_urgent_operations(0, {1}).empty());
  fenced_copies_.clear();
  EXPECT_TRUE(list_urgent_operations(500, {1}).empty());
}

class CorruptCopyTest : public SegmentWriterTest {
 protected:
  CorruptCopyTest() {
    record_.payload = SharedBytes::from_string(std::string(1000, 'x'));
    segment_.extent.add_record(record_);
    fenced_copies_ = {{.id = segment_.id, .extent = segment_.extent, .is_corrupt = true}};
    replacement_error_ = Error{ErrorCode::kDiskFull, "the disk is full"};
  }

  // Returns the operations of a transfer to node 0.
  std::vector<ReplicaOperation> run_transfer(TransferUrgency urgency,
                                             std::vector<NodeId> complete_nodes) {
    operations_.clear();
    urgent_operations_.clear();
    const SegmentTransfer transfer(
        context_, segment_, 0, urgency, [](const Status&) {}, std::move(complete_nodes));
    simulator_.run_for(1s);
    return operations_;
  }

  StoredSegment segment_{.id = {0, 1, 0}, .nodes = {0, 1, 2}};
  LeaderContext& context_ = start_writer(3, 3).context;
};

TEST_F(CorruptCopyTest, TakeoverRemovesItOnlyIfTheSecondFileDoesNotFit) {
  using enum ReplicaOperation;
  const std::vector replacement{kFence, kRead, kRead, kReplace};
  EXPECT_EQ(run_transfer(TransferUrgency::kTakeover, {}), replacement);
  EXPECT_EQ(run_transfer(TransferUrgency::kTakeover, {1}),
            (std::vector{kFence, kRead, kRead, kReplace, kRead, kRemove, kRead, kRestore}));

  replacement_error_ = Error{ErrorCode::kTimeout, "no response"};
  EXPECT_EQ(run_transfer(TransferUrgency::kTakeover, {1}), replacement);
}

TEST_F(CorruptCopyTest, RefusedReplacementIsRepeatedOnlyWithMoreSpace) {
  using enum ReplicaOperation;
  const std::vector replacement{kFence, kRead, kRead, kReplace};
  EXPECT_EQ(run_transfer(TransferUrgency::kBackground, {}), replacement);
  EXPECT_EQ(run_transfer(TransferUrgency::kBackground, {}), std::vector{kFence});
  EXPECT_EQ(run_transfer(TransferUrgency::kBackground, {1}), std::vector{kFence});

  fenced_space_.free_bytes = 500;
  EXPECT_EQ(run_transfer(TransferUrgency::kBackground, {}), replacement);
}

TEST_F(CorruptCopyTest, ThirdCopyInPlaceOfADownNodeLeavesSpaceForIngest) {
  fenced_copies_.clear();
  fenced_space_ = {.free_bytes = 1 << 20, .used_bytes = 8 << 20};
  segment_.nodes = {1, 2, 3};
  const auto is_copied = [this](NodeInfo down_node, std::vector<NodeId> complete_nodes) {
    Placement placement = context_.get_placement();
    placement.nodes.resize(3);
    placement.nodes.push_back(std::move(down_node));
    std::ignore =
        context_.selector.exchange_placement(std::make_shared<const Placement>(placement));
    return run_transfer(TransferUrgency::kBackground, std::move(complete_nodes)).size() > 1;
  };
  EXPECT_FALSE(is_copied({.id = 3}, {1, 2}));
  EXPECT_TRUE(is_copied({.id = 3}, {1}));
  EXPECT_TRUE(is_copied({.id = 3, .is_draining = true}, {1, 2}));
}

TEST_F(CorruptCopyTest, InterruptedRestorationContinuesInTheReserve) {
  fenced_space_.free_bytes = 500;
  run_transfer(TransferUrgency::kBackground, {1});
  fenced_copies_ = {{.id = segment_.id, .header = restored_header_}};
  fenced_space_.free_bytes = 0;

  run_transfer(TransferUrgency::kBackground, {1});
  EXPECT_EQ(urgent_operations_, std::vector{ReplicaOperation::kRestore});
  run_transfer(TransferUrgency::kBackground, {1, 2});
  EXPECT_TRUE(urgent_operations_.empty());
}

}  // namespace
}  // namespace trafmat::simulation
