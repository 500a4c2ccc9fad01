#include "server/status/cluster_status.h"

#include <gtest/gtest.h>

namespace trafmat {
namespace {

// Returns safe_to_stop of node 0, which has space, beside two nodes with full disks.
bool is_safe_beside_full_disks(std::uint64_t available_bytes) {
  Placement placement;
  NodeReports reports;
  for (NodeId node = 0; node < 3; ++node) {
    placement.nodes.push_back({.id = node, .is_up = true});
    reports[node] = {{"problem", convert_problem(node == 0 ? "" : kFullDiskProblem)},
                     {"disk_writable", node == 0},
                     {"disk_available_bytes", node == 0 ? UINT32_MAX : available_bytes},
                     {"audit_copies_pending", false}};
  }
  const std::vector<LogStatus> logs = {{.log = kPublisherLog, .tail = {.epoch = 1}}};
  const boost::json::object status = describe_cluster(1, placement, logs, reports, true);
  return status.at("nodes").at(0).at("safe_to_stop").as_bool();
}

TEST(ClusterStatusTest, StopIsSafeOnlyIfFullDisksHaveSpaceForTakeovers) {
  EXPECT_TRUE(is_safe_beside_full_disks(8 << 20));
  EXPECT_FALSE(is_safe_beside_full_disks(4096));
  EXPECT_FALSE(is_safe_beside_full_disks(0));
}

// Returns safe_to_stop of node 0 of four, whose log's leader assumes that node 1 has
// incarnation 11.
bool is_safe_with_peer_report(const std::optional<Incarnation>& peer_incarnation) {
  Placement placement;
  NodeReports reports;
  LogStatus log{.log = kPublisherLog, .tail = {.epoch = 1}, .storing_nodes = {0, 1, 2}};
  for (NodeId node = 0; node < 4; ++node) {
    placement.nodes.push_back({.id = node, .is_up = true});
    log.up_incarnation_sum += 10 + node;
    reports[node] = {{"disk_writable", true},
                     {"disk_available_bytes", UINT32_MAX},
                     {"audit_copies_pending", false},
                     {kIncarnationField, 10 + node}};
  }
  if (peer_incarnation) {
    reports[1][kIncarnationField] = *peer_incarnation;
  } else {
    reports[1] = {{"problem", "connection refused"}};
  }
  const boost::json::object status = describe_cluster(1, placement, {log}, reports, true);
  return status.at("nodes").at(0).at("safe_to_stop").as_bool();
}

TEST(ClusterStatusTest, StopIsUnsafeUntilTheLeaderKnowsOfACrashOrRestart) {
  EXPECT_TRUE(is_safe_with_peer_report(11));
  EXPECT_FALSE(is_safe_with_peer_report(std::nullopt));
  EXPECT_FALSE(is_safe_with_peer_report(99));
}

TEST(ClusterStatusTest, StopIsUnsafeUntilRebuildsMovesAndStandbysHaveFinished) {
  Placement placement;
  NodeReports reports;
  for (NodeId node = 0; node < 4; ++node) {
    placement.nodes.push_back({.id = node, .is_up = true});
    reports[node] = {{"disk_writable", true},
                     {"disk_available_bytes", UINT32_MAX},
                     {"audit_copies_pending", false},
                     {"rebuilding_tiles", false},
                     {"standby_current", true}};
  }
  const auto is_safe = [&] {
    return describe_cluster(1, placement, {}, reports, true)
        .at("nodes")
        .at(0)
        .at("safe_to_stop")
        .as_bool();
  };
  EXPECT_TRUE(is_safe());
  for (const char* field : {"rebuilding_tiles", "standby_current"}) {
    bool& value = reports[1].at(field).as_bool();
    value = !value;
    EXPECT_FALSE(is_safe()) << field;
    value = !value;
  }
  placement.planned_tiles[7] = 1;
  EXPECT_FALSE(is_safe());
}

TEST(ClusterStatusTest, StopIsUnsafeUnlessTheOtherNodesReachEtcdAndEachOther) {
  const auto list_safe_nodes = [](NodeId node_count, const NodeReports& changes) {
    Placement placement;
    NodeReports reports = changes;
    for (NodeId node = 0; node < node_count; ++node) {
      placement.nodes.push_back({.id = node, .is_up = true});
      reports[node].insert({{"disk_writable", true},
                            {"disk_available_bytes", UINT32_MAX},
                            {"audit_copies_pending", false},
                            {"etcd_reachable", true},
                            {kIncarnationField, 1}});
    }
    const boost::json::object status = describe_cluster(1, placement, {}, reports, true);
    std::vector<NodeId> nodes;
    for (NodeId node = 0; node < node_count; ++node) {
      if (status.at("nodes").at(node).at("safe_to_stop").as_bool()) {
        nodes.push_back(node);
      }
    }
    return nodes;
  };
  const boost::json::object without_etcd = {{"etcd_reachable", false}};
  boost::json::object without_node_2;
  without_node_2[kUnreachablePeersField].emplace_array().push_back(2);

  EXPECT_EQ(list_safe_nodes(3, {{1, without_etcd}}), (std::vector<NodeId>{0, 1, 2}));
  EXPECT_EQ(list_safe_nodes(3, {{1, without_etcd}, {2, without_etcd}}),
            (std::vector<NodeId>{1, 2}));
  EXPECT_EQ(list_safe_nodes(3, {{1, without_node_2}}), (std::vector<NodeId>{1, 2}));
  EXPECT_EQ(list_safe_nodes(5, {{1, without_node_2}}).size(), 5U);
}

TEST(ClusterStatusTest, PendingRepairOfADrainedNodeIsNotHealthy) {
  Placement placement;
  NodeReports reports;
  for (NodeId node = 0; node < 4; ++node) {
    placement.nodes.push_back({.id = node, .is_up = true});
    reports[node] = {{"problem", nullptr}, {"audit_copies_pending", false}};
  }
  placement.nodes[3].is_draining = true;
  EXPECT_TRUE(describe_cluster(1, placement, {}, reports, true).at("healthy").as_bool());

  reports[3][kRepairPendingField] = true;

  const boost::json::object status = describe_cluster(1, placement, {}, reports, true);
  EXPECT_EQ(status.at("nodes").at(3).at("state"), "drained");
  EXPECT_FALSE(status.at("healthy").as_bool());
}

// Returns the code with which the removal of node 3 of four is refused.
std::optional<ErrorCode> get_removal_error_code(const std::vector<LogStatus>& logs,
                                                bool is_draining = true) {
  Placement placement;
  for (NodeId node = 0; node < 4; ++node) {
    placement.nodes.push_back({.id = node});
    placement.nodes.back().rpc_address = "127.0.0.1:1";
  }
  placement.nodes[3].is_draining = is_draining;
  const Status status = check_node_stores_no_segments(placement, logs, 3);
  return status.ok() ? std::nullopt : std::optional(status.error().code);
}

TEST(ClusterStatusTest, RemovalOfADrainingNodeIsRetryableWhileItsCopiesAreUnknown) {
  const LogStatus drained{.tail = {.epoch = 1}, .storing_nodes = {0, 1, 2}};
  const LogStatus storing{.tail = {.epoch = 1}, .storing_nodes = {1, 2, 3}};
  const LogStatus unverified{
      .tail = {.epoch = 1}, .storing_nodes = {0, 1, 2, 3}, .has_unverified_copies = true};
  const LogStatus unreported;

  EXPECT_EQ(get_removal_error_code({drained}), std::nullopt);
  EXPECT_EQ(get_removal_error_code({drained, storing}), ErrorCode::kConflict);
  for (const LogStatus& unknown : {unverified, unreported}) {
    EXPECT_EQ(get_removal_error_code({drained, unknown}), ErrorCode::kUnavailable);
    EXPECT_EQ(get_removal_error_code({unknown, storing}), ErrorCode::kConflict);
    EXPECT_EQ(get_removal_error_code({unknown}, /*is_draining=*/false), ErrorCode::kConflict);
  }
}

}  // namespace
}  // namespace trafmat
