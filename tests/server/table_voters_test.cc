#include "server/table_voters.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "cluster/placement/placement_changes.h"

namespace trafmat {
namespace {

constexpr NodeId kNodeCount = 5;

std::vector<std::set<NodeId>> list_node_subsets() {
  std::vector<std::set<NodeId>> subsets(1 << kNodeCount);
  for (std::size_t mask = 0; mask < subsets.size(); ++mask) {
    for (NodeId node = 0; node < kNodeCount; ++node) {
      if (((mask >> node) & 1) != 0) {
        subsets[mask].insert(node);
      }
    }
  }
  return subsets;
}

TEST(TableVotersTest, QuorumsIntersectWhicheverPlacementTheReaderHas) {
  const auto subsets = list_node_subsets();
  for (const auto& draining_nodes : subsets) {
    Placement placement = create_initial_placement(kNodeCount, 1);
    VotersByNode stored_voters;
    for (NodeInfo& node : placement.nodes) {
      node.is_draining = draining_nodes.contains(node.id);
      stored_voters[node.id] = {};
    }
    for (const VoterSet& voters : subsets) {
      stored_voters[0] = voters;
      for (std::size_t mask = 0; mask < subsets.size(); mask += 2) {  // Without node 0.
        const auto& other_nodes = subsets[subsets.size() - 1 - mask];
        ASSERT_FALSE(has_write_quorum(subsets[mask], placement, stored_voters) &&
                     has_read_quorum(other_nodes, {voters}));
      }
    }
  }
}

TEST(TableVotersTest, ReadQuorumNeedsHalfOfEachPossibleSet) {
  const std::set<VoterSet> voter_sets = {{0, 1, 2}, {0, 1, 2, 3, 4}};
  EXPECT_FALSE(has_read_quorum({0, 1}, voter_sets));
  EXPECT_FALSE(has_read_quorum({0, 3, 4}, voter_sets));
  EXPECT_TRUE(has_read_quorum({0, 1, 4}, voter_sets));
}

}  // namespace
}  // namespace trafmat
