#include <array>
#include <atomic>
#include <cerrno>
#include <fstream>
#include <thread>

#include "storage/log/leader/leader_context.h"
#include "storage/log/metadata/metadata_store.h"
#include "storage/log/recovery/recovery.h"
#include "unit/storage/log/log_fixture.h"

namespace trafmat {
namespace {

using namespace std::chrono_literals;

enum class SyncMode : std::uint8_t { kNormal, kBlocked };

class LogFaultTest : public LogFixture {
 protected:
  LogFaultTest() {
    options_.adjust_store = [this](NodeId node, SegmentStoreConfig& config) {
      config.quota_bytes = quota_bytes_;
      config.sync_file = [&mode = sync_modes_[node]](int descriptor) {
        while (mode == SyncMode::kBlocked) {
          std::this_thread::sleep_for(1ms);
        }
        return ::fdatasync(descriptor);
      };
    };
  }

  ~LogFaultTest() override {
    std::ranges::fill(sync_modes_, SyncMode::kNormal);
    cluster_.reset();
  }

  NodeId find_follower() {
    const LogStatus status = get_status();
    return status.members[status.members[0] == status.leader ? 1 : 0];
  }

  std::filesystem::path stop_node(NodeId node) {
    std::filesystem::path directory = cluster_->get_node(node).data_directory / "segments";
    cluster_->stop_node(node);
    return directory;
  }

  std::string get_problem(NodeId node) {
    return call_logs(node, [](LogService& logs) { return logs.get_log_statuses(); })[0].problem;
  }

  std::array<std::atomic<SyncMode>, 8> sync_modes_{};
  std::uint64_t quota_bytes_ = UINT64_MAX;
};

TEST_F(LogFaultTest, SuccessorHasEveryCommittedRecordAndRestoresThreeCopies) {
  start_cluster(5);
  append_until(50);
  const NodeId leader = cluster_->wait_for_leader(0);

  stop_node(leader);

  EXPECT_EQ(cluster_->wait_for_writer(0)->get_tail().sequence_end, pattern_.get_sequence(50));
  append_until(70);
  expect_records((leader + 1) % 5, 0, 70);
  EXPECT_TRUE(wait_until([&] { return !contains_node(get_status().storing_nodes, leader); }));
  EXPECT_TRUE(wait_until_repaired());

  cluster_->start_node(leader);
  EXPECT_TRUE(wait_until([&] { return !stores_all_records(leader, 1); }));
}

TEST_F(LogFaultTest, EachNodeInTurnRejoinsWithEmptyDisk) {
  start_cluster(3);
  std::uint64_t record_count = 0;
  for (NodeId node = 0; node < 3; ++node) {
    append_until(record_count += 20);
    ASSERT_TRUE(wait_until_repaired());
    std::filesystem::remove_all(stop_node(node));
    append_until(record_count += 20);
    EXPECT_TRUE(wait_until([&] { return get_status().critical_nodes.size() == 2; }));

    cluster_->start_node(node);
    ASSERT_TRUE(wait_until([&] { return stores_all_records(node, record_count); }));
  }
  expect_records(0, 0, record_count);
  EXPECT_TRUE(wait_until([&] { return get_status().critical_nodes.empty(); }));
}

TEST_F(LogFaultTest, NodeWithOldDiskCatchesUp) {
  start_cluster(3);
  append_until(20);
  ASSERT_TRUE(wait_until_repaired());
  const TemporaryDirectory backup;
  const std::filesystem::path directory = stop_node(1);
  std::filesystem::copy(directory, backup.get_path(), std::filesystem::copy_options::recursive);
  cluster_->start_node(1);
  append_until(60);
  ASSERT_TRUE(wait_until_repaired());

  std::filesystem::remove_all(stop_node(1));
  std::filesystem::copy(backup.get_path(), directory, std::filesystem::copy_options::recursive);
  cluster_->start_node(1);

  expect_records(1, 0, 60);
  EXPECT_TRUE(wait_until([&] { return stores_all_records(1, 60); }));
}

TEST_F(LogFaultTest, ScrubberRepairsCorruptClosedAndOpenSegments) {
  options_.log.scrub_interval = 100ms;
  start_cluster(3);
  append_until(42);
  ASSERT_TRUE(wait_until([&] { return stores_all_records(2, 42); }));

  corrupt_record(cluster_->get_node(2).data_directory, 3);
  corrupt_record(cluster_->get_node(2).data_directory, 41);

  EXPECT_TRUE(wait_until([&] { return stores_all_records(2, 42); }));
  expect_records(2, 0, 42);
}

TEST_F(LogFaultTest, ReadsCombineCopiesThatAreCorruptInDifferentRecords) {
  start_cluster(3);
  append_until(40);
  for (NodeId node = 0; node < 3; ++node) {
    ASSERT_TRUE(wait_until([&] { return stores_all_records(node, 40); }));
  }
  for (NodeId node = 0; node < 3; ++node) {
    corrupt_record(cluster_->get_node(node).data_directory, 1 + node);
  }

  expect_records(find_follower(), 0, 40);
  for (NodeId node = 0; node < 3; ++node) {
    EXPECT_TRUE(wait_until([&] { return stores_all_records(node, 40); }));
  }
}

TEST_F(LogFaultTest, FollowerWithBlockedDiskIsReplaced) {
  options_.log.segment_bytes = 1 << 30;
  start_cluster(4);
  append_until(5);
  ASSERT_TRUE(wait_until_repaired());
  const NodeId follower = find_follower();

  sync_modes_[follower] = SyncMode::kBlocked;
  append_until(20);

  EXPECT_TRUE(wait_until([&] { return !contains_node(get_status().members, follower); }));
  append_until(30);
  expect_records(follower, 0, 30);
}

TEST_F(LogFaultTest, TakeoverCopiesTheTailAroundAStalledMember) {
  options_.log.segment_bytes = 1 << 30;
  options_.log.slow_member_timeout = std::chrono::hours(1);
  start_cluster(5);
  append_until(1);
  ASSERT_TRUE(wait_until_repaired());
  const NodeId follower = find_follower();
  sync_modes_[follower] = SyncMode::kBlocked;
  append_until(10);

  stop_node(cluster_->wait_for_leader(0));

  EXPECT_EQ(cluster_->wait_for_writer(0)->get_tail().sequence_end, pattern_.get_sequence(10));
  sync_modes_[follower] = SyncMode::kNormal;
  expect_records(follower, 0, 10);
}

TEST_F(LogFaultTest, PendingRecordsMoveToNewGroupWhenBothFollowersFail) {
  start_cluster(5);
  append_until(5);
  ASSERT_TRUE(wait_until_repaired());
  const LogStatus before = get_status();
  std::vector<NodeId> followers = before.members;
  std::erase(followers, before.leader);

  for (const NodeId node : followers) {
    stop_node(node);
  }
  append_until(12);
  for (const NodeId node : followers) {
    cluster_->start_node(node);
  }

  for (NodeId node = 0; node < 5; ++node) {
    expect_records(node, 0, 12);
  }
  EXPECT_TRUE(wait_until_repaired());
}

TEST_F(LogFaultTest, GroupsFormWithoutNodeWhoseDiskIsFull) {
  start_cluster(3);
  append_until(5);
  stop_node(2);
  quota_bytes_ = 1;
  cluster_->start_node(2);
  cluster_->wait_until_converged();

  append_until(60);

  EXPECT_TRUE(wait_until([&] { return !contains_node(get_status().members, 2); }));
  EXPECT_GT(get_status().degraded_segment_count, 0u);
  expect_records(2, 0, 60);
}

TEST_F(LogFaultTest, TakeoverSucceedsWhenEveryDiskIsFull) {
  start_cluster(3);
  append_until(20);
  quota_bytes_ = 1;
  for (NodeId node = 0; node < 3; ++node) {
    stop_node(node);
    cluster_->start_node(node);
  }

  EXPECT_EQ(cluster_->wait_for_writer(0)->get_tail().sequence_end, pattern_.get_sequence(20));
  expect_records(0, 0, 20);
}

TEST_F(LogFaultTest, NothingCommitsWithoutQuorumAndWriterPushesBack) {
  options_.log.max_pending_bytes = 64 << 10;
  start_cluster(2);
  append_until(1);
  const NodeId follower = find_follower();
  const std::shared_ptr<LogWriter> writer = cluster_->wait_for_writer(0);

  sync_modes_[follower] = SyncMode::kBlocked;
  std::uint64_t index = 1;
  Result<Future<Status>> commit;
  while ((commit = writer->append(pattern_.make_record(index))).ok()) {
    ASSERT_LT(++index, 20u);
  }

  EXPECT_TRUE(is_retryable(commit.error().code));
  ASSERT_TRUE(wait_until([&] { return stores_all_records(1 - follower, index); }));
  EXPECT_EQ(writer->get_tail().sequence_end, pattern_.get_sequence(1));
  sync_modes_[follower] = SyncMode::kNormal;
  EXPECT_TRUE(
      wait_until([&] { return get_status().tail.valid_end == index * pattern_.valid_count; }));
}

TEST_F(LogFaultTest, FullDiskPushesBackAndClearsWithoutRestart) {
  constexpr SegmentId kBallast{.log = 99, .epoch = 1};
  quota_bytes_ = 24 << 20;
  pattern_.payload_bytes = 1 << 20;
  options_.log.segment_bytes = 4 << 20;
  start_cluster(1);
  SegmentStore& store = *cluster_->get_log_node(0).store;
  static_cast<void>(store.create_segment(kBallast, ""));
  store.append_records(kBallast, pattern_.make_records(0, 16), true, [](const Status&) {});
  ASSERT_OK(cluster_->get_node(0).run_blocking(store.close_segment(kBallast).wait()));
  const std::shared_ptr<LogWriter> writer = cluster_->wait_for_writer(0);

  std::uint64_t index = 0;
  Result<Future<Status>> commit;
  while ((commit = writer->append(pattern_.make_record(index))).ok()) {
    ASSERT_LT(++index, 30u);
    ASSERT_TRUE(wait_until([&] { return commit->is_ready() || !get_problem(0).empty(); }));
  }
  EXPECT_EQ(commit.error().code, ErrorCode::kDiskFull);
  EXPECT_OK(cluster_->get_node(0).run_blocking(
      cluster_->wait_for_writer(kPublisherLog)->append(pattern_.make_record(0))->wait()));

  static_cast<void>(store.remove_segment(kBallast));
  ASSERT_TRUE(wait_until([&] { return get_status().pending_bytes == 0; }));
  append_until(index + 2);
  expect_records(0, 0, index + 2);
}

TEST_F(LogFaultTest, SegmentGrowsWhileEtcdIsDown) {
  start_cluster(3);
  append_until(5);

  cluster_->stop_etcd();
  append_until(80);
  expect_records(find_follower(), 0, 80);
  const std::uint64_t segment_count = get_status().segment_count;

  cluster_->start_etcd();
  EXPECT_TRUE(wait_until([&] { return get_status().segment_count > segment_count; }));
  append_until(100);
  expect_records(0, 0, 100);
}

TEST_F(LogFaultTest, TakeoverAfterTwoLostDisksNeedsOperator) {
  start_cluster(3);
  append_until(10);
  ASSERT_TRUE(wait_until([&] { return stores_all_records(2, 10); }));
  ASSERT_TRUE(wait_until_repaired());
  cluster_->stop_etcd();  // No segment rolls between the two failures.
  std::filesystem::remove_all(stop_node(0));
  std::filesystem::remove_all(stop_node(1));
  cluster_->start_etcd();
  stop_node(2);
  for (NodeId node = 0; node < 3; ++node) {
    cluster_->start_node(node);
  }

  ASSERT_TRUE(
      wait_until([&] { return get_problem(0).find("lost its copy") != std::string::npos; }));

  TestNode& node = cluster_->get_node(0);
  EXPECT_TRUE(node.run_blocking(force_takeover(node.view.get_etcd(), 0, 60s)).value());
  EXPECT_EQ(cluster_->wait_for_writer(0)->get_tail().sequence_end, pattern_.get_sequence(10));
  expect_records(0, 0, 10);
}

TEST_F(LogFaultTest, CopyWithACorruptHeaderDoesNotProveTheEndOfItsSegment) {
  start_cluster(3);
  append_until(10);
  ASSERT_TRUE(wait_until([&] { return stores_all_records(1, 10); }));
  ASSERT_TRUE(wait_until_repaired());
  cluster_->stop_etcd();  // No segment rolls between the failures.
  std::filesystem::remove_all(stop_node(0));
  for (const auto& entry : std::filesystem::directory_iterator(stop_node(1))) {
    if (entry.path().filename().string().starts_with("0000-")) {
      std::fstream(entry.path(), std::ios::in | std::ios::out).seekp(40) << "corrupt";
    }
  }
  stop_node(2);
  cluster_->start_etcd();
  for (NodeId node = 0; node < 3; ++node) {
    cluster_->start_node(node);
  }

  EXPECT_TRUE(wait_until(
      [&] { return get_problem(0).find("node 1 has a corrupt copy") != std::string::npos; }));
}

TEST_F(LogFaultTest, RequestOfAnInterruptedCommandAcceptsNoLaterLoss) {
  start_cluster(1);
  append_until(10);
  Runtime runtime(1);
  EtcdClient etcd(runtime.get_next_executor(), {.endpoints = {cluster_->get_etcd_endpoint()}});
  const auto load_head = [&] { return runtime.run_blocking(load_log_head(etcd, 0)).value(); };
  stop_node(0);
  ASSERT_TRUE(wait_until([&] {
    VersionedHead current = load_head();
    current.head.acceptable_sequence_end = kAcceptanceRequest;
    return runtime.run_blocking(update_log_metadata(etcd, {0, current.revision, current.head}))
        .value()
        .has_value();
  }));

  cluster_->start_node(0);
  append_until(11);

  EXPECT_FALSE(load_head().head.has_acceptance_request());
  EXPECT_EQ(load_head().head.acceptance_epoch, 0u);
  runtime.stop();
}

TEST_F(LogFaultTest, ForcingAServingLogLeavesItsNextTakeoverUnforced) {
  start_cluster(3);
  append_until(10);
  ASSERT_TRUE(wait_until_repaired());
  TestNode& node = cluster_->get_node(0);

  EXPECT_FALSE(node.run_blocking(force_takeover(node.view.get_etcd(), 0, 0s)).value());

  cluster_->stop_etcd();  // No segment rolls between the failures.
  for (NodeId id = 0; id < 3; ++id) {
    stop_node(id);
  }
  cluster_->start_etcd();
  cluster_->start_node(0);
  cluster_->start_node(1);
  const auto has_resumed = [&] {
    return cluster_->get_log_node(0).logs->find_writer(0) ||
           cluster_->get_log_node(1).logs->find_writer(0);
  };
  ASSERT_TRUE(wait_until([&] {
    return has_resumed() || get_problem(0).find("node 2 is unreachable") != std::string::npos;
  }));
  EXPECT_FALSE(has_resumed());
}

TEST_F(LogFaultTest, DisksAheadOfEtcdRefuseToServeUntilRecovered) {
  start_cluster(3);
  append_until(50);
  Runtime runtime(1);
  EtcdClient etcd(runtime.get_next_executor(), {.endpoints = {cluster_->get_etcd_endpoint()}});
  const std::array directories = {stop_node(0), stop_node(1), stop_node(2)};
  const auto delete_keys = [&](const std::string& prefix) {
    EXPECT_OK(runtime.run_blocking(
        etcd.commit_transaction({.deletes = {EtcdKeyRange::from_prefix(prefix)}})));
  };

  delete_keys("/trafmat/logs/");
  for (NodeId node = 0; node < 3; ++node) {
    cluster_->start_node(node);
  }
  EXPECT_TRUE(
      wait_until([&] { return get_problem(0).find("ahead of etcd") != std::string::npos; }));

  std::vector<DiskInventory> inventories;
  for (NodeId node = 0; node < 3; ++node) {
    stop_node(node);
    inventories.push_back(scan_disk(node, directories[node], {}, 1).value());
  }
  const RecoveryPlan plan = plan_recovery(inventories, {.node_count = 3, .feed_count = 1}).value();
  EXPECT_THAT(plan.risks, testing::IsEmpty());
  EXPECT_EQ(runtime.run_blocking(apply_recovery(etcd, plan)).error().code, ErrorCode::kConflict);
  delete_keys("/trafmat/");
  EXPECT_OK(runtime.run_blocking(apply_recovery(etcd, plan)));
  runtime.stop();
  for (NodeId node = 0; node < 3; ++node) {
    cluster_->start_node(node);
  }

  EXPECT_EQ(cluster_->wait_for_writer(0)->get_tail().checkpoint, "after 49");
  append_until(60);
  expect_records(1, 0, 60);
  EXPECT_TRUE(wait_until_repaired());
}

TEST_F(LogFaultTest, DrainingNodeEndsWithoutCopies) {
  start_cluster(4);
  append_until(60);
  const NodeId node = cluster_->wait_for_leader(0);

  TestNode& admin = cluster_->get_node(0);
  ASSERT_OK(admin.run_blocking(admin.view.set_node_draining(node, true)));
  append_until(80);

  EXPECT_TRUE(
      wait_until([&] { return cluster_->get_log_node(node).store->list_segments().empty(); }));
  EXPECT_FALSE(contains_node(get_status().storing_nodes, node));
  EXPECT_TRUE(wait_until_repaired());
  expect_records(node, 0, 80);
}

TEST_F(LogFaultTest, AddedNodesRaiseTheCopyCount) {
  start_cluster(1);
  append_until(30);

  cluster_->start_node(1);
  cluster_->start_node(2);

  EXPECT_TRUE(wait_until([&] { return stores_all_records(1, 30) && stores_all_records(2, 30); }));
}

}  // namespace
}  // namespace trafmat
