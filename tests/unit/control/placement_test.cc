#include "control/placement/placement.h"

#include <gmock/gmock.h>

#include <random>
#include <set>

#include "control/placement/leader_assignment.h"
#include "control/placement/placement_changes.h"
#include "control/placement/placement_codec.h"
#include "control/placement/role_assignment.h"
#include "support/test_utilities.h"
#include "unit/control/formed_placement.h"

namespace trafmat {
namespace {

std::size_t count_moved_tiles(const Placement& before, const Placement& after) {
  std::size_t moved_count = 0;
  for (std::size_t tile = 0; tile < kTileCount; ++tile) {
    moved_count += before.tile_owners[tile] != after.tile_owners[tile] ? 1 : 0;
  }
  return moved_count;
}

void apply_random_change(Placement& placement, std::mt19937& random) {
  const std::uint32_t id = random() % 12;
  const std::uint32_t weight = 50 + (random() % 200);
  switch (random() % 8) {
    case 0:
      std::ignore = apply_node_draining(placement, id, random() % 2 == 0);
      break;
    case 1:
      std::ignore = apply_node_removal(placement, id);
      break;
    case 2:
      std::ignore = apply_feed_addition(placement, random() % 64);
      break;
    case 3:
      std::ignore = apply_feed_retirement(placement, id);
      break;
    case 4:
    case 5:
      placement.nodes[random() % placement.nodes.size()].is_up = false;
      break;
    default:
      apply_node_join(placement, {.id = id, .incarnation = random(), .weight = weight});
  }
}

void expect_eligible_roles(const Placement& placement) {
  const std::vector<NodeId> eligible = placement.get_eligible_nodes();
  ASSERT_EQ(placement.get_tiles_by_owner().size(), eligible.size());
  for (const FeedInfo& feed : placement.feeds) {
    ASSERT_THAT(eligible, testing::Contains(feed.leader));
  }
  ASSERT_THAT(eligible, testing::Contains(placement.publisher));
}

void expect_approximate_shares(const Placement& placement) {
  double total_capacity = 0;
  for (const NodeId id : placement.get_eligible_nodes()) {
    total_capacity += static_cast<double>(placement.find_node(id)->get_capacity());
  }
  for (const NodeId id : placement.get_eligible_nodes()) {
    const double share =
        kTileCount * static_cast<double>(placement.find_node(id)->get_capacity()) / total_capacity;
    EXPECT_NEAR(placement.get_owned_tiles(id).count(), share, (share / 10) + 1);
  }
}

void expect_balanced_roles(const Placement& placement) {
  ASSERT_NO_FATAL_FAILURE(expect_eligible_roles(placement));
  if (!placement.displaced_tiles.empty()) {
    return expect_approximate_shares(placement);
  }
  const std::vector<NodeId> eligible = placement.get_eligible_nodes();
  const auto tiles_by_owner = placement.get_tiles_by_owner();
  for (const NodeId donor : eligible) {
    for (const NodeId receiver : eligible) {
      ASSERT_LE(
          tiles_by_owner.at(donor).count() * placement.find_node(receiver)->get_capacity(),
          (tiles_by_owner.at(receiver).count() + 1) * placement.find_node(donor)->get_capacity());
    }
  }
}

// Fails and restores one node, and changes the capacities of two.
void apply_random_outage(Placement& placement, std::mt19937& random) {
  const std::size_t node_count = placement.nodes.size();
  NodeInfo& failed_node = placement.nodes[random() % node_count];
  for (const bool is_up : {false, true}) {
    failed_node.is_up = is_up;
    placement.nodes[random() % node_count].capacity_percent = 15 + (random() % 86);
    complete_assignment(placement);
  }
}

TEST(PlacementTest, RandomChangesKeepRolesBalancedStableAndEncodable) {
  std::mt19937 random(1);
  Placement placement = create_formed_placement({100, 100, 100, 100, 100}, 8);
  for (int step = 0; step < 1000 && !HasFailure(); ++step) {
    SCOPED_TRACE(step);
    apply_random_change(placement, random);
    assign_roles(placement);
    Placement completed = placement;
    complete_assignment(completed);
    if (!placement.get_eligible_nodes().empty()) {
      expect_balanced_roles(completed);
      ASSERT_THAT(placement.tile_owners,
                  testing::Each(testing::AnyOfArray(placement.get_up_nodes())));
    }
    if (random() % 2 == 0) {
      placement = completed;
    }
    Placement copy = decode_placement(encode_placement(placement)).value();
    assign_roles(copy);
    ASSERT_EQ(copy, placement);
  }
}

TEST(PlacementTest, TwentyNodesAreExactlyBalancedWhileNoNodeIsDown) {
  std::mt19937 random(1);
  Placement placement = create_formed_placement(std::vector<std::uint32_t>(20, 100), 64);
  for (int step = 0; step < 100 && !HasFailure(); ++step) {
    apply_random_outage(placement, random);
    expect_balanced_roles(placement);
  }
}

TEST(PlacementTest, LargeClusterStaysWithinATenthOfEachShare) {
  std::mt19937 random(1);
  Placement placement = create_formed_placement(std::vector<std::uint32_t>(60, 100), 64);
  for (int step = 0; step < 100 && !HasFailure(); ++step) {
    apply_random_outage(placement, random);
    expect_eligible_roles(placement);
    expect_approximate_shares(placement);
  }
}

TEST(PlacementTest, ThirdOfAShareMovesToAtMostFourNodes) {
  Placement placement = create_formed_placement(std::vector<std::uint32_t>(30, 100), 64);
  placement.find_node(7)->capacity_percent = 67;
  assign_roles(placement);
  std::set<NodeId> receivers;
  for (const auto& [tile, receiver] : placement.planned_tiles) {
    EXPECT_EQ(placement.tile_owners[tile], 7U);
    receivers.insert(receiver);
  }
  EXPECT_THAT(receivers, testing::SizeIs(testing::AllOf(testing::Ge(1), testing::Le(4))));
}

TEST(PlacementTest, FirstOwnersHaveConsecutiveTiles) {
  for (const std::size_t node_count : {6, 32}) {
    const Placement placement =
        create_formed_placement(std::vector<std::uint32_t>(node_count, 100), 4);
    EXPECT_TRUE(std::ranges::is_sorted(placement.tile_owners)) << "node_count=" << node_count;
  }
}

TEST(PlacementTest, FewReceiversGetTilesOfSeveralDonors) {
  Placement placement = create_formed_placement(std::vector<std::uint32_t>(20, 100), 64);
  for (const NodeId donor : {4, 8, 15}) {
    placement.find_node(donor)->capacity_percent = 60;
  }
  assign_roles(placement);
  std::set<std::pair<NodeId, NodeId>> pairs;
  for (const auto& [tile, receiver] : placement.planned_tiles) {
    pairs.emplace(placement.tile_owners[tile], receiver);
  }
  EXPECT_THAT(pairs, testing::SizeIs(testing::AllOf(testing::Ge(17), testing::Le(19))));
}

TEST(PlacementTest, SlowNodeExchangesTilesOnlyWithItsCell) {
  Placement placement = create_formed_placement(std::vector<std::uint32_t>(400, 100), 64);
  const std::size_t initial_count = placement.get_owned_tiles(45).count();
  for (const std::uint32_t percent : {15, 100}) {
    placement.find_node(45)->capacity_percent = percent;
    assign_roles(placement);
    ASSERT_FALSE(placement.planned_tiles.empty());
    for (const auto& [tile, receiver] : placement.planned_tiles) {
      EXPECT_EQ(placement.get_cell(receiver), placement.get_cell(placement.tile_owners[tile]));
    }
    apply_planned_moves(placement);
    assign_roles(placement);
    EXPECT_NEAR(placement.get_owned_tiles(45).count(), initial_count * percent / 100.0, 1);
  }
}

TEST(PlacementTest, OverloadedNodeLosesEveryRoleAtOnceAndKeepsThemOnlyIfAlone) {
  Placement placement = create_formed_placement({100, 100, 100, 100}, 8);
  NodeInfo& node = *placement.find_node(placement.publisher);
  const TileSet tiles = placement.get_owned_tiles(node.id);
  node.is_overloaded = true;
  assign_roles(placement);
  EXPECT_EQ(std::ranges::count(placement.feeds, node.id, &FeedInfo::leader), 0);
  EXPECT_TRUE(placement.get_owned_tiles(node.id).none());
  EXPECT_NE(placement.publisher, node.id);
  EXPECT_EQ(decode_placement(encode_placement(placement)).value(), placement);

  Placement alone = placement;
  for (NodeInfo& other : alone.nodes) {
    other.is_up = other.id == node.id;
  }
  assign_roles(alone);
  EXPECT_TRUE(alone.get_owned_tiles(node.id).all());

  node.is_overloaded = false;
  assign_roles(placement);
  EXPECT_EQ(placement.get_planned_tiles(node.id), tiles);
}

TEST(PlacementTest, OverloadMovesTheSameTilesAsAFailureAndReturnsOnlyANewShare) {
  Placement overloaded = create_formed_placement(std::vector<std::uint32_t>(16, 100), 8);
  Placement failed = overloaded;
  failed.find_node(3)->is_up = false;
  overloaded.find_node(3)->is_overloaded = true;
  overloaded.find_node(3)->capacity_percent = 15;
  assign_roles(failed);
  assign_roles(overloaded);
  EXPECT_EQ(overloaded.tile_owners, failed.tile_owners);
  EXPECT_EQ(overloaded.tile_standbys, failed.tile_standbys);
  EXPECT_EQ(overloaded.displaced_tiles, failed.displaced_tiles);
  EXPECT_EQ(overloaded.planned_tiles, failed.planned_tiles);

  overloaded.find_node(3)->is_overloaded = false;
  assign_roles(overloaded);
  EXPECT_TRUE(overloaded.displaced_tiles.empty());
  EXPECT_NEAR(overloaded.get_planned_tiles(3).count(), 40, 1);
}

TEST(PlacementTest, NoRoleIsAssignedBeforeFormation) {
  Placement placement = create_initial_placement(4, 2);
  apply_node_join(placement, {.id = 0});
  apply_node_join(placement, {.id = 1});
  apply_startup_timeout(placement);
  complete_assignment(placement);
  EXPECT_FALSE(placement.is_formed());
  EXPECT_EQ(placement.get_log_leader(0), kNoNode);

  apply_node_join(placement, {.id = 2});
  EXPECT_FALSE(placement.is_formed());
  apply_startup_timeout(placement);
  EXPECT_TRUE(placement.is_formed());
}

TEST(PlacementTest, FormationDoesNotWaitForStoppedDrainingNodes) {
  Placement placement = create_initial_placement(6, 2);
  for (const NodeId node : {0, 1, 2}) {
    ASSERT_TRUE(apply_node_draining(placement, node, true).ok());
  }
  apply_node_join(placement, {.id = 3});
  apply_startup_timeout(placement);
  EXPECT_FALSE(placement.is_formed());

  apply_node_join(placement, {.id = 4});
  apply_startup_timeout(placement);
  EXPECT_TRUE(placement.is_formed());
}

TEST(PlacementTest, RolesFollowWeights) {
  const Placement placement = create_formed_placement({100, 200, 100}, 8);
  EXPECT_EQ(placement.get_owned_tiles(1).count(), kTileCount / 2);
  EXPECT_EQ(std::ranges::count(placement.feeds, 1, &FeedInfo::leader), 4);
}

TEST(PlacementTest, OnlyTheTilesOfAFailedOrAddedNodeMove) {
  const Placement initial = create_formed_placement(std::vector<std::uint32_t>(400, 100), 64);
  Placement degraded = initial;
  degraded.find_node(17)->is_up = false;
  complete_assignment(degraded);
  EXPECT_EQ(count_moved_tiles(initial, degraded), initial.get_owned_tiles(17).count());
  for (const FeedInfo& feed : initial.feeds) {
    EXPECT_EQ(degraded.get_log_leader(feed.id) == feed.leader, feed.leader != 17);
  }

  Placement grown = initial;
  apply_node_join(grown, {.id = 400});
  complete_assignment(grown);
  EXPECT_EQ(count_moved_tiles(initial, grown), 10U);
  EXPECT_EQ(grown.get_owned_tiles(400).count(), 10U);
  EXPECT_EQ(grown.feeds, initial.feeds);
}

TEST(PlacementTest, FailureAffectsTenNodesAndPlansNoFurtherMove) {
  Placement placement = create_formed_placement(std::vector<std::uint32_t>(30, 100), 64);
  const auto initial_tiles = placement.get_tiles_by_owner();
  placement.find_node(7)->is_up = false;
  assign_roles(placement);
  EXPECT_TRUE(placement.planned_tiles.empty());
  EXPECT_EQ(std::ranges::count_if(
                placement.get_tiles_by_owner(),
                [&](const auto& entry) { return entry.second != initial_tiles.at(entry.first); }),
            10);
}

TEST(PlacementTest, FeedsOfAFailedNodeAndTilesWithoutStandbysGoToTheLeastBusyNodes) {
  Placement placement = create_formed_placement(std::vector<std::uint32_t>(32, 100), 64);
  const Placement initial = placement;
  for (NodeId id = 20; id < 30; ++id) {
    placement.find_node(id)->load_percent = 80;
  }
  placement.find_node(7)->is_up = false;
  placement.tile_standbys.clear();
  assign_roles(placement);
  for (NodeId id = 0; id < 32; ++id) {
    EXPECT_EQ(placement.get_owned_tiles(id).count() > initial.get_owned_tiles(id).count(),
              id / 10 == 2);
  }
  EXPECT_EQ(placement.get_log_leader(7) / 10, 2U);
}

TEST(PlacementTest, ReturningNodeGetsFeedsAtOnceAndItsTilesOncePrepared) {
  Placement placement = create_formed_placement({100, 100, 100, 100}, 8);
  complete_assignment(placement);
  const TileSet tiles = placement.get_owned_tiles(1);
  for (const bool is_up : {false, true}) {
    placement.find_node(1)->is_up = is_up;
    assign_roles(placement);
    EXPECT_TRUE(placement.get_owned_tiles(1).none());
    EXPECT_EQ(std::ranges::count(placement.feeds, 1U, &FeedInfo::leader), is_up ? 2 : 0);
  }
  EXPECT_EQ(placement.get_planned_tiles(1), tiles);
  complete_assignment(placement);
  EXPECT_EQ(placement.get_owned_tiles(1), tiles);
}

TEST(PlacementTest, FailureOfAReceiverCancelsItsMoves) {
  const Placement initial = create_formed_placement({100, 100, 100}, 3);
  Placement placement = initial;
  apply_node_join(placement, {.id = 3});
  assign_roles(placement);
  ASSERT_FALSE(placement.planned_tiles.empty());
  placement.find_node(3)->is_up = false;
  assign_roles(placement);
  EXPECT_TRUE(placement.planned_tiles.empty());
  EXPECT_EQ(placement.tile_owners, initial.tile_owners);
}

TEST(PlacementTest, TilesReturnAfterOverlappingFailures) {
  const Placement initial = create_formed_placement({100, 100, 100, 100, 100, 100}, 16);
  Placement placement = initial;
  for (const NodeId toggled : {1, 4, 2, 1, 2, 4}) {
    placement.find_node(toggled)->is_up = !placement.is_node_up(toggled);
    complete_assignment(placement);
  }
  EXPECT_EQ(placement.tile_owners, initial.tile_owners);
  EXPECT_TRUE(placement.displaced_tiles.empty());
}

TEST(PlacementTest, DrainingNodeHoldsRolesIfNoOtherNodeIsUp) {
  Placement placement = create_formed_placement({100, 100, 100, 100}, 1);
  ASSERT_OK(apply_node_draining(placement, 3, true));
  for (const NodeId id : {0, 1, 2}) {
    placement.find_node(id)->is_up = false;
  }
  complete_assignment(placement);
  EXPECT_TRUE(placement.get_owned_tiles(3).all());
  EXPECT_EQ(placement.get_log_leader(0), 3U);
}

TEST(PlacementTest, InvalidFeedAndNodeChangesAreRefused) {
  Placement placement = create_formed_placement({100}, 1);
  EXPECT_EQ(apply_feed_addition(placement, kMaxFeedCount).error().code,
            ErrorCode::kInvalidArgument);
  EXPECT_EQ(apply_feed_retirement(placement, 1).error().code, ErrorCode::kNotFound);
  EXPECT_EQ(apply_node_draining(placement, 1, true).error().code, ErrorCode::kNotFound);
  ASSERT_OK(apply_feed_retirement(placement, 0));
  EXPECT_EQ(apply_feed_addition(placement, 0).error().code, ErrorCode::kConflict);
}

TEST(PlacementTest, DecodingRefusesViolatedInvariants) {
  const wire::ClusterPlacement valid = encode_placement(create_formed_placement({100, 100}, 2));
  std::vector<wire::ClusterPlacement> messages(7, valid);
  messages[0].mutable_tile_owners()->RemoveLast();
  messages[1].mutable_nodes(1)->set_id(0);
  messages[2].mutable_nodes(1)->set_weight(0);
  messages[3].mutable_feeds()->SwapElements(0, 1);
  (*messages[4].mutable_displaced_tiles())[kTileCount] = 0;
  (*messages[5].mutable_planned_tiles())[kTileCount] = 0;
  messages[6].mutable_nodes(1)->set_capacity_percent(0);
  for (const wire::ClusterPlacement& message : messages) {
    EXPECT_EQ(decode_placement(message).error().code, ErrorCode::kCorrupt);
  }
}

TEST(PinnedFeedTest, BalanceLeavesAHandedOverFeedUntilAllNodesAreUp) {
  Placement placement = create_formed_placement({100, 100, 100}, 2);
  placement.find_node(2)->is_up = false;
  apply_log_handover(placement, 1, 0);
  assign_roles(placement);
  placement = decode_placement(encode_placement(placement)).value();
  assign_roles(placement);
  EXPECT_EQ(placement.get_log_leader(1), 0U);

  placement.find_node(2)->is_up = true;
  assign_roles(placement);
  EXPECT_NE(placement.get_log_leader(1), 0U);
}

TEST(PinnedFeedTest, OverloadedNodeCanReceiveAndKeepALog) {
  for (const LogId log : {LogId{1}, kPublisherLog}) {
    Placement placement = create_formed_placement({100, 100, 100}, 2);
    placement.find_node(0)->is_overloaded = true;
    placement.find_node(2)->is_up = false;
    assign_roles(placement);
    EXPECT_EQ(list_leader_candidates(placement), (std::vector<NodeId>{0, 1}));
    apply_log_handover(placement, log, 0);
    assign_roles(placement);
    EXPECT_EQ(placement.get_log_leader(log), 0U);
  }
}

TEST(PinnedFeedTest, FeedLeavesAFailedReceiverAndIsNoLongerPinned) {
  Placement placement = create_formed_placement({100, 100, 100}, 2);
  apply_log_handover(placement, 1, 0);
  placement.find_node(0)->is_up = false;
  assign_roles(placement);
  EXPECT_NE(placement.get_log_leader(1), 0U);
  EXPECT_FALSE(placement.find_feed(1)->is_pinned);
}

TEST(PlacementTest, FeatureVersionRisesOnlyToOneThatEveryNodeSupports) {
  Placement placement = create_initial_placement(2, 1);
  apply_node_join(placement, {.id = 0, .feature_versions = {4, 6}});
  EXPECT_OK(apply_feature_version_raise(placement, 4));
  EXPECT_THAT(apply_feature_version_raise(placement, 5).error().message,
              testing::HasSubstr("node=1 has not joined"));

  apply_node_join(placement, {.id = 1, .feature_versions = {4, 5}});
  placement.find_node(1)->is_up = false;
  EXPECT_THAT(apply_feature_version_raise(placement, 6).error().message,
              testing::HasSubstr("node=1 supports [4, 5]"));
  EXPECT_EQ(placement.feature_version, 4U);
  EXPECT_OK(apply_feature_version_raise(placement, 5));
  EXPECT_EQ(apply_feature_version_raise(placement, 4).error().code, ErrorCode::kConflict);
  EXPECT_EQ(placement.feature_version, 5U);
  EXPECT_EQ(*decode_placement(encode_placement(placement)), placement);
}

}  // namespace
}  // namespace trafmat
