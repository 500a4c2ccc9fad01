#include "storage/log/recovery/recovery.h"
#include "storage/log/replica/replica_service.h"
#include "unit/storage/log/log_fixture.h"

namespace trafmat {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class RecoveredFloorTest : public LogFixture {
 protected:
  RecoveredFloorTest() {
    pattern_.valid_count = get_window_size(kMaxLevel) / 2;
    options_.log.feed_retention.max_bytes = 512 << 10;
  }

  bool has_full_open_segment() {
    const std::uint64_t record_count = options_.log.segment_bytes / pattern_.payload_bytes;
    return std::ranges::any_of(
        cluster_->get_log_node(0).store->list_segments(), [&](const SegmentInfo& segment) {
          return segment.id.log == 0 && !segment.is_closed &&
                 segment.sequences.size() > pattern_.get_sequence(record_count);
        });
  }

  void fill_until_retention_settles() {
    // Appends can outrun a roll, and the last closed segment stays however large it is. The last
    // two segments therefore fill slowly.
    append_until(120);
    for (std::uint64_t record_count = 124; record_count <= 160; record_count += 4) {
      ASSERT_TRUE(wait_until([&] { return !has_full_open_segment(); }));
      append_until(record_count);
    }
    ASSERT_TRUE(wait_until([&] {
      const LogStatus status = get_status();
      return status.tail.sequence_floor > 0 && status.stored_bytes <= 512 << 10;
    }));
  }

  // Lists the copies of a running node as the inventory of a complete disk.
  DiskInventory list_disk(NodeId node) {
    const SegmentStore& store = *cluster_->get_log_node(node).store;
    return {node,
            store.get_identity(),
            list_stored_copies(store),
            {},
            SavedMembership{store.get_identity().cluster_id, 9, {3, 4, 5}}};
  }
};

TEST_F(RecoveredFloorTest, FloorMovesToNewNodesWithTheOldestSegment) {
  start_cluster(3);
  fill_until_retention_settles();
  TestNode& admin = cluster_->get_node(0);
  for (NodeId node = 3; node < 6; ++node) {
    cluster_->start_node(node);
  }
  cluster_->wait_until_converged();
  for (NodeId node = 0; node < 3; ++node) {
    ASSERT_OK(admin.run_blocking(admin.view.set_node_draining(node, true)));
  }
  ASSERT_TRUE(wait_until([&] {
    const LogStatus status = get_status();
    return status.storing_nodes == std::vector<NodeId>{3, 4, 5} &&
           status.degraded_segment_count == 0;
  }));

  for (NodeId node = 3; node < 6; ++node) {
    EXPECT_TRUE(wait_until([&] {
      const LogTail tail = get_status().tail;
      const RecoveryPlan plan = plan_recovery({list_disk(node)}, {3, 1}).value();
      const LogHead& head = plan.logs.at(0).head;
      return plan.risks.size() == 1 &&  // Only that the other two disks are missing.
             head.sequence_floor == tail.sequence_floor && head.valid_floor == tail.valid_floor;
    })) << "node="
        << node;
  }
}

TEST_F(RecoveredFloorTest, OnlyFloorsAboveThoseOfEtcdAreRemoved) {
  start_cluster(1);
  fill_until_retention_settles();
  const LogTail tail = get_status().tail;
  TestNode& node = cluster_->get_node(0);
  const TemporaryDirectory directory;
  const auto store = SegmentStore::open({.directory = directory.get_path()}).value();
  const auto add_floors = [&](std::uint64_t excess) {
    const SegmentId marker = make_floor_marker(0, tail.sequence_floor + excess);
    ASSERT_OK(node.run_blocking(store->create_segment(marker, "").wait()));
    ASSERT_OK(
        node.run_blocking(store
                              ->create_segment(make_floor_file_id(excess),
                                               encode_part_floors({{0, tail.valid_floor + excess}}))
                              .wait()));
    ASSERT_OK(node.run_blocking(remove_outdated_floors(node.view.get_etcd(), *store)));
  };

  add_floors(0);
  EXPECT_THAT(read_part_floors(*store), ElementsAre(std::pair(0, tail.valid_floor)));

  add_floors(1U << 31);
  EXPECT_THAT(read_part_floors(*store), IsEmpty());
  EXPECT_THAT(
      store->list_segments(),
      ElementsAre(testing::Field(&SegmentInfo::id, make_floor_marker(0, tail.sequence_floor))));
  store->stop();
}

}  // namespace
}  // namespace trafmat
