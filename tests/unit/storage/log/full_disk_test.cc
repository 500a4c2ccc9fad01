#include <algorithm>
#include <functional>

#include "storage/log/leader/leader_context.h"
#include "storage/log/metadata/metadata_store.h"
#include "unit/storage/log/log_fixture.h"

namespace trafmat {
namespace {

class FullDiskTest : public LogFixture {
 protected:
  static constexpr SegmentId kFillerSegment{.log = 99, .epoch = 1};
  static constexpr std::uint64_t kQuotaRecordCount = 24;
  static constexpr std::uint64_t kPendingRecordCount = 4;

  FullDiskTest() {
    pattern_.payload_bytes = 1 << 20;
    options_.log.segment_bytes = 64 << 20;
    options_.adjust_store = [this](NodeId, SegmentStoreConfig& config) {
      config.quota_bytes = kQuotaRecordCount * pattern_.payload_bytes;
    };
    start_cluster(3);
    leader_ = cluster_->wait_for_leader(0);
  }

  SegmentStore& get_store(NodeId node) { return *cluster_->get_log_node(node).store; }
  [[nodiscard]] NodeId get_follower(NodeId index) const { return (leader_ + 1 + index) % 3; }

  void fill_disk(NodeId node) {
    SegmentStore& store = get_store(node);
    static_cast<void>(store.create_segment(kFillerSegment, ""));
    store.append_records(kFillerSegment, pattern_.make_records(0, kQuotaRecordCount), true,
                         [](const Status&) {});
    ASSERT_OK(cluster_->get_node(node).run_blocking(store.close_segment(kFillerSegment).wait()));
  }

  // Record 0 commits, and later ones fit only on the disk of follower 1.
  void stall_on_two_full_disks() {
    append_until(1);
    fill_disk(leader_);
    fill_disk(get_follower(0));
    const std::shared_ptr<LogWriter> writer = cluster_->wait_for_writer(0);
    for (const LogRecord& record : pattern_.make_records(1, 1 + kPendingRecordCount)) {
      if (!writer->append(record).ok()) {
        break;
      }
    }
    ASSERT_TRUE(wait_until(
        [&] { return get_status().problem.find("the disk is full") != std::string::npos; }));
  }

  // Commits `record_count` records in a segment that has only the two other nodes as members.
  void append_without_node(NodeId node, std::uint64_t record_count) {
    fill_disk(node);
    append_until(1);
    ASSERT_TRUE(wait_until([&] { return !contains_node(get_status().members, node); }));
    append_until(record_count);
  }

  [[nodiscard]] bool stores_record(NodeId node, std::uint64_t index) {
    return std::ranges::any_of(get_store(node).list_segments(), [&](const SegmentInfo& info) {
      return info.id.log == 0 && info.sequences.contains(pattern_.get_sequence(index));
    });
  }

  [[nodiscard]] bool wait_for_head(const std::function<bool(const LogHead&)>& condition) {
    TestNode& node = cluster_->get_node(leader_);
    return wait_until([&] {
      const Result<VersionedHead> stored =
          node.run_blocking(load_log_head(node.view.get_etcd(), 0));
      return stored.ok() && condition(stored->head);
    });
  }

  NodeId leader_ = kNoNode;
};

TEST_F(FullDiskTest, RetirementClosesALogWhoseRecordsWaitForDiskSpace) {
  stall_on_two_full_disks();

  ASSERT_OK(cluster_->get_node(0).run_blocking(cluster_->get_node(0).view.retire_feed(0)));

  EXPECT_TRUE(wait_until([&] {
    const Result<LogTail> tail = call_logs(0, [](LogService& logs) {
                                   return logs.get_tails({0}, Consistency::kConfirmed);
                                 }).front();
    return tail.ok() && tail->is_closed;
  }));
  EXPECT_FALSE(stores_record(leader_, 1));
  EXPECT_FALSE(stores_record(get_follower(0), 1));
}

TEST_F(FullDiskTest, TakeoverCopiesNoPendingRecordToAFullDisk) {
  stall_on_two_full_disks();
  EXPECT_TRUE(wait_for_head([](const LogHead& head) {
    return head.open_segments.size() == 1 && !head.last_closed_record.sequences.empty();
  }));

  cluster_->stop_node(leader_);

  EXPECT_EQ(cluster_->wait_for_writer(0)->get_tail().sequence_end, pattern_.get_sequence(1));
  EXPECT_FALSE(stores_record(get_follower(0), 1));
}

TEST_F(FullDiskTest, PendingRecordsCommitOnceASecondDiskHasSpace) {
  stall_on_two_full_disks();

  static_cast<void>(get_store(get_follower(0)).remove_segment(kFillerSegment));

  ASSERT_TRUE(wait_until([&] { return get_status().pending_bytes == 0; }));
  append_until(kPendingRecordCount + 1);
  expect_records(leader_, 0, kPendingRecordCount + 1);
}

TEST_F(FullDiskTest, TakeoverCopiesNoCommittedSegmentToAFullDisk) {
  append_without_node(get_follower(0), 5);
  ASSERT_TRUE(wait_for_head(
      [&](const LogHead& head) { return head.commit_end == pattern_.get_sequence(5); }));

  cluster_->stop_node(leader_);

  EXPECT_EQ(cluster_->wait_for_writer(0)->get_tail().sequence_end, pattern_.get_sequence(5));
  EXPECT_FALSE(stores_record(get_follower(0), 1));
  expect_records(get_follower(0), 0, 5);
}

}  // namespace
}  // namespace trafmat
