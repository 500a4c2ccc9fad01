#include "control/cluster_view.h"

#include <gmock/gmock.h>
#include <google/protobuf/wrappers.pb.h>

#include <atomic>
#include <boost/asio/post.hpp>
#include <future>

#include "common/future.h"
#include "control/cluster_methods.h"
#include "control/metadata/cluster_record.h"
#include "control/placement/placement_codec.h"
#include "support/test_cluster.h"
#include "support/test_etcd.h"

namespace trafmat {
namespace {

using namespace std::chrono_literals;
using google::protobuf::UInt32Value;
using testing::ElementsAre;
using testing::HasSubstr;

constexpr RpcMethod<UInt32Value, UInt32Value> kIdentifyMethod{"test.identify"};
constexpr RpcMethod<UInt32Value, UInt32Value> kHangMethod{"test.hang"};

std::shared_ptr<void> register_test_methods(TestNode& node) {
  node.server.register_handler(kIdentifyMethod,
                               [&node](auto request) -> Task<RpcResult<UInt32Value>> {
                                 request.message.set_value(node.view.get_node_id());
                                 co_return RpcResponse(request.message, request.attachments);
                               });
  node.server.register_handler(kHangMethod, [](auto request) -> Task<RpcResult<UInt32Value>> {
    co_await sleep_for(1h);
    co_return std::move(request.message);
  });
  return nullptr;
}

// Initializes a node that is not part of a TestCluster, and returns the error.
Error get_initialization_error(const ClusterConfig& config) {
  const TemporaryDirectory directory;
  TestNode node(1 << 20, {}, config, directory.get_path());
  const Status status = node.run_blocking(node.view.initialize());
  return status.ok() ? Error{ErrorCode::kInternal, "initialization succeeded"} : status.error();
}

TEST(ClusterViewTest, FirstPlacementIsBalanced) {
  TestCluster cluster({.node_count = 4, .feed_count = 8});
  const PlacementPtr placement = cluster.wait_until_converged();

  for (NodeId id = 0; id < 4; ++id) {
    EXPECT_EQ(placement->get_owned_tiles(id).count(), kTileCount / 4);
    EXPECT_EQ(std::ranges::count(placement->feeds, id, &FeedInfo::leader), 2);
    EXPECT_EQ(cluster.get_node(id).view.get_cluster_id(),
              cluster.get_node(0).view.get_cluster_id());
  }
  EXPECT_TRUE(placement->is_node_up(placement->publisher));
}

// Changes the stored placement as a node of another release would.
void edit_stored_placement(TestNode& node, const std::function<void(Placement&)>& edit) {
  EtcdClient& etcd = node.view.get_etcd();
  for (bool is_stored = false; !is_stored;) {
    ClusterRecord record = node.run_blocking(read_cluster_record(etcd))->value_or(ClusterRecord());
    edit(record.placement);
    ++record.placement.version;
    is_stored = *node.run_blocking(replace_cluster_record(etcd, record));
  }
}

TEST(ClusterViewTest, JoinOfANodeWithoutTheFeatureVersionHasNoEffect) {
  TestCluster cluster({.node_count = 1, .feed_count = 1});
  TestNode& node = cluster.get_node(0);
  const FeatureVersion version = node.view.get_placement()->feature_version;
  wire::ClusterJoinRequest request;
  *request.mutable_node() = encode_node_info({.id = 1, .feature_versions = {1, version - 1}});

  ASSERT_OK(node.run_blocking(node.view.call(0, kClusterJoinMethod, request)));

  EXPECT_EQ(node.view.get_placement()->find_node(1), nullptr);
}

TEST(ClusterViewTest, RunningNodeIsSupersededByAnUnsupportedFeatureVersion) {
  TestCluster cluster({.node_count = 1, .feed_count = 1});
  TestNode& node = cluster.get_node(0);
  const Future<std::string> reason;
  node.view.set_callbacks({.on_superseded = [reason](const Error& error) {
    if (!reason.is_ready()) {
      reason.set_value(error.message);
    }
  }});

  edit_stored_placement(node, [](Placement& placement) { placement.feature_version = 200; });

  EXPECT_THAT(node.run_blocking(reason.wait()), HasSubstr("feature_version=200"));
}

TEST(ClusterViewTest, DowngradeIsRecordedBeforeTheNodeJoins) {
  TestCluster cluster({.node_count = 3, .feed_count = 1});
  const ClusterConfig config = cluster.get_node(2).view.get_config();
  cluster.stop_node(2);
  cluster.wait_until_converged();
  edit_stored_placement(cluster.get_node(0), [](Placement& placement) {
    for (NodeInfo& node : placement.nodes) {
      node.feature_versions.maximum = 200;
    }
  });
  const TemporaryDirectory directory;
  TestNode downgraded(1 << 20, {}, config, directory.get_path());
  ASSERT_OK(downgraded.run_blocking(downgraded.view.initialize()));

  ASSERT_OK(downgraded.run_blocking(downgraded.view.record_downgrade()));

  TestNode& node = cluster.get_node(0);
  const Status status = node.run_blocking(node.view.raise_feature_version(200));
  ASSERT_FALSE(status.ok());
  EXPECT_THAT(status.error().message, HasSubstr("1 of 3 nodes: node=2 supports"));
}

TEST(ClusterViewTest, StoppingNodeCommitsNoPlacement) {
  TestCluster cluster({.node_count = 1, .feed_count = 1});
  cluster.wait_until_converged();
  TestNode& node = cluster.get_node(0);

  node.view.stop_placement_changes();

  EXPECT_FALSE(node.run_blocking(node.view.add_feed(1)).ok());
  ASSERT_OK(node.run_blocking(node.view.refresh_placement()));
  EXPECT_EQ(node.view.get_placement()->find_feed(1), nullptr);
}

TEST(ClusterViewTest, CallsReachLocalAndRemoteNodes) {
  TestCluster cluster({.node_count = 2, .create_services = register_test_methods});
  TestNode& node = cluster.get_node(0);
  const SharedBytes attachment = SharedBytes::from_string("payload");

  for (const NodeId target : {0, 1}) {
    const auto response = node.run_blocking(node.view.call(
        target, kIdentifyMethod, {}, {.timeout = 1min, .attachments = {attachment}}));
    ASSERT_OK(response);
    EXPECT_EQ(response->message.value(), target);
    EXPECT_EQ(response->attachments.at(0).data() == attachment.data(), target == 0);
  }
  EXPECT_EQ(node.run_blocking(node.view.call(kNoNode, kIdentifyMethod, {})).error().code,
            ErrorCode::kUnavailable);
  EXPECT_EQ(node.run_blocking(node.view.call(0, kHangMethod, {}, {.timeout = 10ms})).error().code,
            ErrorCode::kTimeout);
}

TEST(ClusterViewTest, CallToADownNodeIsAttemptedOnlyOnRequest) {
  TestCluster cluster({.create_services = register_test_methods});
  TestNode& node = cluster.get_node(0);
  cluster.stop_node(1);
  ASSERT_TRUE(wait_until([&] { return !node.view.get_placement()->is_node_up(1); }));
  for (const bool allows_down_node : {false, true}) {
    const Error error = node.run_blocking(node.view.call(1, kIdentifyMethod, {},
                                                         {.allows_down_node = allows_down_node}))
                            .error();
    EXPECT_EQ(error.code, ErrorCode::kUnavailable);
    EXPECT_EQ(error.message == "node=1 is not up", !allows_down_node) << error.message;
  }
}

TEST(ClusterViewTest, MonitoredCallFailsWhenItsConnectionGoesSilent) {
  TestCluster cluster({.node_count = 2, .create_services = register_test_methods});
  // Heartbeats use the control loop, so the node stays up.
  std::promise<void> resume;
  const std::shared_future<void> resumed = resume.get_future();
  for (int index = 0; index < 16; ++index) {
    asio::post(cluster.get_node(1).context.runtime.get_next_executor(),
               [resumed] { resumed.wait(); });
  }
  asio::post(cluster.get_node(1).context.runtime.get_query_executor(),
             [resumed] { resumed.wait(); });
  TestNode& node = cluster.get_node(0);
  EXPECT_FALSE(
      node.run_blocking(node.view.call_while_responsive(1, kHangMethod, {}, {.timeout = 100ms}))
          .ok());
}

TEST(ClusterViewTest, WitnessWaitsAsLongAsTheObserverAsks) {
  TestCluster cluster({.adjust_config = [](auto&, auto& config) { config.failure_timeout = 1s; }});
  asio::post(cluster.get_node(2).context.runtime.get_control_executor(),
             [] { std::this_thread::sleep_for(700ms); });
  wire::PeerProbeRequest request;
  request.set_target(2);
  request.set_timeout_ms(60'000);
  TestNode& node = cluster.get_node(0);
  const auto response =
      node.run_blocking(node.view.call(1, kPeerProbeMethod, request, {.timeout = 1min}));
  ASSERT_OK(response);
  EXPECT_TRUE(response->message.is_reachable());
}

TEST(ClusterViewTest, TilesLeaveANodeWhoseWorkersAreBusy) {
  TestCluster cluster(
      {.adjust_config = [](auto&, auto& config) { config.balance_interval = 20ms; }});
  std::promise<void> resume;
  const std::shared_future<void> resumed = resume.get_future();
  WorkerPool& workers = cluster.get_node(1).context.workers;
  for (std::size_t index = 0; index < workers.get_thread_count(); ++index) {
    workers.post(Priority::kQuery, [resumed] { resumed.wait(); });
  }
  EXPECT_TRUE(wait_until([&] {
    const PlacementPtr placement = cluster.get_node(0).view.get_placement();
    return placement->is_node_up(1) && placement->get_owned_tiles(1).count() < kTileCount / 10;
  }));
}

TEST(ClusterViewTest, CrashedNodeLosesItsRolesAndRegainsItsTiles) {
  TestCluster cluster({.node_count = 4, .feed_count = 4});
  const PlacementPtr initial = cluster.wait_until_converged();
  const NodeId crashed = initial->publisher;

  cluster.stop_node(crashed);
  const PlacementPtr degraded = cluster.wait_until_converged();
  EXPECT_TRUE(degraded->get_owned_tiles(crashed).none());
  EXPECT_EQ(std::ranges::count(degraded->feeds, crashed, &FeedInfo::leader), 0);
  EXPECT_NE(degraded->publisher, crashed);

  cluster.start_node(crashed);
  const PlacementPtr restored = cluster.wait_until_converged();
  EXPECT_EQ(restored->tile_owners, initial->tile_owners);
  EXPECT_NE(restored->find_node(crashed)->incarnation, initial->find_node(crashed)->incarnation);
}

TEST(ClusterViewTest, LastNodeMarksAllOthersDown) {
  TestCluster cluster({.node_count = 4});
  cluster.stop_etcd();
  for (const NodeId id : {1, 2, 3}) {
    cluster.stop_node(id);
  }
  cluster.start_etcd();

  EXPECT_TRUE(cluster.wait_until_converged()->get_owned_tiles(0).all());
}

TEST(ClusterViewTest, RestartOfAllNodesMovesNoRole) {
  TestCluster cluster({.node_count = 4, .feed_count = 6, .adjust_config = [](auto&, auto& config) {
                         config.startup_timeout = 1h;
                       }});
  const PlacementPtr initial = cluster.wait_until_converged();
  cluster.stop_etcd();
  for (NodeId id = 0; id < 4; ++id) {
    cluster.stop_node(id);
  }
  cluster.start_etcd();
  for (const NodeId id : {3, 1, 0, 2}) {
    cluster.start_node(id).run_blocking(sleep_for(300ms));
  }

  const PlacementPtr restarted = cluster.wait_until_converged();
  EXPECT_EQ(restarted->feeds, initial->feeds);
  EXPECT_EQ(restarted->version, initial->version + 4);
}

TEST(ClusterViewTest, MajorityFormsTheClusterWhenOthersAreOverdue) {
  TestCluster cluster({.node_count = 2, .adjust_config = [](auto&, auto& config) {
                         config.initial_node_count = 3;
                         config.startup_timeout = 100ms;
                       }});
  const PlacementPtr placement = cluster.wait_until_converged();

  EXPECT_EQ(placement->get_replica_count(), 3U);
  EXPECT_EQ(placement->get_tiles_by_owner().size(), 2U);
}

TEST(ClusterViewTest, NodeIsReplacedByAddingDrainingAndRemoving) {
  TestCluster cluster({.node_count = 3, .feed_count = 3});
  TestNode& node = cluster.get_node(0);
  EXPECT_EQ(node.run_blocking(node.view.set_node_draining(1, true)).error().code,
            ErrorCode::kConflict);

  cluster.start_node(7);
  EXPECT_EQ(cluster.wait_until_converged()->get_owned_tiles(7).count(), kTileCount / 4);
  ASSERT_OK(node.run_blocking(node.view.set_node_draining(1, true)));
  EXPECT_TRUE(cluster.wait_until_converged()->get_owned_tiles(1).none());
  EXPECT_EQ(node.run_blocking(node.view.remove_node(1)).error().code, ErrorCode::kConflict);

  cluster.stop_node(1);
  cluster.wait_until_converged();
  ASSERT_OK(node.run_blocking(node.view.remove_node(1)));
  const PlacementPtr placement = cluster.wait_until_converged();
  EXPECT_EQ(placement->find_node(1), nullptr);
  EXPECT_THAT(placement->get_eligible_nodes(), ElementsAre(0, 2, 7));
}

TEST(ClusterViewTest, NodeWithoutTilesGetsThemDuringALongRebuild) {
  TestCluster cluster({.node_count = 3, .feed_count = 3});
  cluster.wait_until_converged();
  cluster.get_node(0).view.set_recovering(true);
  cluster.start_node(3);
  EXPECT_TRUE(wait_until(
      [&] { return cluster.get_node(0).view.get_placement()->get_owned_tiles(3).any(); }));
}

TEST(ClusterViewTest, ConcurrentFeedChangesAllTakeEffect) {
  std::atomic<std::size_t> notified_feed_count = 0;
  TestCluster cluster({.node_count = 3, .feed_count = 1});
  TestNode& node = cluster.get_node(0);
  node.view.subscribe(node.context.runtime.get_next_executor(), [&](const PlacementPtr& placement) {
    notified_feed_count = placement->feeds.size();
  });
  std::vector<Task<Status>> changes;
  for (FeedId feed = 1; feed < 7; ++feed) {
    changes.push_back(cluster.get_node(feed % 3).view.add_feed(feed));
  }
  changes.push_back(node.view.retire_feed(0));

  for (const Status& status : node.run_blocking(gather_results(std::move(changes)))) {
    EXPECT_OK(status);
  }
  const PlacementPtr placement = cluster.wait_until_converged();
  EXPECT_TRUE(placement->find_feed(0)->is_retired);
  EXPECT_FALSE(placement->find_feed(6)->is_initial);
  EXPECT_TRUE(wait_until([&] { return notified_feed_count == 7; }));
}

TEST(ClusterViewTest, RefusesAnotherKeyAnotherClusterAndAUsedNodeId) {
  TestCluster cluster({.node_count = 1, .key_fingerprint = 5});
  const std::vector<std::string> endpoints = {cluster.get_etcd_endpoint()};
  const std::vector<std::pair<ClusterConfig, std::string>> cases = {
      {{.node_id = 1, .etcd_endpoints = endpoints, .key_fingerprint = 6}, "fingerprint"},
      {{.node_id = 1, .etcd_endpoints = endpoints, .key_fingerprint = 5, .expected_cluster_id = 9},
       "cluster_id"},
      {{.node_id = 0, .etcd_endpoints = endpoints, .key_fingerprint = 5}, "node_id=0 is in use"}};

  for (const auto& [config, expected_text] : cases) {
    const Error error = get_initialization_error(config);
    EXPECT_EQ(error.code, ErrorCode::kConflict);
    EXPECT_THAT(error.message, HasSubstr(expected_text));
  }
  EXPECT_EQ(cluster.wait_until_converged()->nodes.size(), 1U);
}

TEST(ClusterViewTest, NodeOfAnotherClusterAtTheListedAddressIsNoDuplicate) {
  TestCluster cluster({.node_count = 1});
  const std::string address = cluster.get_node(0).server.get_address();
  cluster.stop_node(0);
  const TestCluster other({.node_count = 1, .adjust_config = [&](auto& server, auto&) {
                             server.listen_address = address;
                           }});

  EXPECT_EQ(get_initialization_error(
                {.etcd_endpoints = {cluster.get_etcd_endpoint()}, .key_fingerprint = 1})
                .message,
            "initialization succeeded");
}

TEST(ClusterViewTest, RemovedNodeDoesNotReturnWithItsDisk) {
  const TestCluster cluster({.node_count = 1});
  const Error error = get_initialization_error({.node_id = 1,
                                                .etcd_endpoints = {cluster.get_etcd_endpoint()},
                                                .key_fingerprint = 1,
                                                .was_member = true});
  EXPECT_THAT(error.message, HasSubstr("node_id=1 was removed"));
}

TEST(ClusterViewTest, NodeThatIsRemovedDuringItsStartDoesNotJoin) {
  TestCluster cluster({.node_count = 4});
  TestNode& operator_node = cluster.get_node(0);
  ASSERT_OK(operator_node.run_blocking(operator_node.view.set_node_draining(3, true)));
  cluster.stop_node(3);
  cluster.wait_until_converged();
  const TemporaryDirectory directory;
  std::atomic<bool> is_superseded = false;
  TestNode node(
      1 << 20, {},
      {.node_id = 3, .etcd_endpoints = {cluster.get_etcd_endpoint()}, .key_fingerprint = 1},
      directory.get_path());
  ASSERT_OK(node.run_blocking(node.view.initialize()));
  node.view.set_callbacks({.on_superseded = [&](const Error&) { is_superseded = true; }});
  ASSERT_OK(operator_node.run_blocking(operator_node.view.remove_node(3)));

  node.server.start();
  node.view.start();

  EXPECT_TRUE(wait_until([&] { return is_superseded || node.view.get_status().is_joined; }));
  ASSERT_OK(operator_node.run_blocking(operator_node.view.refresh_placement()));
  EXPECT_EQ(operator_node.view.get_placement()->find_node(3), nullptr);
}

TEST(ClusterViewTest, NodeWithDataDoesNotCreateACluster) {
  const TestEtcd etcd;
  EXPECT_THAT(
      get_initialization_error({.etcd_endpoints = etcd.get_endpoints(), .expected_cluster_id = 9})
          .message,
      HasSubstr("etcd is empty"));
}

TEST(ClusterViewTest, InvalidConfigurationNamesTheSetting) {
  EXPECT_THAT(get_initialization_error({}).message, HasSubstr("etcd_endpoints"));
  EXPECT_THAT(get_initialization_error({.node_id = kMaxNodeCount}).message, HasSubstr("node_id="));
  EXPECT_THAT(get_initialization_error({.weight = 0}).message, HasSubstr("weight=0"));
  EXPECT_THAT(get_initialization_error({.rpc_address = "0.0.0.0:1"}).message,
              HasSubstr("rpc_address="));
}

}  // namespace
}  // namespace trafmat
