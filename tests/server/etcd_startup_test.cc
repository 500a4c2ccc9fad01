#include "server/deployment/etcd_startup.h"

#include <gmock/gmock.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/write.hpp>
#include <future>

#include "support/blocked_lookup.h"
#include "support/test_utilities.h"

namespace trafmat {
namespace {

using namespace std::chrono_literals;
using boost::asio::ip::tcp;

// The peer port of a member that waits before it starts etcd.
class WaitingMember {
 public:
  [[nodiscard]] std::string get_url() const {
    return fmt::format("http://127.0.0.1:{}", acceptor_.local_endpoint().port());
  }

  // A starting member opens one connection on which it only reads, which gets `message`, and one
  // for an HTTP request, which stays unanswered.
  void answer_connections(std::string_view message) {
    acceptor_.non_blocking(true);
    boost::system::error_code error;
    tcp::socket socket = acceptor_.accept(error);
    for (; socket.is_open(); socket = acceptor_.accept(error)) {
      if (socket.available(error) == 0) {
        boost::asio::write(socket, boost::asio::buffer(message), error);
      } else {
        sockets_.push_back(std::move(socket));
      }
    }
  }

 private:
  boost::asio::io_context context_;
  tcp::acceptor acceptor_{context_, {boost::asio::ip::address_v4::loopback(), 0}};
  std::vector<tcp::socket> sockets_;
};

TEST(EtcdStartupTest, LateAnswerOfAWaitingMemberWithDataPreventsASecondCluster) {
  const TemporaryDirectory directory;
  WaitingMember empty_member;
  WaitingMember member_with_data;
  const EtcdStartup startup{
      .data_directory = directory.get_path() / "data",
      .state_file = directory.get_path() / "etcd.env.state",
      .cluster_token = kDefaultEtcdClusterToken,
      .listen_peer_url = "http://127.0.0.1:0",
      .peer_url = "http://127.0.0.1:0",
      .other_peer_urls = {empty_member.get_url(), member_with_data.get_url()}};
  const TimePoint start_time = Clock::now();
  auto preparation = std::async(std::launch::async, [&] { return prepare_etcd_start(startup); });

  TimePoint answer_time = TimePoint::min();
  while (preparation.wait_for(10ms) != std::future_status::ready) {
    empty_member.answer_connections("trafmat etcd is waiting\n");
    if (Clock::now() > start_time + 1s) {  // Exceeds kProbeInterval.
      member_with_data.answer_connections("trafmat etcd has the members\n1\n2\n3\n");
      answer_time = answer_time == TimePoint::min() ? Clock::now() : answer_time;
    }
  }
  if (answer_time > start_time + 2s) {
    GTEST_SKIP() << "this process was delayed, so the message may have missed kPeerTimeout";
  }

  const Result<std::string> result = preparation.get();
  ASSERT_FALSE(result.ok());
  EXPECT_THAT(result.error().message, testing::HasSubstr(member_with_data.get_url() + " has data"));
}

TEST(EtcdStartupTest, BlockedLookupOfOnePeerDoesNotPreventAMajority) {
  const TemporaryDirectory directory;
  const BlockedLookup lookup;
  WaitingMember empty_member;
  const EtcdStartup startup{
      .data_directory = directory.get_path() / "data",
      .state_file = directory.get_path() / "etcd.env.state",
      .cluster_token = kDefaultEtcdClusterToken,
      .listen_peer_url = "http://127.0.0.1:0",
      .peer_url = "http://127.0.0.1:0",
      .other_peer_urls = {"http://" + lookup.get_host() + ":1", empty_member.get_url()}};
  auto preparation = std::async(std::launch::async, [&] { return prepare_etcd_start(startup); });

  while (preparation.wait_for(10ms) != std::future_status::ready) {
    empty_member.answer_connections("trafmat etcd is waiting\n");
  }

  EXPECT_TRUE(preparation.get().ok());
  EXPECT_EQ(BlockedLookup::get_finished_count(), 0);
}

TEST(EtcdStartupTest, FailedJoinReportsTheLookupTimeout) {
  const TemporaryDirectory directory;
  const BlockedLookup lookup;
  EtcdStartup startup{.data_directory = directory.get_path() / "data",
                      .state_file = directory.get_path() / "etcd.env.state",
                      .peer_url = "http://127.0.0.1:0",
                      .other_peer_urls = {"http://" + lookup.get_host() + ":1"}};
  startup.joins_existing_cluster = true;

  const Result<std::string> result = prepare_etcd_start(startup);

  ASSERT_FALSE(result.ok());
  EXPECT_THAT(result.error().message,
              testing::HasSubstr("resolve " + lookup.get_host() + ": timed out"));
}

}  // namespace
}  // namespace trafmat
