// A forced takeover fences no member, so only etcd shows a leader that it was replaced.
#include "common/rollback_count.h"
#include "storage/log/metadata/metadata_store.h"
#include "unit/storage/log/log_fixture.h"

namespace trafmat {
namespace {

using namespace std::chrono_literals;

class ReplacedLeaderTest : public LogFixture {
 protected:
  ReplacedLeaderTest() {
    start_cluster(3);
    append_until(10);
    EXPECT_TRUE(wait_until_repaired());
    writer_ = cluster_->wait_for_writer(0);
  }

  // Changes etcd and the rollback count as a forced takeover by another node does.
  void replace_leader() {
    TestNode& node = cluster_->get_node(0);
    EtcdClient& etcd = node.view.get_etcd();
    ASSERT_TRUE(wait_until([&] {
      VersionedHead current = node.run_blocking(load_log_head(etcd, 0)).value();
      ++current.head.epoch;
      // The leader then has no reason to write to etcd.
      return current.head.commit_end == pattern_.get_sequence(10) &&
             node.run_blocking(update_log_metadata(etcd, {0, current.revision, current.head}))
                 .value();
    }));
    record_rollback();
  }

  std::shared_ptr<LogWriter> writer_;
};

TEST_F(ReplacedLeaderTest, AcknowledgesNoRecord) {
  replace_leader();
  const Result<Future<Status>> commit = writer_->append(pattern_.make_record(10));
  EXPECT_FALSE(commit.ok() && cluster_->get_node(0).run_blocking(commit->wait()).ok());
  append_until(12);
  expect_records(1, 0, 12);
}

TEST_F(ReplacedLeaderTest, ConfirmsNoLeadership) {
  replace_leader();
  EXPECT_FALSE(cluster_->get_node(0).run_blocking(writer_->confirm_leadership()).ok());
}

TEST_F(ReplacedLeaderTest, AnswersNoQuery) {
  replace_leader();
  const Result<LogTail> tail = call_until_available([&] {
    return call_logs(
        1, [](LogService& logs) { return logs.get_tails({0}, Consistency::kCommitted); })[0];
  });
  EXPECT_GT(tail->epoch, writer_->get_epoch() + 1);
}

TEST_F(ReplacedLeaderTest, OtherLeadersContinueOnceEtcdHasAnswered) {
  cluster_->stop_etcd();
  record_rollback();
  const Future<Status> commit = writer_->append(pattern_.make_record(10)).value();
  EXPECT_FALSE(cluster_->get_node(0).run_blocking(commit.wait_for(300ms)));
  EXPECT_EQ(writer_->get_tail().sequence_end, pattern_.get_sequence(10));

  cluster_->start_etcd();
  EXPECT_TRUE(cluster_->get_node(0).run_blocking(commit.wait_for(120s)));
  append_until(12);
  expect_records(1, 0, 12);
}

}  // namespace
}  // namespace trafmat
