#include "control/relay/relay_groups.h"

#include <gtest/gtest.h>

#include <set>

namespace trafmat {
namespace {

// The ids are multiples of 2, to show that only their order matters.
std::shared_ptr<Placement> make_placement(NodeId node_count) {
  auto placement = std::make_shared<Placement>();
  for (NodeId index = 0; index < node_count; ++index) {
    placement->nodes.push_back({.id = 2 * index, .is_up = true});
  }
  return placement;
}

TEST(RelayGroupsTest, EachOf400NodesReachesAllOthersInTwoHopsWith38Peers) {
  const auto placement = make_placement(400);
  const RelayGroups groups(placement);
  for (const NodeId source : placement->get_up_nodes()) {
    std::set<NodeId> peers;
    for (const NodeId destination : placement->get_up_nodes()) {
      const NodeId next_hop = groups.choose_next_hop(source, destination);
      ASSERT_EQ(groups.choose_next_hop(next_hop, destination), destination);
      peers.insert(next_hop);
    }
    peers.erase(source);
    ASSERT_EQ(peers.size(), 38);
  }
}

TEST(RelayGroupsTest, GroupSizesDifferByAtMostOne) {
  const auto placement = make_placement(50);
  std::multiset<std::size_t> sizes;
  for (const auto& group : RelayGroups(placement).group_nodes(placement->get_up_nodes())) {
    sizes.insert(group.size());
  }
  EXPECT_EQ(sizes, (std::multiset<std::size_t>{7, 7, 7, 7, 7, 7, 8}));
}

TEST(RelayGroupsTest, FailureChangesOnlyTheRoutesThroughTheFailedNode) {
  const auto placement = make_placement(9);
  const RelayGroups groups(placement);
  EXPECT_EQ(groups.choose_next_hop(0, 8), 6);
  placement->find_node(6)->is_up = false;
  EXPECT_EQ(groups.choose_next_hop(0, 8), 12);
  EXPECT_EQ(groups.choose_next_hop(4, 8), 10);
}

}  // namespace
}  // namespace trafmat
