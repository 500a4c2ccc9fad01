#include "control/placement/standby_assignment.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <random>

#include "control/placement/placement_codec.h"
#include "unit/control/formed_placement.h"

namespace trafmat {
namespace {

Placement create_equal_nodes(std::size_t node_count) {
  return create_formed_placement(std::vector<std::uint32_t>(node_count, 100), 4);
}

void expect_valid_standbys(const Placement& placement) {
  for (std::size_t tile = 0; tile < kTileCount; ++tile) {
    const NodeInfo* const standby = placement.find_node(placement.tile_standbys[tile]);
    ASSERT_TRUE(standby != nullptr && standby->is_eligible()) << "tile=" << tile;
    ASSERT_NE(standby->id, placement.tile_owners[tile]) << "tile=" << tile;
  }
}

TEST(StandbyAssignmentTest, EachOwnerHasAboutTenStandbysWithEqualParts) {
  for (const auto& [node_count, partner_count] :
       {std::pair(2U, 1U), {6, 5}, {12, 11}, {28, 10}, {400, 10}}) {
    SCOPED_TRACE(node_count);
    const Placement placement = create_equal_nodes(node_count);
    expect_valid_standbys(placement);
    for (const auto& [owner, tiles] : placement.get_tiles_by_owner()) {
      const std::map<NodeId, TileSet> parts = placement.split_by_standby(tiles);
      ASSERT_EQ(parts.size(), partner_count);
      for (const auto& [standby, part] : parts) {
        EXPECT_NEAR(part.count(), static_cast<double>(tiles.count()) / partner_count, 1);
      }
      EXPECT_NEAR(placement.get_standby_tiles(owner).count(), tiles.count(),
                  2 + (0.2 * tiles.count()));
    }
    EXPECT_LE(encode_placement(placement).standby_runs_size(),
              2 * node_count * partner_count + 200);
  }
}

TEST(StandbyAssignmentTest, ReliefOfASlowNodeNeedsNoNewStandbysAndGivesItFewTiles) {
  Placement placement = create_equal_nodes(28);
  const Placement initial = placement;
  placement.find_node(5)->capacity_percent = 50;
  assign_roles(placement);
  ASSERT_GT(placement.planned_tiles.size(), 60U);
  apply_planned_moves(placement);
  assign_roles(placement);
  expect_valid_standbys(placement);
  for (std::uint32_t tile = 0; tile < kTileCount; ++tile) {
    if (const NodeId standby = initial.tile_standbys[tile];
        initial.tile_owners[tile] == 5 && placement.tile_owners[tile] != standby) {
      EXPECT_EQ(placement.tile_standbys[tile], standby) << "tile=" << tile;
    }
  }
}

TEST(StandbyAssignmentTest, SingleNodeHasNoStandby) {
  const Placement placement = create_equal_nodes(1);
  EXPECT_TRUE(placement.split_by_standby(get_all_tiles()).at(kNoNode).all());
  EXPECT_EQ(decode_placement(encode_placement(placement)).value(), placement);
}

TEST(StandbyAssignmentTest, StandbysAreInAnotherFailureDomain) {
  Placement placement = create_equal_nodes(12);
  for (NodeInfo& node : placement.nodes) {
    node.rpc_address = fmt::format("host{}:{}", node.id % 3, node.id);
  }
  assign_roles(placement);
  for (std::size_t tile = 0; tile < kTileCount; ++tile) {
    ASSERT_NE(placement.tile_standbys[tile] % 3, placement.tile_owners[tile] % 3);
  }
}

TEST(StandbyAssignmentTest, FailurePromotesTheStandbysAndChangesNoOtherTile) {
  for (const std::size_t node_count : {3, 6, 12, 18, 28, 128}) {
    SCOPED_TRACE(node_count);
    const Placement initial = create_equal_nodes(node_count);
    Placement placement = initial;
    placement.find_node(1)->is_up = false;
    assign_roles(placement);
    expect_valid_standbys(placement);
    EXPECT_TRUE(placement.planned_tiles.empty());
    for (std::size_t tile = 0; tile < kTileCount; ++tile) {
      if (initial.tile_owners[tile] == 1) {
        ASSERT_EQ(placement.tile_owners[tile], initial.tile_standbys[tile]);
      } else if (initial.tile_standbys[tile] != 1) {
        ASSERT_EQ(placement.tile_standbys[tile], initial.tile_standbys[tile]);
      }
    }

    placement.find_node(1)->is_up = true;
    complete_assignment(placement);
    const TileSet tiles = initial.get_owned_tiles(1);
    EXPECT_EQ(placement.get_owned_tiles(1), tiles);
    EXPECT_EQ(placement.split_by_standby(tiles), initial.split_by_standby(tiles));
  }
}

TEST(StandbyAssignmentTest, TilesOfADrainingNodeArePlannedForTheirStandbys) {
  Placement placement = create_equal_nodes(28);
  placement.find_node(5)->is_draining = true;
  assign_roles(placement);
  EXPECT_EQ(placement.planned_tiles.size(), placement.get_owned_tiles(5).count());
  for (const auto& [tile, receiver] : placement.planned_tiles) {
    ASSERT_EQ(receiver, placement.tile_standbys[tile]);
  }
}

TEST(StandbyAssignmentTest, GrowthAndOutagesKeepStandbysValidAndSpread) {
  std::mt19937 random(1);
  Placement placement = create_equal_nodes(4);
  for (NodeId id = 4; id < 40 && !HasFailure(); ++id) {
    SCOPED_TRACE(id);
    apply_node_join(placement, {.id = id});
    const NodeId failed_node = random() % id;
    for (const bool is_up : {false, true}) {
      placement.find_node(failed_node)->is_up = is_up;
      complete_assignment(placement);
      expect_valid_standbys(placement);
    }
    for (const auto& [owner, tiles] : placement.get_tiles_by_owner()) {
      const std::uint32_t cell = placement.get_cell(owner);
      const auto is_member = [&](const NodeInfo& node) {
        return placement.get_cell(node.id) == cell;
      };
      const double partner_count =
          std::min<double>(std::ranges::count_if(placement.nodes, is_member) - 1, kPartnerCount);
      for (const auto& [standby, part] : placement.split_by_standby(tiles)) {
        EXPECT_EQ(placement.get_cell(standby), cell);
        EXPECT_LE(part.count(), 3 + (1.25 * tiles.count() / partner_count));
      }
    }
  }
}

TEST(StandbyAssignmentTest, DecodingRefusesRunsThatDoNotCoverTheTiles) {
  std::vector<wire::ClusterPlacement> messages(3, encode_placement(create_equal_nodes(3)));
  messages[0].mutable_standby_runs()->RemoveLast();
  messages[1].set_standby_runs(0, 1);
  messages[2].set_standby_runs(0, UINT32_MAX);
  for (const wire::ClusterPlacement& message : messages) {
    EXPECT_EQ(decode_placement(message).error().code, ErrorCode::kCorrupt);
  }
}

}  // namespace
}  // namespace trafmat
