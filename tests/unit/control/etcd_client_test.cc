#include "control/metadata/etcd_client.h"

#include <gmock/gmock.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <csignal>

#include "common/future.h"
#include "common/runtime.h"
#include "control/metadata/etcd_gateway.h"
#include "rpc/listener.h"
#include "server/deployment/certificate_authority.h"
#include "support/test_etcd.h"

namespace trafmat {
namespace {

using namespace std::string_literals;

class EtcdClientTest : public testing::Test {
 protected:
  ~EtcdClientTest() override { runtime_.stop(); }

  void start_etcd(std::size_t member_count, const TlsFiles& tls = {}) {
    etcd_.emplace(member_count, tls);
    client_.emplace(runtime_.get_next_executor(),
                    EtcdConfig{etcd_->get_endpoints(), create_tls_context(tls).value(),
                               std::chrono::seconds(30)});
  }

  Result<EtcdTransactionResult> commit_transaction(EtcdTransaction transaction) {
    return runtime_.run_blocking(client_->commit_transaction(std::move(transaction)));
  }

  Result<std::optional<EtcdEntry>> get_entry(std::string key) {
    return runtime_.run_blocking(client_->get_entry(std::move(key)));
  }

  std::vector<EtcdEntry> get_prefix(const std::string& prefix, std::size_t limit = 0) {
    return runtime_.run_blocking(client_->get_range(EtcdKeyRange::from_prefix(prefix), limit))
        ->entries;
  }

  Runtime runtime_{1};
  std::optional<TestEtcd> etcd_;
  std::optional<EtcdClient> client_;
};

TEST_F(EtcdClientTest, TransactionAppliesOnlyAtTheExpectedRevision) {
  start_etcd(1);
  const std::string key = "binary\0\xFF key"s;
  const std::string value = "\0\x80\xFE"s;
  EXPECT_EQ(*get_entry(key), std::nullopt);

  const auto created = *commit_transaction({.conditions = {{key, 0}}, .puts = {{key, value}}});
  EXPECT_TRUE(created.succeeded);
  EXPECT_FALSE(commit_transaction({.conditions = {{key, 0}}, .puts = {{key, "other"}}})->succeeded);
  const EtcdEntry entry = get_entry(key)->value();
  EXPECT_EQ(entry.value, value);
  EXPECT_EQ(entry.mod_revision, created.revision);

  EXPECT_TRUE(commit_transaction({.conditions = {{key, created.revision}}, .puts = {{key, ""}}})
                  ->succeeded);
  EXPECT_EQ(get_entry(key)->value().value, "");
}

TEST_F(EtcdClientTest, RangeSpansPagesOfMoreThanFourMebibytes) {
  start_etcd(1);
  for (int batch = 0; batch < 11; ++batch) {
    EtcdTransaction transaction{.puts = {{"/b", "outside the prefix"}}};
    for (int index = 0; index < 100; ++index) {
      transaction.puts.push_back(
          {fmt::format("/a/{:04}", (100 * batch) + index), std::string(9000, 'v')});
    }
    ASSERT_OK(commit_transaction(transaction));
  }

  const std::vector<EtcdEntry> entries = get_prefix("/a/");
  ASSERT_EQ(entries.size(), 1100U);
  EXPECT_EQ(entries[700].key, "/a/0700");
  EXPECT_EQ(get_prefix("/a/", 513).back().key, "/a/0512");
  ASSERT_OK(commit_transaction({.deletes = {{"/a/0000", "/a/1090"}, {"/a/1095", ""}}}));
  EXPECT_EQ(get_prefix("/a/").size(), 9U);
}

TEST_F(EtcdClientTest, TransactionPastEtcdLimitsIsAnInvalidArgument) {
  start_etcd(1);
  EtcdTransaction transaction;
  for (int index = 0; index < 129; ++index) {
    transaction.puts.push_back({std::to_string(index), "value"});
  }
  const Error error = commit_transaction(transaction).error();
  EXPECT_EQ(error.code, ErrorCode::kInvalidArgument);
  EXPECT_THAT(error.message, testing::HasSubstr("too many operations"));
  EXPECT_EQ(commit_transaction({.puts = {{"key", std::string(1700000, 'v')}}}).error().code,
            ErrorCode::kInvalidArgument);
}

TEST_F(EtcdClientTest, ReadBypassesASilentEndpointAndWritesFollow) {
  const TestEtcd etcd;
  Listener silent(runtime_);
  ASSERT_OK(silent.listen("127.0.0.1:0", /*has_tls=*/false));
  client_.emplace(runtime_.get_next_executor(),
                  EtcdConfig{.endpoints = {silent.get_address(), etcd.get_endpoints().front()},
                             .request_timeout = std::chrono::hours(1)});

  EXPECT_OK(get_entry("key"));
  EXPECT_OK(commit_transaction({.puts = {{"key", "value"}}}));
}

TEST_F(EtcdClientTest, ToleratesAPausedMember) {
  start_etcd(3);
  ASSERT_TRUE(wait_until([&] { return commit_transaction({.puts = {{"key", "old"}}}).ok(); }));
  etcd_->signal_member(0, SIGSTOP);

  ASSERT_TRUE(wait_until([&] {
    return get_entry("key").ok() && commit_transaction({.puts = {{"key", "new"}}}).ok();
  }));
}

TEST_F(EtcdClientTest, OneOfManyClientsWaitsLongerForASlowMember) {
  etcd_.emplace(1, TlsFiles());
  etcd_->wait_until_readable();
  client_.emplace(runtime_.get_next_executor(),
                  EtcdConfig{etcd_->get_endpoints(), nullptr, std::chrono::seconds(1)});
  client_->get_gateway().set_has_many_clients(true);
  ASSERT_OK(get_entry("key"));

  etcd_->signal_member(0, SIGSTOP);
  const auto read = start_task(runtime_.get_next_executor(), client_->get_entry("key"));
  EXPECT_FALSE(runtime_.run_blocking(read.wait_for(std::chrono::milliseconds(1200))));
  etcd_->signal_member(0, SIGCONT);

  ASSERT_OK(runtime_.run_blocking(read.wait()));
}

TEST_F(EtcdClientTest, WriteToASilentMemberEndsOnceAnotherHasServedARead) {
  asio::io_context silent_context;
  const asio::ip::tcp::acceptor silent_member(silent_context,
                                              {asio::ip::address_v4::loopback(), 0});
  etcd_.emplace(1, TlsFiles());
  etcd_->wait_until_readable();
  client_.emplace(runtime_.get_next_executor(),
                  EtcdConfig{{fmt::format("127.0.0.1:{}", silent_member.local_endpoint().port()),
                              etcd_->get_endpoints().front()},
                             nullptr,
                             std::chrono::seconds(30)});
  const auto write = start_task(runtime_.get_next_executor(),
                                client_->commit_transaction({.puts = {{"key", "lost"}}}));

  ASSERT_OK(get_entry("key"));

  EXPECT_THAT(runtime_.run_blocking(write.wait()).error().message,
              testing::HasSubstr("has failed over since"));
}

TEST_F(EtcdClientTest, MemberWithoutQuorumConfirmsNoCondition) {
  start_etcd(3);
  const EtcdTransaction comparison{.conditions = {{"key", 0}}};
  ASSERT_TRUE(wait_until([&] { return commit_transaction(comparison).ok(); }));
  etcd_->kill_member(1);
  etcd_->kill_member(2);

  EXPECT_FALSE(commit_transaction(comparison).ok());
}

TEST_F(EtcdClientTest, RecoversAfterEtcdRestarts) {
  start_etcd(1);
  ASSERT_OK(commit_transaction({.puts = {{"key", "value"}}}));
  etcd_->kill_member(0);
  EXPECT_EQ(get_entry("key").error().code, ErrorCode::kUnavailable);
  EXPECT_EQ(commit_transaction({.puts = {{"key", "lost"}}}).error().code, ErrorCode::kUnavailable);

  etcd_->start_member(0);
  etcd_->wait_until_readable();
  EXPECT_EQ(get_entry("key")->value().value, "value");
}

TEST_F(EtcdClientTest, WorksOverMutualTls) {
  const TemporaryDirectory directory;
  const std::filesystem::path& path = directory.get_path();
  ASSERT_OK(issue_certificate(path / "authority", {"127.0.0.1"}, path / "node"));
  start_etcd(1, get_tls_files(path / "node"));

  ASSERT_OK(commit_transaction({.puts = {{"key", std::string(500000, 'v')}}}));
  EXPECT_EQ(get_entry("key")->value().value, std::string(500000, 'v'));
}

}  // namespace
}  // namespace trafmat
