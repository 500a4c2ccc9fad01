#include "server/status/fault_tolerance.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <boost/json.hpp>

namespace trafmat {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::StartsWith;

// Node i runs on host "hI" in the zone zones[i]. `etcd_nodes` has one digit per member.
std::string describe_cluster(std::string_view zones, std::string_view etcd_nodes) {
  Placement placement;
  for (NodeId id = 0; id < zones.size(); ++id) {
    placement.nodes.push_back(
        {.id = id, .rpc_address = fmt::format("h{}:1", id), .zone = std::string(1, zones[id])});
  }
  std::vector<std::string> etcd_hosts;
  for (const char node : etcd_nodes) {
    etcd_hosts.push_back(fmt::format("h{}", node));
  }
  return boost::json::serialize(describe_fault_tolerance(placement, etcd_hosts));
}

TEST(FaultToleranceTest, SevenNodesInThreeZonesHaveNoLimit) {
  EXPECT_EQ(describe_cluster("abcabca", "01234"), R"({"nodes":2,"zones":1,"limits":[]})");
}

TEST(FaultToleranceTest, SmallClusterNamesWhatItLacks) {
  EXPECT_THAT(describe_cluster("ab", "0"),
              AllOf(StartsWith(R"({"nodes":0,"zones":0)"), HasSubstr("node_count=2 is below 3"),
                    HasSubstr("zone a or b")));
  EXPECT_THAT(describe_cluster("abcabc", "012"),
              AllOf(StartsWith(R"({"nodes":1,"zones":1)"), HasSubstr("node_count=6 is below 7")));
}

TEST(FaultToleranceTest, NodesOutsideTheLargestZoneLimitTheTolerance) {
  EXPECT_THAT(describe_cluster("aaaaabc", "01256"),
              AllOf(StartsWith(R"({"nodes":1,)"), HasSubstr("the 2 nodes outside the zone")));
  EXPECT_THAT(describe_cluster("aaaabbc", "01456"), StartsWith(R"({"nodes":2,)"));
}

TEST(FaultToleranceTest, EtcdMembersLimitTheTolerance) {
  EXPECT_THAT(describe_cluster("aabbccc", "012"),
              AllOf(StartsWith(R"({"nodes":1,"zones":0)"), HasSubstr("member_count=3 is below 5"),
                    HasSubstr("zone a stops all failover: it has 2 of etcd's 3 members")));
}

}  // namespace
}  // namespace trafmat
