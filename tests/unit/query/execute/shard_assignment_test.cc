#include "query/execute/shard_assignment.h"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace trafmat
