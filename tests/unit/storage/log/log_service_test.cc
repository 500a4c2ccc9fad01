#include <numeric>

#include "unit/storage/log/log_fixture.h"

namespace trafmat {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kLargestWindow = get_window_size(kMaxLevel);

class LogServiceTest : public LogFixture {
 protected:
  Result<LogRecord> read_by_time(UnixMicros time) {
    return call_until_available(
        [&] { return call_logs(1, [&](LogService& logs) { return logs.read_by_time(0, time); }); });
  }

  void restart_all_nodes() {
    for (NodeId node = 0; node < options_.node_count; ++node) {
      cluster_->stop_node(node);
    }
    for (NodeId node = 0; node < options_.node_count; ++node) {
      cluster_->start_node(node);
    }
  }
};

class LogClusterSizeTest : public LogServiceTest,
                           public testing::WithParamInterface<std::uint32_t> {};

TEST_P(LogClusterSizeTest, RecordsSurviveRestartOfAllNodes) {
  start_cluster(GetParam());
  append_until(60);
  EXPECT_TRUE(wait_until([&] { return get_status().segment_count > 1; }));

  restart_all_nodes();

  const LogTail tail = cluster_->wait_for_writer(0)->get_tail();
  EXPECT_EQ(tail.sequence_end, pattern_.get_sequence(60));
  EXPECT_EQ(tail.checkpoint, "after 59");
  append_until(80);
  for (NodeId node = 0; node < GetParam(); ++node) {
    expect_records(node, 0, 80);
  }
  EXPECT_TRUE(wait_until_repaired());
}

INSTANTIATE_TEST_SUITE_P(NodeCounts, LogClusterSizeTest, testing::Values(1, 2, 3, 5));

TEST_F(LogServiceTest, ConfirmingManyTailsTakesFewerCallsThanLogs) {
  constexpr LogId kFeedCount = 60;
  options_.feed_count = kFeedCount;
  start_cluster(3);
  std::vector<LogId> feeds(kFeedCount);
  std::iota(feeds.begin(), feeds.end(), 0);
  const auto count_probe_calls = [&] {
    double call_count = 0;
    for (NodeId node = 0; node < 3; ++node) {
      Metrics& metrics = cluster_->get_node(node).context.metrics;
      call_count +=
          metrics.get_counter("rpc_requests_total", "", {{"method", "log.replica.probe"}}).Value();
    }
    return call_count;
  };
  // The leaders' periodic probes can coincide with an attempt.
  EXPECT_TRUE(wait_until([&] {
    const double initial_count = count_probe_calls();
    const auto tails = call_logs(
        0, [&](LogService& logs) { return logs.get_tails(feeds, Consistency::kConfirmed); });
    const double call_count = count_probe_calls() - initial_count;
    return std::ranges::all_of(tails, &Result<LogTail>::ok) && call_count > 0 &&
           call_count < kFeedCount / 2.0;
  }));
}

TEST_F(LogServiceTest, BoundariesAreEqualBeforeAndAfterTakeover) {
  pattern_.valid_count = 3 << (kMinLevel - 1);
  start_cluster(3);
  append_until(40);
  const auto expect_boundaries = [&] {
    for (std::uint64_t index = 0; index <= 60; ++index) {
      const std::uint64_t offset = index << kMinLevel;
      Boundary expected;
      if (index != 0) {
        expected = {2 * offset - 1, RecordPattern::get_time((offset - 1) / pattern_.valid_count)};
      }
      if (index != 60) {
        expected.time_after = RecordPattern::get_time(offset / pattern_.valid_count);
      }
      ASSERT_EQ(find_boundary(2, offset).value(), expected) << "index=" << index;
    }
  };
  expect_boundaries();
  restart_all_nodes();
  expect_boundaries();
}

TEST_F(LogServiceTest, ReadByTimeFindsLastRecordAtOrBeforeTime) {
  start_cluster(3);
  append_until(50);

  EXPECT_EQ(read_by_time(RecordPattern::get_time(0) - 1).error().code, ErrorCode::kNotFound);
  for (std::uint64_t index = 0; index < 50; ++index) {
    for (const UnixMicros delay : {0, 9}) {
      ASSERT_EQ(read_by_time(RecordPattern::get_time(index) + delay).value().metadata,
                pattern_.make_record(index).metadata);
    }
  }
}

TEST_F(LogServiceTest, LocationsPartitionTheRange) {
  start_cluster(5);
  append_until(100);
  const OffsetRange range{12'345, 99 * pattern_.valid_count + 1};

  const auto locations = call_until_available(
      [&] { return call_logs(4, [&](LogService& logs) { return logs.locate_range(0, range); }); });

  std::uint64_t position = range.begin;
  for (const RangeLocation& location : locations.value()) {
    EXPECT_EQ(location.valid.begin, position);
    EXPECT_GE(location.nodes.size(), 2u);
    position = location.valid.end;
  }
  EXPECT_EQ(position, range.end);
}

TEST_F(LogServiceTest, ReadFromDiskEndsBeforeACachedLastRecord) {
  start_cluster(1);
  append_until(3);
  restart_all_nodes();
  const auto count_records = [&](OffsetRange valid) {
    const auto read_records = [&](LogService& logs) {
      return logs.read_by_valid_offset(0, valid, kDefaultReadBytes);
    };
    return call_until_available([&] { return call_logs(0, read_records); }).value().size();
  };
  const std::uint64_t boundary = 2 * pattern_.valid_count + 1;

  EXPECT_EQ(count_records({boundary, boundary + 1}), 1u);
  EXPECT_EQ(count_records({0, boundary}), 2u);
  EXPECT_EQ(count_records({0, boundary}), 3u);
}

TEST_F(LogServiceTest, ReadsOutsideTheLogAreRefused) {
  start_cluster(1);
  append_until(1);
  const auto read_error = [&](LogId log, OffsetRange valid) {
    return call_logs(0, [&](LogService& logs) { return logs.read_by_valid_offset(log, valid, 1); })
        .error()
        .code;
  };

  EXPECT_EQ(read_error(7, {0, 1}), ErrorCode::kNotFound);
  EXPECT_EQ(read_error(0, {5, 5}), ErrorCode::kInvalidArgument);
  EXPECT_EQ(read_error(0, {pattern_.valid_count, pattern_.valid_count + 1}),
            ErrorCode::kUnavailable);
  EXPECT_EQ(find_boundary(0, 1).error().code, ErrorCode::kInvalidArgument);
}

TEST_F(LogServiceTest, RetentionDeletesSegmentsBelowRecordedFloor) {
  pattern_.valid_count = kLargestWindow / 8;
  options_.log.feed_retention.max_bytes = 512 << 10;
  start_cluster(3);
  // A segment grows while its successor is created, and one above max_bytes would be kept.
  constexpr std::uint64_t kRecordsPerSegment = 16;
  for (std::uint64_t count = 1; count <= 160 / kRecordsPerSegment; ++count) {
    append_until(count * kRecordsPerSegment);
    ASSERT_TRUE(wait_until([&] {
      const LogStatus status = get_status();
      const std::uint64_t expired_records = status.tail.sequence_floor / pattern_.get_sequence(1);
      return status.segment_count + (expired_records / kRecordsPerSegment) > count;
    }));
  }

  ASSERT_TRUE(wait_until([&] { return get_status().tail.sequence_floor > 0; }));
  for (NodeId node = 0; node < 3; ++node) {
    EXPECT_TRUE(wait_until([&] { return !stores_all_records(node, 1); }));
  }
  restart_all_nodes();
  ASSERT_TRUE(wait_until([&] { return get_status().stored_bytes <= 512 << 10; }));

  const std::uint64_t floor = get_status().tail.valid_floor;
  EXPECT_EQ(floor % kLargestWindow, 0u);
  EXPECT_LE(floor, 19 * kLargestWindow);
  EXPECT_EQ(find_boundary(1, floor).value().sequence_end, 2 * floor - 1);
  EXPECT_EQ(find_boundary(1, floor - kLargestWindow).error().code, ErrorCode::kExpired);
  EXPECT_EQ(read_by_time(RecordPattern::get_time(0)).error().code, ErrorCode::kExpired);
  expect_records(1, floor / pattern_.valid_count, 160);
}

TEST_F(LogServiceTest, AgeLimitExpiresAnIdleLogUpToItsNewestWindow) {
  pattern_.valid_count = kLargestWindow / 2;
  options_.log.segment_bytes = 1 << 30;
  options_.log.feed_retention.max_age = 200ms;
  start_cluster(1);
  append_until(9);

  EXPECT_TRUE(wait_until([&] { return get_status().tail.valid_floor == 3 * kLargestWindow; }));
}

}  // namespace
}  // namespace trafmat
