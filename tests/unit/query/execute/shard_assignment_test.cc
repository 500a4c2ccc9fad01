#include "query/execute/shard_assignment.h"

#include <gtest/gtest.h>

#include "control/placement/cells.h"
#include "unit/control/formed_placement.h"

namespace trafmat {
namespace {

constexpr std::size_t kLargeMemory = std::size_t{8} << 30;
constexpr std::size_t kSmallMemory = std::size_t{192} << 20;

// Nodes 0 to 5, of which node 4 is down.
Placement make_placement() {
  Placement placement;
  for (NodeId id = 0; id < 6; ++id) {
    placement.nodes.push_back({.id = id, .is_up = id != 4});
  }
  const std::vector<NodeId> owners = placement.get_eligible_nodes();
  for (std::size_t tile = 0; tile < kTileCount; ++tile) {
    placement.tile_owners.push_back(owners[tile % owners.size()]);
  }
  return placement;
}

// Returns the assignment by coordinator 3, after checking that it partitions the tiles.
ShardAssignment assign_windows(FeedId feed_count, int level, std::size_t memory_limit_bytes,
                               const Placement& placement = make_placement(),
                               std::uint32_t worker_count = 8) {
  Cut cut;
  for (FeedId feed = 0; feed < feed_count; ++feed) {
    cut.push_back({feed, get_window_range(level, 1)});
  }
  ShardAssignment assignment =
      assign_shards(cut, 0, placement, 3, {}, memory_limit_bytes, worker_count);
  EXPECT_EQ(assignment.tiles.size(), assignment.nodes.size());
  TileSet covered;
  for (const TileSet& tiles : assignment.tiles) {
    EXPECT_TRUE((covered & tiles).none());
    covered |= tiles;
  }
  EXPECT_TRUE(covered.all());
  return assignment;
}

TEST(ShardAssignmentTest, SmallCutGoesToTheTileOwnersIfMostOfItIsSplit) {
  const OffsetRange window = get_window_range(kMinLevel, 1);
  const auto count_shards = [&](std::size_t split_range_count) {
    return assign_shards({{0, window}, {1, window}, {2, window}}, split_range_count,
                         make_placement(), 3, {}, kLargeMemory)
        .nodes.size();
  };
  EXPECT_EQ(count_shards(1), 1U);
  EXPECT_EQ(count_shards(2), make_placement().get_tiles_by_owner().size());
}

TEST(ShardAssignmentTest, LargeCutGoesToTheTileOwners) {
  const ShardAssignment assignment = assign_windows(16, 20, kLargeMemory);
  ASSERT_EQ(assignment.nodes, (std::vector<NodeId>{3, 5, 0, 1, 2}));
  EXPECT_EQ(assignment.tiles[1], make_placement().get_owned_tiles(5));
}

TEST(ShardAssignmentTest, SmallOrUntiledCutStaysOnTheCoordinator) {
  EXPECT_EQ(assign_windows(1, 20, kLargeMemory).nodes, std::vector<NodeId>{3});
  EXPECT_EQ(assign_windows(16, 19, kLargeMemory).nodes, std::vector<NodeId>{3});
}

TEST(ShardAssignmentTest, UntiledCutIsSpreadIfOneNodeCannotHoldIt) {
  EXPECT_EQ(assign_windows(20, 19, kSmallMemory).nodes, (std::vector<NodeId>{3, 5, 0}));
}

TEST(ShardAssignmentTest, UntiledCutIsSpreadIfNodesHaveFewWorkers) {
  EXPECT_EQ(assign_windows(64, 19, kLargeMemory, make_placement(), 8).nodes.size(), 1);
  EXPECT_EQ(assign_windows(64, 19, kLargeMemory, make_placement(), 2).nodes.size(), 4);
}

TEST(ShardAssignmentTest, UnformedClusterUsesTheCoordinator) {
  EXPECT_EQ(assign_windows(16, 27, kLargeMemory, {}).nodes, std::vector<NodeId>{3});
}

class HolderAssignmentTest : public testing::Test {
 protected:
  // Returns 0 for a cut that goes to the owners. Feed i is in row i % `row_count`.
  [[nodiscard]] std::size_t count_shards(FeedId feed_count, int level, std::uint32_t row_count,
                                         bool keeps_layers = true) const {
    Cut cut;
    std::vector<std::uint32_t> rows;
    for (FeedId feed = 0; feed < feed_count; ++feed) {
      cut.push_back({feed, get_window_range(level, 1)});
      rows.push_back(feed % row_count);
    }
    return assign_to_holders(cut, rows, placement_, 70, {}, std::size_t{4} << 30, 1, keeps_layers)
        .nodes.size();
  }

  const std::shared_ptr<Placement> placement_ = std::make_shared<Placement>(
      create_formed_placement(std::vector<std::uint32_t>(400, 100), 64));
};

TEST_F(HolderAssignmentTest, NodeCountFollowsTheSizeOfTheCut) {
  EXPECT_EQ(count_shards(1, 20, 25), 1);
  EXPECT_EQ(count_shards(1, 27, 25), 16);
  EXPECT_EQ(count_shards(1, 27, 25, /*keeps_layers=*/false), 0);
  EXPECT_EQ(count_shards(64, 19, 25), 16);
  EXPECT_EQ(count_shards(64, 20, 25), 0);
  EXPECT_EQ(count_shards(64, 21, 1), 16);
  EXPECT_EQ(count_shards(64, 27, 1), 0);
}

TEST_F(HolderAssignmentTest, LargeCutOfAFailedHolderGoesToTheOwners) {
  placement_->find_node(3)->is_up = false;
  EXPECT_EQ(count_shards(64, 21, 1), 0);
  EXPECT_EQ(count_shards(64, 19, 1), 16);
}

TEST_F(HolderAssignmentTest, OneOtherMemberSubstitutesForAHolder) {
  const TileSet tiles = Cells(placement_).list_cell_tiles()[3];
  const auto substitutes = choose_substitutes(*placement_, tiles, std::array<NodeId, 1>{3},
                                              [](NodeId) { return PeerState::kHealthy; });
  EXPECT_EQ(substitutes, (std::map<NodeId, TileSet>{{19, tiles}}));
}

}  // namespace
}  // namespace trafmat
