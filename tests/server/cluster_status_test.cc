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

}  // namespace
}  // namespace trafmat
