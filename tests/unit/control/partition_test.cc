#include <gmock/gmock.h>
#include <google/protobuf/empty.pb.h>

#include <boost/asio/post.hpp>
#include <future>
#include <set>

#include "common/port_range.h"
#include "support/log_cluster.h"
#include "support/test_cluster.h"
#include "support/test_utilities.h"
#include "unit/control/tcp_proxy.h"
#include "unit/storage/log/test_records.h"

namespace trafmat {
namespace {

using namespace std::chrono_literals;
using NodeList = std::vector<NodeId>;

// A cluster in which each node reaches each peer, and etcd, through its own proxy.
class PartitionTest : public testing::Test {
 protected:
  static constexpr NodeId kNodeCount = 5;
  static constexpr NodeId kEtcd = kNoNode;

  explicit PartitionTest(Duration balance_interval = {}, TestClusterOptions options = {})
      : balance_interval_(balance_interval), cluster_(complete_options(std::move(options))) {}

  ~PartitionTest() override { proxy_runtime_.stop(); }

  void block_connections(const NodeList& sources, const NodeList& targets, bool is_blocked = true) {
    for (const NodeId source : sources) {
      for (const NodeId target : targets) {
        proxies_.at({source, target}).set_blocked(is_blocked);
      }
    }
  }

  void partition_nodes(const NodeList& left, const NodeList& right) {
    block_connections(left, right);
    block_connections(right, left);
  }

  void delay_link(NodeId node, Duration max_delay) {
    for (auto& [endpoints, proxy] : proxies_) {
      if ((endpoints.first == node) != (endpoints.second == node)) {
        proxy.set_max_delay(max_delay);
      }
    }
  }

  void heal_network() {
    for (auto& [endpoints, proxy] : proxies_) {
      proxy.set_blocked(false);
    }
  }

  PlacementPtr get_placement(NodeId id) { return cluster_.get_node(id).view.get_placement(); }

  // Waits until `condition` holds for a placement that then stays unchanged for three seconds.
  bool wait_until_stable(NodeId observer, const std::function<bool(const Placement&)>& condition) {
    TestNode& node = cluster_.get_node(observer);
    return wait_until([&] {
      const PlacementPtr placement = node.view.get_placement();
      return condition(*placement) && placement == node.run_blocking(node.view.wait_for_placement(
                                                       placement->version, Clock::now() + 3s));
    });
  }

  void expect_up_nodes_until_healed(const NodeList& expected) {
    expect_up_nodes_until_healed(expected.front(), expected);
  }

  void expect_up_nodes_until_healed(NodeId observer, const testing::Matcher<NodeList>& expected) {
    EXPECT_TRUE(wait_until_stable(observer, [&](const Placement& placement) {
      return expected.Matches(placement.get_up_nodes());
    }));
    heal_network();
    EXPECT_EQ(cluster_.wait_until_converged()->get_tiles_by_owner().size(), kNodeCount);
  }

 private:
  TestClusterOptions complete_options(TestClusterOptions options) {
    options.node_count = options.feed_count = kNodeCount;
    options.adjust_config = std::bind_front(&PartitionTest::route_through_proxies, this);
    return options;
  }

  void route_through_proxies(RpcServerConfig& server, ClusterConfig& config) {
    const auto get_node_address = [&](NodeId id) {
      return fmt::format("127.0.0.1:{}", ports_.first_port + id);
    };
    const auto get_proxy_address = [&](NodeId target, const std::string& address) {
      return proxies_.try_emplace({config.node_id, target}, proxy_runtime_, address)
          .first->second.get_address();
    };
    config.balance_interval = balance_interval_;
    server.listen_address = get_node_address(config.node_id);
    config.etcd_endpoints = {get_proxy_address(kEtcd, config.etcd_endpoints.front())};
    for (NodeId peer = 0; peer < kNodeCount; ++peer) {
      const std::string address = get_node_address(peer);
      config.address_overrides[address] = get_proxy_address(peer, address);
    }
  }

  const Duration balance_interval_;
  const PortRange ports_ = reserve_port_range(kNodeCount).value();
  Runtime proxy_runtime_{1};
  std::map<std::pair<NodeId, NodeId>, TcpProxy> proxies_;

 protected:
  TestCluster cluster_;
};

TEST_F(PartitionTest, NodeThatReachesOnlyEtcdStaysDown) {
  partition_nodes({2}, {0, 1, 3, 4});
  expect_up_nodes_until_healed({0, 1, 3, 4});
}

TEST_F(PartitionTest, FullyIsolatedNodeStaysDown) {
  partition_nodes({0}, {1, 2, 3, 4});
  block_connections({0}, {kEtcd});
  expect_up_nodes_until_healed({1, 2, 3, 4});
}

TEST_F(PartitionTest, MajoritySideStaysUp) {
  partition_nodes({0, 1}, {2, 3, 4});
  expect_up_nodes_until_healed({2, 3, 4});
}

TEST_F(PartitionTest, NodeThatAcceptsNoConnectionsStaysDown) {
  block_connections({0, 1, 3, 4}, {2});
  expect_up_nodes_until_healed({0, 1, 3, 4});
}

TEST_F(PartitionTest, NodeThatCannotConnectMarksItselfDown) {
  block_connections({2}, {0, 1, 3, 4});
  expect_up_nodes_until_healed({0, 1, 3, 4});
}

TEST_F(PartitionTest, BrokenLinkMarksOneOfItsEndsDown) {
  partition_nodes({1}, {2});
  // Node 1 always monitors node 2. Node 2 monitors node 1 after any failed call to it.
  expect_up_nodes_until_healed(0, testing::AnyOf(NodeList{0, 2, 3, 4}, NodeList{0, 1, 3, 4}));
}

TEST_F(PartitionTest, NodeThatLosesEtcdAndTwoPeersIsTheOneMarkedDown) {
  block_connections({2}, {kEtcd});
  partition_nodes({2}, {0, 1});
  expect_up_nodes_until_healed({0, 1, 3, 4});
}

TEST_F(PartitionTest, NodeThatLosesTwoPeersWithoutEtcdDoesNotRejoin) {
  block_connections({3, 4}, {kEtcd});
  ASSERT_TRUE(wait_until([&] {
    const PlacementPtr placement = get_placement(2);
    return !placement->find_node(3)->reaches_etcd && !placement->find_node(4)->reaches_etcd;
  }));
  // Node 2 monitors both, so one verdict names both.
  partition_nodes({2}, {3, 4});
  ASSERT_TRUE(wait_until([&] { return get_placement(0)->get_up_nodes().size() < kNodeCount; }));

  TestNode& node = cluster_.get_node(0);
  const TimePoint deadline = Clock::now() + 4s;
  for (PlacementPtr placement = get_placement(0); Clock::now() < deadline;
       placement = node.run_blocking(node.view.wait_for_placement(placement->version, deadline))) {
    ASSERT_LT(placement->get_up_nodes().size(), kNodeCount);
  }
}

TEST_F(PartitionTest, PendingCallFailsWhenItsNodeIsMarkedDown) {
  constexpr RpcMethod<google::protobuf::Empty, google::protobuf::Empty> kMethod{"test.unanswered"};
  partition_nodes({2}, {0, 1, 3, 4});
  TestNode& node = cluster_.get_node(0);

  const auto response = node.run_blocking(node.view.call(2, kMethod, {}, {.timeout = 1h}));
  EXPECT_TRUE(is_retryable(response.error().code));
}

TEST_F(PartitionTest, PausedNodeRejoinsWithItsTiles) {
  const PlacementPtr initial = get_placement(0);
  std::promise<void> resume;
  asio::post(cluster_.get_node(3).context.runtime.get_control_executor(),
             [resumed = resume.get_future()] { resumed.wait(); });
  EXPECT_TRUE(wait_until([&] { return !get_placement(0)->is_node_up(3); }));
  resume.set_value();

  const PlacementPtr restored = cluster_.wait_until_converged();
  EXPECT_EQ(restored->nodes, initial->nodes);
  EXPECT_EQ(restored->tile_owners, initial->tile_owners);
}

TEST_F(PartitionTest, NodeWithoutEtcdKeepsTilesButLeadsNoLog) {
  const auto count_feeds = [](const Placement& placement) {
    return std::ranges::count(placement.feeds, 4, &FeedInfo::leader);
  };
  block_connections({4}, {kEtcd});
  EXPECT_TRUE(wait_until_stable(4, [&](const Placement& placement) {
    return count_feeds(placement) == 0 && placement.publisher != 4 &&
           placement.get_owned_tiles(4).any();
  }));

  heal_network();
  EXPECT_TRUE(wait_until([&] { return count_feeds(*get_placement(0)) == 1; }));
}

TEST_F(PartitionTest, FailureDuringEtcdOutageIsCommittedAfterIt) {
  cluster_.stop_etcd();
  partition_nodes({2}, {0, 1, 3, 4});
  TestNode& node = cluster_.get_node(0);
  EXPECT_TRUE(wait_until([&] { return !node.view.get_status().is_etcd_reachable; }));
  EXPECT_FALSE(node.run_blocking(node.view.add_feed(9)).ok());
  // Node 2 gathers enough evidence to mark its peers down, and races with them to commit it.
  node.run_blocking(sleep_for(6s));

  cluster_.start_etcd();
  expect_up_nodes_until_healed({0, 1, 3, 4});
}

TEST_F(PartitionTest, ConnectedMajorityReplacesAnIsolatedNodeThatMarkedItDown) {
  block_connections({0, 1, 3, 4}, {kEtcd});
  partition_nodes({2}, {0, 1, 3, 4});
  ASSERT_TRUE(wait_until([&] { return get_placement(2)->get_up_nodes() == NodeList{2}; }));

  heal_network();
  partition_nodes({2}, {0, 1, 3, 4});
  expect_up_nodes_until_healed({0, 1, 3, 4});
}

class LogHandoverTest : public PartitionTest, public testing::WithParamInterface<LogId> {
 protected:
  LogHandoverTest()
      : PartitionTest(
            {}, {.create_services =
                     [](TestNode& node) {
                       return std::make_shared<LogNode>(node, LogConfig{},
                                                        SegmentStoreConfig{.reserve_bytes = 0});
                     },
                 .start_services = [](TestNode& node) { node.get_services<LogNode>().start(); }}) {}

  LogService& get_logs(NodeId node) {
    return *cluster_.get_node(node).get_services<LogNode>().logs;
  }

  LogStatus get_log_status(NodeId node) {
    const auto statuses = cluster_.get_node(node).run_blocking(get_logs(node).get_log_statuses());
    return *std::ranges::find(statuses, GetParam(), &LogStatus::log);
  }
};

INSTANTIATE_TEST_SUITE_P(Logs, LogHandoverTest, testing::Values(LogId{0}, kPublisherLog));

TEST_P(LogHandoverTest, LogMovesOnlyToANodeThatReachesTheMembersOfItsOpenSegment) {
  const LogId log = GetParam();
  const NodeId first_leader = get_placement(0)->get_log_leader(log);
  std::shared_ptr<LogWriter> writer;
  ASSERT_TRUE(
      wait_until([&] { return (writer = get_logs(first_leader).find_writer(log)) != nullptr; }));
  const RecordPattern pattern;
  const Result<Future<Status>> commit = writer->append(pattern.make_record(0));
  ASSERT_OK(commit);
  ASSERT_OK(cluster_.get_node(first_leader).run_blocking(commit->wait()));
  ASSERT_TRUE(wait_until([&] {
    const LogStatus status = get_log_status(first_leader);
    return status.members.size() == 3 && status.degraded_segment_count == 0;
  }));

  // Without etcd, the leader cannot replace the open segment. Its first member is the leader.
  block_connections({first_leader}, {kEtcd});
  NodeList lost_nodes = get_log_status(first_leader).members;
  lost_nodes.resize(2);
  NodeList up_nodes = get_placement(0)->get_up_nodes();
  std::erase_if(up_nodes, [&](NodeId node) { return std::ranges::count(lost_nodes, node) > 0; });
  block_connections(lost_nodes, {kEtcd});
  partition_nodes(lost_nodes, up_nodes);
  ASSERT_TRUE(wait_until([&] {
    return get_placement(up_nodes[0])->get_up_nodes() == up_nodes &&
           get_log_status(up_nodes[0]).problem.find("cannot determine the end") !=
               std::string::npos;
  }));
  const NodeId blocked_leader = get_placement(up_nodes[0])->get_log_leader(log);
  cluster_.get_node(blocked_leader).run_blocking(sleep_for(2s));
  EXPECT_EQ(get_placement(blocked_leader)->get_log_leader(log), blocked_leader);

  const NodeId receiver = up_nodes[up_nodes[2] == blocked_leader ? 1 : 2];
  block_connections({receiver}, lost_nodes, /*is_blocked=*/false);
  ASSERT_TRUE(
      wait_until([&] { return (writer = get_logs(receiver).find_writer(log)) != nullptr; }));
  EXPECT_EQ(writer->get_tail().sequence_end, pattern.get_sequence(1));
}

class CongestedLinkTest : public PartitionTest {
 protected:
  CongestedLinkTest() : PartitionTest(/*balance_interval=*/1s) {}
};

TEST_F(CongestedLinkTest, PublisherWithACongestedLinkLosesItsRoles) {
  const NodeId publisher = get_placement(0)->publisher;
  delay_link(publisher, 120ms);
  EXPECT_TRUE(wait_until([&] {
    const PlacementPtr placement = get_placement(publisher);
    return placement->is_node_overloaded(publisher) && placement->publisher != publisher;
  }));
}

}  // namespace
}  // namespace trafmat
