#include <cstdlib>

#include "storage/log/metadata/metadata_store.h"
#include "unit/storage/log/log_fixture.h"

namespace trafmat {
namespace {

constexpr FeedId kFeed = 1;
constexpr std::uint64_t kSegmentPacketCount = std::uint64_t{1} << 28;

// No disk has a copy of these segments, so every one is degraded.
LogMetadata make_chain(std::uint64_t segment_count) {
  LogMetadata metadata;
  for (std::uint64_t index = 0; index < segment_count; ++index) {
    const OffsetRange range{index * kSegmentPacketCount, (index + 1) * kSegmentPacketCount};
    metadata.closed_segments.push_back(
        {{kFeed, 1, index}, {range, range, 1, 1, kSegmentPacketCount}, {0, 1, 2}});
    metadata.head = {
        .epoch = 1, .newest_segment = {kFeed, 1, index}, .last_closed_record = {range, range, 1}};
  }
  return metadata;
}

using LongChainTest = LogFixture;

// Prints its timings. TRAFMAT_SEGMENT_COUNT sets the length of the chain.
TEST_F(LongChainTest, NewLeaderLocatesAndReportsEverySegment) {
  const char* count_text = std::getenv("TRAFMAT_SEGMENT_COUNT");
  const std::uint64_t segment_count = count_text == nullptr ? 3000 : std::stoull(count_text);
  start_cluster(3);
  TestNode& node = cluster_->get_node(0);
  ASSERT_OK(node.run_blocking(
      overwrite_log_metadata(node.view.get_etcd(), kFeed, make_chain(segment_count))));

  ASSERT_OK(node.run_blocking(node.view.add_feed(kFeed)));
  const TimePoint start_time = Clock::now();
  const NodeId leader = cluster_->wait_for_leader(kFeed);
  fmt::print("takeover_seconds={:.4f}\n", to_seconds(Clock::now() - start_time));

  for (const std::uint64_t index : {segment_count - 1, segment_count / 2, std::uint64_t{0}}) {
    const OffsetRange range{index * kSegmentPacketCount, (index + 1) * kSegmentPacketCount};
    const auto locations = call_until_available([&] {
      return call_logs(leader, [&](LogService& logs) { return logs.locate_range(kFeed, range); });
    });
    ASSERT_OK(locations);
    EXPECT_THAT(*locations, testing::ElementsAre(testing::Field(&RangeLocation::valid, range)));
    fmt::print("segment={} locate_seconds={:.4f}\n", index, to_seconds(Clock::now() - start_time));
  }

  Duration shortest = Duration::max();
  int complete_count = 0;
  EXPECT_TRUE(wait_until([&] {
    const TimePoint call_time = Clock::now();
    const LogStatus status =
        call_logs(leader, [](LogService& logs) { return logs.get_log_statuses(); })[kFeed];
    if (status.segment_count > segment_count && status.unavailable_segment_count == segment_count &&
        status.stored_bytes == segment_count * kSegmentPacketCount) {
      shortest = std::min(shortest, Clock::now() - call_time);
      ++complete_count;
    }
    return complete_count == 10;
  }));
  fmt::print("status_seconds={:.5f}\n", to_seconds(shortest));
}

}  // namespace
}  // namespace trafmat
