#include "storage/log/replica/replica.h"

#include <deque>
#include <memory>
#include <optional>

#include "support/test_utilities.h"
#include "unit/storage/log/test_records.h"

namespace trafmat {
namespace {

using enum ReplicaOperation;

constexpr Incarnation kIncarnation = 7;
constexpr SegmentId kSegment{.log = 3, .epoch = 2, .index = 0};
constexpr RecordPattern kPattern{.valid_count = 5, .payload_bytes = 16};

// Completes operations only when the test says so.
class ManualDisk : public ReplicaDisk {
 public:
  [[nodiscard]] bool is_full() const override { return !has_space; }
  void create_segment(SegmentId, SegmentHeader /*header*/, Callback done) override {
    pending.push_back(done);
  }
  void append_records(SegmentId, std::vector<LogRecord> records, bool, Callback done) override {
    append_sizes.push_back(records.size());
    pending.push_back(done);
  }
  void replace_segment(SegmentId, SegmentHeader, OffsetRange, std::vector<LogRecord>, bool, bool,
                       Callback done) override {
    pending.push_back(done);
  }
  void close_segment(SegmentId, Callback done) override { pending.push_back(done); }
  void remove_segment(SegmentId, Callback done) override { pending.push_back(done); }
  void read_records(SegmentId, SegmentReadRequest, ReadCallback done) override {
    pending.emplace_back([done](const Status& status) { done(status.error()); });
  }

  void complete_all(const Status& status = {}) {
    for (; !pending.empty(); pending.pop_front()) {
      pending.front()(status);
    }
  }

  std::deque<Callback> pending;
  std::vector<std::size_t> append_sizes;
  bool has_space = true;
};

using PendingResponse = std::shared_ptr<std::optional<Result<ReplicaResponse>>>;

class ReplicaTest : public testing::Test {
 protected:
  ReplicaTest() { EXPECT_OK(execute_request({.operation = kCreate})); }

  PendingResponse start_request(ReplicaRequest request) {
    request.segment = request.segment == SegmentId{} ? kSegment : request.segment;
    request.incarnation = kIncarnation;
    auto response = std::make_shared<PendingResponse::element_type>();
    replica_->handle_request(request, [response](auto result) { *response = std::move(result); });
    return response;
  }

  Result<ReplicaResponse> execute_request(const ReplicaRequest& request, const Status& disk = {}) {
    const PendingResponse response = start_request(request);
    disk_.complete_all(disk);
    return response->value();
  }

  static ReplicaRequest make_append(std::uint64_t begin, std::uint64_t end,
                                    ReplicaOperation operation = kAppend) {
    return {.operation = operation, .records = kPattern.make_records(begin, end)};
  }

  ManualDisk disk_;
  std::optional<Replica> replica_{std::in_place, kIncarnation, disk_, std::vector<CopyState>{}};
};

TEST_F(ReplicaTest, FloorMarkerReplacesOlderOnesOnceItIsDurable) {
  const auto mark_floor = [this](std::uint64_t floor, const Status& disk) {
    const ReplicaRequest request{.operation = kMarkFloor, .segment = make_floor_marker(3, floor)};
    EXPECT_EQ(execute_request(request, disk).ok(), disk.ok());
    EXPECT_EQ(replica_->list_copies().size(), 2u);
    return replica_->list_copies().front().id.index;
  };

  EXPECT_EQ(mark_floor(100, {}), 100u);
  EXPECT_EQ(mark_floor(200, Error{ErrorCode::kDiskFull}), 100u);
  EXPECT_EQ(mark_floor(200, {}), 200u);
}

TEST_F(ReplicaTest, FloorMarkerIsWrittenAgainAfterATruncationBelowItsValidFloor) {
  ReplicaRequest request{.operation = kMarkFloor, .segment = make_floor_marker(3, 100)};
  request.header.valid_floor = 500;
  ASSERT_OK(execute_request(request));

  request.header.valid_floor = 200;
  EXPECT_FALSE(execute_request(request).ok());
  ASSERT_OK(execute_request(request));
  EXPECT_EQ(replica_->list_copies().front().header.valid_floor, 200U);
}

TEST_F(ReplicaTest, ReadThatLosesItsFileToARemovalFindsNoCorruption) {
  const Error missing{ErrorCode::kNotFound, "injected"};
  ASSERT_OK(execute_request(make_append(0, 2)));
  std::vector<PendingResponse> reads;
  std::vector<ReplicaDisk::Callback> completions;
  for (int index = 0; index < 2; ++index) {
    reads.push_back(start_request({.operation = kRead}));
    completions.push_back(disk_.pending.back());
    disk_.pending.pop_back();
  }

  start_request({.operation = kRemove});
  completions[0](missing);
  EXPECT_TRUE(replica_->list_corrupt_copies().empty());

  disk_.pending.resize(1);  // The removal, without any retry of the read.
  disk_.complete_all();
  ASSERT_TRUE(replica_->list_copies().empty());
  ASSERT_OK(execute_request(make_append(0, 2, kRestore)));
  completions[1](missing);
  EXPECT_TRUE(replica_->list_corrupt_copies().empty());
  for (const PendingResponse& read : reads) {
    ASSERT_TRUE(read->has_value());
    EXPECT_EQ(read->value().error().code, ErrorCode::kNotFound);
  }
}

TEST_F(ReplicaTest, AppendsAreAcknowledgedAfterOneSharedSync) {
  const std::vector responses = {start_request(make_append(0, 1)), start_request(make_append(1, 2)),
                                 start_request(make_append(2, 4))};
  EXPECT_FALSE(responses[0]->has_value());

  disk_.complete_all();

  EXPECT_EQ(responses[2]->value()->durable_end, kPattern.get_sequence(4));
  EXPECT_EQ(disk_.append_sizes, (std::vector<std::size_t>{1, 3}));
}

TEST_F(ReplicaTest, DuplicatesAreSkippedAndGapsAreRefused) {
  EXPECT_EQ(execute_request(make_append(1, 2)).error().code, ErrorCode::kGap);
  EXPECT_OK(execute_request(make_append(0, 2)));
  EXPECT_OK(execute_request(make_append(0, 1)));
  EXPECT_OK(execute_request(make_append(1, 3)));
  EXPECT_EQ(execute_request(make_append(4, 5)).error().code, ErrorCode::kGap);
  EXPECT_EQ(disk_.append_sizes, (std::vector<std::size_t>{2, 1}));
}

TEST_F(ReplicaTest, FenceWithholdsAcknowledgementOfWriteInProgress) {
  const PendingResponse append = start_request(make_append(0, 1));
  const PendingResponse fence = start_request({.operation = kFence});

  EXPECT_TRUE(fence->value()->copies.at(0).extent.empty());
  disk_.complete_all();
  EXPECT_EQ(append->value().error().code, ErrorCode::kFenced);
  EXPECT_EQ(execute_request({.operation = kProbe}).error().code, ErrorCode::kFenced);
}

TEST_F(ReplicaTest, RestartFencesEveryCopyButAllowsRestore) {
  ASSERT_OK(execute_request(make_append(0, 1)));

  replica_.emplace(kIncarnation + 1, disk_, replica_->list_copies());

  EXPECT_EQ(execute_request(make_append(1, 2)).error().code, ErrorCode::kNotFound);
  EXPECT_FALSE(execute_request({.operation = kCreate}).ok());
  EXPECT_FALSE(execute_request({.operation = kFence})->copies.at(0).is_original);
  EXPECT_OK(execute_request(make_append(1, 2, kRestore)));
}

TEST_F(ReplicaTest, FullDiskIsTemporary) {
  EXPECT_FALSE(execute_request(make_append(0, 1), Error{ErrorCode::kDiskFull}).ok());
  EXPECT_OK(execute_request(make_append(0, 1)));

  EXPECT_EQ(execute_request({.operation = kFence})->copies.at(0).extent.sequences.end,
            kPattern.get_sequence(1));
  EXPECT_EQ(execute_request({.operation = kProbe}).error().code, ErrorCode::kFenced);
}

TEST_F(ReplicaTest, DelayedRemovalCannotDeleteCopyThatLaterRequestCounted) {
  ASSERT_OK(execute_request({.operation = kFence, .stamp = {3, 1}}));

  EXPECT_FALSE(execute_request({.operation = kRemove, .stamp = {2, 9}}).ok());
  EXPECT_OK(execute_request({.operation = kRemove, .stamp = {3, 2}}));
  EXPECT_TRUE(replica_->list_copies().empty());
}

TEST_F(ReplicaTest, ReplacementCannotShortenCopyThatLaterRequestMayCount) {
  ASSERT_OK(execute_request(make_append(0, 2)));
  ReplicaRequest replacement = make_append(0, 1, kReplace);
  replacement.sequences = replacement.records.front().metadata.sequences;
  replacement.stamp = {3, 1};
  EXPECT_EQ(execute_request(replacement)->durable_end, kPattern.get_sequence(2));

  ASSERT_OK(execute_request({.operation = kFence, .stamp = {4, 1}}));
  ASSERT_FALSE(execute_request({.operation = kRead}, Error{ErrorCode::kCorrupt}).ok());
  EXPECT_FALSE(execute_request(replacement).ok());

  replacement.stamp = {4, 2};
  EXPECT_EQ(execute_request(replacement)->durable_end, kPattern.get_sequence(1));
  EXPECT_TRUE(replica_->list_corrupt_copies().empty());
  const auto fence = execute_request({.operation = kFenceOpen, .newest_segment = kSegment});
  ASSERT_OK(fence);
  EXPECT_EQ(fence->copies.at(0).last_record, replacement.records.back().metadata);
}

TEST_F(ReplicaTest, ReplacementReachesAFullDiskSoThatItsFileIsDiscarded) {
  ReplicaRequest replacement = make_append(0, 1, kReplace);
  replacement.sequences = {kPattern.get_sequence(0), kPattern.get_sequence(2)};
  ASSERT_OK(execute_request(replacement));

  disk_.has_space = false;
  replacement.records = kPattern.make_records(1, 2);
  const PendingResponse response = start_request(replacement);
  EXPECT_EQ(disk_.pending.size(), 1u);
  disk_.complete_all(Error{ErrorCode::kDiskFull});
  EXPECT_FALSE(response->value().ok());
}

TEST_F(ReplicaTest, DelayedCreationCannotReplaceRemovedCopy) {
  ASSERT_OK(execute_request({.operation = kRemove}));

  EXPECT_FALSE(execute_request({.operation = kCreate}).ok());
}

TEST_F(ReplicaTest, ClosedOrNewerSegmentShowsThatEtcdIsBehind) {
  const ReplicaRequest fence{.operation = kFenceOpen, .newest_segment = kSegment};
  ASSERT_OK(execute_request(make_append(0, 1)));
  EXPECT_OK(execute_request(fence));

  EXPECT_EQ(
      execute_request({.operation = kCreate, .segment = {3, 5, 0}, .newest_segment = {3, 1, 4}})
          .error()
          .code,
      ErrorCode::kConflict);
  ASSERT_OK(execute_request({.operation = kClose}));
  EXPECT_EQ(execute_request(fence).error().code, ErrorCode::kConflict);
}

TEST_F(ReplicaTest, CorruptCopyAcceptsNoMoreRecords) {
  ASSERT_OK(execute_request(make_append(0, 1)));

  EXPECT_FALSE(execute_request({.operation = kRead}, Error{ErrorCode::kCorrupt}).ok());

  EXPECT_EQ(replica_->list_corrupt_copies(), std::vector{kSegment});
  EXPECT_EQ(execute_request(make_append(1, 2)).error().code, ErrorCode::kNotFound);
}

}  // namespace
}  // namespace trafmat
