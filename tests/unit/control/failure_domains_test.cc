#include "control/placement/failure_domains.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <string_view>

#include "control/placement/redundancy.h"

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

TEST(FailureDomainsTest, ZonesReplaceHostsOnceThereAreThree) {
  Placement placement = make_placement("aabcdd");
  for (NodeInfo& node : placement.nodes) {
    node.zone = node.id < 3 ? "left" : "right";
  }
  EXPECT_EQ(FailureDomains(placement), FailureDomains(make_placement("aabcdd")));
  placement.nodes[3].zone = "";
  EXPECT_EQ(FailureDomains(placement), FailureDomains(make_placement("aaacdd")));
}

TEST(FailureDomainsTest, OnlyAChangeAmongJoinedNodesRegroupsThem) {
  const Placement earlier = make_placement("aabbcc?");
  for (const char* hosts : {"xxyyzz?", "aabbcca", "aabbccdd", "aabbc"}) {
    EXPECT_FALSE(has_regrouped_nodes(earlier, make_placement(hosts))) << hosts;
  }
  for (const char* hosts : {"aaabcc?", "adbbcc?", "aaaaccd", "aabb"}) {
    EXPECT_TRUE(has_regrouped_nodes(earlier, make_placement(hosts))) << hosts;
  }
}

TEST(FailureDomainsTest, SelectionTakesOneNodeOfEachDomainBeforeASecond) {
  const FailureDomains domains(make_placement("aaabbc"));
  EXPECT_THAT(domains.select_nodes({0, 1, 2, 3, 4, 5}, 2), ElementsAre(0, 3, 5, 1, 4));
}

TEST(RedundancyTest, EtcdHasAMinorityOfItsMembersInEachZone) {
  EXPECT_THAT(select_etcd_nodes(make_placement("ab")), ElementsAre(0));
  EXPECT_THAT(select_etcd_nodes(make_placement("aabbcc")), ElementsAre(0, 2, 4));
  EXPECT_THAT(select_etcd_nodes(make_placement("aaabbcc")), ElementsAre(0, 3, 5, 1, 4));
  EXPECT_THAT(select_etcd_nodes(make_placement("aaaaabc")), ElementsAre(0, 5, 6));
  Placement placement = make_placement("aabcdef");
  for (NodeInfo& node : placement.nodes) {
    node.zone = std::string(1, "xxxyyzz"[node.id]);
  }
  EXPECT_THAT(select_etcd_nodes(placement), ElementsAre(0, 3, 5, 2, 4));
}

TEST(RedundancyTest, WriteQuorumIsThreeFromSevenNodesUnlessTooFewAreUp) {
  Placement placement = make_placement("aaaaabc");
  const auto get_quorum_size = [&](std::string_view up_flags) {
    for (NodeInfo& node : placement.nodes) {
      node.is_up = up_flags[node.id] == '1';
    }
    return get_current_write_quorum(placement, FailureDomains(placement)).size;
  };
  EXPECT_EQ(get_quorum_size("1111111"), 3);
  EXPECT_EQ(get_quorum_size("1111100"), 2);
  EXPECT_EQ(get_quorum_size("0000011"), 2);
  EXPECT_EQ(get_quorum_size("0001110"), 3);
  placement.nodes[0].is_draining = true;
  EXPECT_EQ(get_quorum_size("1111111"), 2);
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
