#include "control/metadata/etcd_history.h"

#include <gmock/gmock.h>

#include <atomic>
#include <list>

#include "common/runtime.h"
#include "control/metadata/history_guard.h"
#include "support/test_etcd.h"

namespace trafmat {
namespace {

using testing::HasSubstr;

class EtcdHistoryTest : public testing::Test {
 protected:
  // A process that has started on the current etcd.
  struct Process {
    explicit Process(EtcdHistoryTest& test)
        : guard(test.runtime_.run_blocking(begin_branch(test.client_)).value(),
                {.on_empty = [this] { ++empty_count; },
                 .on_diverged = [this] { ++divergence_count; }}),
          client(test.runtime_.get_next_executor(), test.config_, &guard) {}

    std::atomic<int> empty_count = 0;
    std::atomic<int> divergence_count = 0;
    HistoryGuard guard;
    EtcdClient client;
  };

  ~EtcdHistoryTest() override { runtime_.stop(); }

  Process& start_process() { return processes_.emplace_back(*this); }

  Result<EtcdTransactionResult> write_key(EtcdClient& client, const std::string& key) {
    return runtime_.run_blocking(client.commit_transaction({.puts = {{key, "value"}}}));
  }

  Result<std::optional<EtcdEntry>> read_key(EtcdClient& client, const std::string& key) {
    return runtime_.run_blocking(client.get_entry(key));
  }

  Status verify_disk(const EtcdHistory& known, NodeId node = 0) {
    return runtime_.run_blocking(verify_history(client_, node, known));
  }

  void restart_etcd(const std::function<void(const std::filesystem::path&)>& change_data) {
    etcd_.kill_member(0);
    change_data(etcd_.get_data_directory(0));
    etcd_.start_member(0);
    etcd_.wait_until_readable();
    ASSERT_TRUE(wait_until([&] { return read_key(client_, "probe").ok(); }));
  }

  void save_backup() {
    restart_etcd([&](const auto& data) {
      std::filesystem::copy(data, backup_.get_path(), std::filesystem::copy_options::recursive);
    });
  }

  void restore_backup() {
    restart_etcd([&](const auto& data) {
      std::filesystem::remove_all(data);
      std::filesystem::copy(backup_.get_path(), data, std::filesystem::copy_options::recursive);
      std::filesystem::permissions(data, std::filesystem::perms::owner_all);
    });
  }

  void erase_etcd() {
    restart_etcd([](const auto& data) { std::filesystem::remove_all(data); });
  }

  Runtime runtime_{1};
  TestEtcd etcd_;
  TemporaryDirectory backup_;
  EtcdConfig config_{.endpoints = etcd_.get_endpoints(),
                     .request_timeout = std::chrono::seconds(30)};
  EtcdClient client_{runtime_.get_next_executor(), config_};
  std::list<Process> processes_;
};

TEST_F(EtcdHistoryTest, GuardFollowsTheWritesAndStartsOfOtherProcesses) {
  Process& first = start_process();
  Process& second = start_process();
  const EtcdRevision revision = write_key(second.client, "key").value().revision;

  EXPECT_EQ(read_key(first.client, "key").value()->mod_revision, revision);
  EXPECT_EQ(first.guard.get_history(), second.guard.get_history());
  EXPECT_EQ(first.guard.get_history().revision, revision);
  EXPECT_FALSE(runtime_.run_blocking(first.client.commit_transaction({.conditions = {{"key", 0}}}))
                   .value()
                   .succeeded);
  EXPECT_EQ(first.divergence_count, 0);
}

TEST_F(EtcdHistoryTest, EmptyEtcdIsNeitherReadNorWrittenUntilItsDataReturns) {
  Process& process = start_process();
  save_backup();
  erase_etcd();

  ASSERT_TRUE(wait_until([&] {
    EXPECT_FALSE(write_key(process.client, "key").ok());
    return process.empty_count > 0;
  }));
  EXPECT_THAT(read_key(process.client, "key").error().message, HasSubstr("trafmat recover"));
  EXPECT_EQ(read_key(client_, "key").value(), std::nullopt);

  restore_backup();
  EXPECT_TRUE(wait_until([&] { return write_key(process.client, "key").ok(); }));
  EXPECT_FALSE(process.guard.is_etcd_empty());
}

TEST_F(EtcdHistoryTest, LostWriteIsDetectedEvenAfterLaterWritesPassItsRevision) {
  Process& informed = start_process();
  Process& lagging = start_process();
  save_backup();
  ASSERT_TRUE(wait_until([&] { return write_key(informed.client, "lost").ok(); }));
  restore_backup();

  ASSERT_TRUE(wait_until([&] {
    EXPECT_FALSE(write_key(informed.client, "key").ok());
    return informed.divergence_count == 1;
  }));
  EXPECT_THAT(verify_disk(informed.guard.get_history()).error().message,
              HasSubstr("ahead of etcd"));
  const EtcdHistory old_disk = lagging.guard.get_history();
  for (int count = 0; count < 10; ++count) {
    ASSERT_TRUE(wait_until([&] { return write_key(lagging.client, "other").ok(); }));
  }

  EXPECT_FALSE(verify_disk(informed.guard.get_history()).ok());
  EXPECT_FALSE(read_key(informed.client, "key").ok());
  EXPECT_OK(verify_disk(old_disk));
  EXPECT_FALSE(
      are_histories_conflicting(informed.guard.get_history(), lagging.guard.get_history()));
}

TEST_F(EtcdHistoryTest, DiskOfAnAbandonedHistoryIsRefusedAfterARestore) {
  const EtcdHistory backed_up = start_process().guard.get_history();
  save_backup();
  const EtcdHistory abandoned = start_process().guard.get_history();
  restore_backup();
  start_process();
  const EtcdHistory restored = start_process().guard.get_history();

  EXPECT_OK(verify_disk(backed_up));
  EXPECT_EQ(verify_disk(abandoned).error().code, ErrorCode::kConflict);
  EXPECT_TRUE(are_histories_conflicting(abandoned, restored));
  EXPECT_FALSE(are_histories_conflicting(backed_up, restored));
}

TEST_F(EtcdHistoryTest, RecoveryAdmitsOnlyTheDisksThatItSawOrMissed) {
  const EtcdHistory older = start_process().guard.get_history();
  const EtcdHistory inventoried = start_process().guard.get_history();
  Process& survivor = start_process();
  erase_etcd();
  EtcdHistory recovered = create_recovered_history({inventoried});
  recovered.missing_nodes = {7};
  ASSERT_OK(runtime_.run_blocking(store_recovered_history(client_, recovered)));

  EXPECT_OK(verify_disk(older));
  EXPECT_OK(verify_disk(inventoried));
  EXPECT_FALSE(verify_disk(survivor.guard.get_history()).ok());
  EXPECT_OK(verify_disk(survivor.guard.get_history(), 7));
  EXPECT_TRUE(wait_until([&] {
    EXPECT_FALSE(write_key(survivor.client, "key").ok());
    return survivor.divergence_count == 1;
  }));
}

TEST_F(EtcdHistoryTest, OldDiskIsAdmittedAfterItsBranchHasLeftTheList) {
  const EtcdHistory old_disk = start_process().guard.get_history();
  EtcdHistory newest;
  for (int count = 0; count < 300; ++count) {
    newest = runtime_.run_blocking(begin_branch(client_)).value();
  }
  ASSERT_EQ(newest.find_branch(old_disk.branches.back().id), nullptr);
  EXPECT_OK(verify_disk(old_disk));

  erase_etcd();
  ASSERT_OK(
      runtime_.run_blocking(store_recovered_history(client_, create_recovered_history({newest}))));
  EXPECT_OK(verify_disk(old_disk));
}

}  // namespace
}  // namespace trafmat
