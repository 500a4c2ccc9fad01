#include "control/placement/failure_domains.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <string_view>

namespace trafmat {
namespace {

using testing::ElementsAre;

// Each character is the host of one node. A node on host '?' has never joined.
Placement make_placement(std::string_view hosts) {
  Placement placement;
  for (NodeId id = 0; id < hosts.size(); ++id) {
    placement.nodes.push_back(
        {.id = id, .rpc_address = hosts[id] == '?' ? "" : fmt::format("{}:{}", hosts[id], id)});
  }
  return placement;
}

TEST(FailureDomainsTest, NodesOfOneHostFormADomain) {
  const FailureDomains domains(make_placement("aaabcb?"));
  const std::vector<NodeId> nodes = {2, 1, 0, 5, 3, 4, 6};
  EXPECT_THAT(domains.select_one_per_domain(nodes), ElementsAre(2, 5, 4, 6));
  EXPECT_EQ(domains.count_domains(nodes), 4);
  EXPECT_EQ(domains.count_selectable_nodes(nodes, 2), 6);
  EXPECT_TRUE(domains.shares_domain(std::vector<NodeId>{0, 3}, 5));
  EXPECT_FALSE(domains.shares_domain(std::vector<NodeId>{0, 3}, 4));
}

TEST(FailureDomainsTest, EachNodeIsADomainUnlessThreeHostsHaveJoinedAndOneIsShared) {
  for (const char* hosts : {"aaaaa", "aabb", "abcde", "aaa??", "aabb?"}) {
    EXPECT_EQ(FailureDomains(make_placement(hosts)), FailureDomains()) << hosts;
  }
}

TEST(FailureDomainsTest, HostWhoseNodesAreAllDrainingDoesNotCount) {
  Placement placement = make_placement("aabbcc");
  placement.nodes[4].is_draining = true;
  EXPECT_TRUE(FailureDomains(placement).has_shared_domain());
  placement.nodes[5].is_draining = true;
  EXPECT_FALSE(FailureDomains(placement).has_shared_domain());
}

}  // namespace
}  // namespace trafmat
