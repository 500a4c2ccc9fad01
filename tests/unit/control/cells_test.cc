#include "control/placement/cells.h"

#include <gtest/gtest.h>

#include <functional>
#include <set>

#include "control/load/row_controller.h"
#include "control/placement/placement_codec.h"
#include "unit/control/formed_placement.h"

namespace trafmat {
namespace {

using namespace std::chrono_literals;

constexpr FeedId kFeedCount = 64;

std::shared_ptr<Placement> make_placement(
    NodeId node_count, const std::function<NodeId(NodeId)>& get_zone = [](NodeId) { return 0; }) {
  auto placement = std::make_shared<Placement>(create_initial_placement(node_count, kFeedCount));
  for (NodeId id = 0; id < node_count; ++id) {
    apply_node_join(*placement, {.id = id, .incarnation = 1, .zone = std::to_string(get_zone(id))});
  }
  assign_roles(*placement);
  return placement;
}

TEST(CellsTest, CellCountGrowsWithTheSquareRootOfTheNodeCount) {
  for (const auto& [node_count, cell_count] :
       {std::pair(32, 0), {33, 4}, {48, 8}, {192, 16}, {400, 16}, {1024, 32}}) {
    EXPECT_EQ(make_placement(node_count)->cell_count, cell_count) << node_count;
  }
}

TEST(CellsTest, EachOf400NodesReachesAllOthersInTwoHopsThroughItsNeighbors) {
  const auto placement = make_placement(400);
  const Cells cells(placement);
  for (const NodeId source : placement->get_up_nodes()) {
    std::set<NodeId> peers;
    for (const NodeId destination : placement->get_up_nodes()) {
      const NodeId next_hop = cells.choose_next_hop(source, destination);
      ASSERT_EQ(cells.choose_next_hop(next_hop, destination), destination);
      ASSERT_TRUE(are_neighbors(*placement, source, next_hop));
      peers.insert(next_hop);
    }
    peers.erase(source);
    ASSERT_EQ(peers.size(), 15 + 24);
  }
}

TEST(CellsTest, CellSizesDifferByAtMostOne) {
  const auto placement = make_placement(50);
  std::multiset<std::size_t> sizes;
  for (const auto& members : Cells(placement).group_nodes(placement->get_up_nodes())) {
    sizes.insert(members.size());
  }
  EXPECT_EQ(sizes, (std::multiset<std::size_t>{6, 6, 6, 6, 6, 6, 7, 7}));
}

TEST(CellsTest, FailureChangesOnlyTheRoutesThroughTheFailedNode) {
  const auto placement = make_placement(36);
  EXPECT_EQ(Cells(placement).choose_next_hop(0, 5), 4);
  placement->find_node(4)->is_up = false;
  EXPECT_EQ(Cells(placement).choose_next_hop(0, 5), 8);
  EXPECT_EQ(Cells(placement).choose_next_hop(2, 5), 6);
}

TEST(CellsTest, FailureMovesNoTileToAnotherCellAndOnlyTheFeedsOfTheFailedHolder) {
  for (const NodeId node_count : {48, 400}) {
    const auto before = make_placement(node_count, [](NodeId id) { return id / 4; });
    const auto after = std::make_shared<Placement>(*before);
    const std::size_t cell = before->get_cell(1);
    after->find_node(1)->is_up = false;
    complete_assignment(*after);
    EXPECT_EQ(Cells(after).list_cell_tiles(), Cells(before).list_cell_tiles());
    std::multiset<NodeId> substitutes;
    for (FeedId feed = 0; feed < kFeedCount; ++feed) {
      if (const NodeId holder = Cells(after).get_holder(cell, feed);
          holder != Cells(before).get_holder(cell, feed)) {
        EXPECT_EQ(Cells(before).get_holder(cell, feed), 1);
        substitutes.insert(holder);
      }
    }
    ASSERT_FALSE(substitutes.empty());
    EXPECT_LE(substitutes.count(*substitutes.begin()), (substitutes.size() + 2) / 3);
  }
}

TEST(CellsTest, HoldersOfAFeedAreInDifferentZonesHoweverTheNodesAreNumbered) {
  using ZoneFunction = std::function<NodeId(NodeId)>;
  for (const ZoneFunction& get_zone : {ZoneFunction([](NodeId id) { return id / 8; }),
                                       ZoneFunction([](NodeId id) { return id % 50; }),
                                       ZoneFunction([](NodeId id) { return id % 16; })}) {
    const Cells cells(make_placement(400, get_zone));
    for (FeedId feed = 0; feed < kFeedCount; ++feed) {
      std::multiset<NodeId> zones;
      for (std::size_t cell = 0; cell < cells.get_cell_count(); ++cell) {
        zones.insert(get_zone(cells.get_holder(cell, feed)));
      }
      EXPECT_GE(std::set(zones.begin(), zones.end()).size(), 12) << feed;
    }
  }
}

TEST(CellsTest, GrowthKeepsEachSlotAndDividesEachCellInTwo) {
  const auto before = make_placement(42);
  Placement after = decode_placement(encode_placement(*before)).value();
  EXPECT_EQ(after, *before);
  apply_node_join(after, {.id = 7, .incarnation = 2});
  apply_node_join(after, {.id = 900, .incarnation = 1});
  assign_roles(after);
  EXPECT_EQ(after.cell_count, 2 * before->cell_count);
  EXPECT_EQ(after.find_node(900)->slot, 42);
  for (const NodeInfo& node : before->nodes) {
    EXPECT_EQ(after.get_cell(node.id) % before->cell_count, before->get_cell(node.id));
  }
}

class RowControllerTest : public testing::Test {
 protected:
  // `row_count` rows would receive this traffic at the intended rate.
  void add_samples(double row_count, int sample_count) {
    for (int index = 0; index < sample_count; ++index) {
      controller_.adjust_placement(
          row_count * placement_.cell_count * RowController::kHolderByteRate,
          /*is_recovering=*/false, now_ += 2s, placement_);
    }
  }

  Placement placement_ = *make_placement(400);
  RowController controller_;
  TimePoint now_;
};

TEST_F(RowControllerTest, IdleClusterKeepsAllRowsForItsFirstTraffic) {
  placement_.feature_version = 4;
  add_samples(0, 100);
  add_samples(0.5, 1);
  add_samples(20, 100);
  EXPECT_EQ(placement_.active_row_count, 0);
}

TEST_F(RowControllerTest, RowsFollowTheRateFromFeatureVersion5) {
  placement_.feature_version = 5;
  add_samples(0, 1);
  const Placement idle = placement_;
  EXPECT_EQ(placement_.active_row_count, 8);
  add_samples(0.5, 1);
  add_samples(11, 50);
  add_samples(17, 1);
  EXPECT_EQ(placement_, idle);
  add_samples(17, 1);
  EXPECT_EQ(placement_.active_row_count, 16);
  EXPECT_EQ(placement_.first_active_row, idle.first_active_row);
  add_samples(25, 2);
  EXPECT_EQ(placement_.active_row_count, 0);
  add_samples(7, 20);
  EXPECT_EQ(placement_.active_row_count, 0);
  add_samples(7, 20);
  EXPECT_EQ(placement_.active_row_count, 8);
  add_samples(1, 40);
  EXPECT_EQ(placement_.active_row_count, 1);
  add_samples(2, 1);
  EXPECT_EQ(placement_.active_row_count, 8);
}

TEST_F(RowControllerTest, SharedRowsTakeTurns) {
  placement_.feature_version = 5;
  std::set<std::uint32_t> rows;
  for (int sample_count = 0; sample_count < 2000; ++sample_count) {
    add_samples(8, 1);
    for (std::uint32_t index = 0; index < placement_.active_row_count; ++index) {
      rows.insert((placement_.first_active_row + index) % 25);
    }
  }
  EXPECT_EQ(rows.size(), 25);
}

TEST_F(RowControllerTest, LightTrafficUsesOneRowUntilItRises) {
  placement_.feature_version = 4;
  add_samples(0.9, 2);
  add_samples(1.3, 2);
  EXPECT_EQ(placement_.active_row_count, 1);
  add_samples(2, 1);
  EXPECT_EQ(placement_.active_row_count, 0);
  add_samples(20, 1);
  add_samples(1, 20);
  EXPECT_EQ(placement_.active_row_count, 0);
  add_samples(1, 20);
  EXPECT_EQ(placement_.active_row_count, 1);
}

TEST_F(RowControllerTest, EveryRowTakesATurn) {
  std::set<std::uint32_t> rows;
  for (int sample_count = 0; sample_count < 2000; ++sample_count) {
    add_samples(1, 1);
    rows.insert(placement_.first_active_row);
  }
  EXPECT_EQ(rows.size(), 25);
}

}  // namespace
}  // namespace trafmat
