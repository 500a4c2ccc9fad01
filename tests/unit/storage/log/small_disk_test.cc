#include "unit/storage/log/log_fixture.h"

namespace trafmat {
namespace {

class SmallDiskTest : public LogFixture {
 protected:
  static constexpr std::uint64_t kRecordCount = 400;
  static constexpr std::uint64_t kRecordsPerSegment = 4;

  // An equal share of the copies would fill the disk of `small_node`.
  void start_with_small_disk(std::uint32_t node_count, NodeId small_node) {
    options_.log.segment_bytes = kRecordsPerSegment * pattern_.payload_bytes;
    options_.adjust_store = [small_node](NodeId node, SegmentStoreConfig& config) {
      config.quota_bytes = node == small_node ? 1 << 20 : 64 << 20;
    };
    start_cluster(node_count);
  }

  // Waits for each roll, so that the segments' sizes do not depend on its duration.
  void append_segments() {
    for (std::uint64_t count = 1; count <= kRecordCount / kRecordsPerSegment; ++count) {
      append_until(count * kRecordsPerSegment);
      ASSERT_TRUE(wait_until([&] { return get_status().segment_count > count; }));
    }
  }

  void expect_used_but_not_full(NodeId node) {
    ASSERT_TRUE(wait_until_repaired());
    const SegmentStoreStatus status = cluster_->get_log_node(node).store->get_status();
    EXPECT_GT(status.file_bytes, 256u << 10);
    EXPECT_GT(status.usable_bytes, 128u << 10);
    expect_records(node, 0, kRecordCount);
  }
};

TEST_F(SmallDiskTest, NewSegmentsAvoidASmallDiskOfALeaderOrFollower) {
  for (NodeId node = 0; node < 4; ++node) {
    start_with_small_disk(4, node);
    append_segments();
    expect_used_but_not_full(node);
  }
}

TEST_F(SmallDiskTest, RepairAvoidsASmallDisk) {
  start_with_small_disk(5, 4);
  append_segments();

  cluster_->stop_node(1);
  ASSERT_TRUE(
      wait_until([this] { return std::ranges::count(get_status().storing_nodes, 1) == 0; }));

  expect_used_but_not_full(4);
}

}  // namespace
}  // namespace trafmat
