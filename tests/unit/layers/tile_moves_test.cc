#include "layers/moves/tile_moves.h"

#include <gtest/gtest.h>

namespace trafmat {
namespace {

TimePoint make_time(int seconds) { return TimePoint(std::chrono::seconds(seconds)); }

class TileMovesTest : public testing::Test {
 protected:
  TileMovesTest() {
    record_placement(1);
    for (NodeId id = 0; id < 3; ++id) {
      placement_.nodes.push_back({.id = id, .is_up = true});
    }
    placement_.tile_owners.assign(kTileCount, 0);
    record_placement(2);
  }

  void record_placement(int seconds) {
    moves_.record_placement(std::make_shared<const Placement>(placement_), make_time(seconds));
  }

  Placement placement_;
  TileMoves moves_;
};

TEST_F(TileMovesTest, SupersetHasTheTilesOfTheSameAndLaterMoves) {
  EXPECT_TRUE(moves_.find_moved_superset(0b0001, make_time(2)).all());
  placement_.tile_owners[0] = 1;
  placement_.tile_owners[1] = 2;
  record_placement(3);
  placement_.tile_owners[2] = 1;
  placement_.tile_owners[3] = 2;
  record_placement(4);
  EXPECT_EQ(moves_.find_moved_superset(0b0100, make_time(5)), TileSet(0b1100));
  EXPECT_EQ(moves_.find_moved_superset(0b0001, make_time(5)), TileSet(0b1111));
  EXPECT_TRUE(moves_.find_moved_superset(0b10100, make_time(5)).all());
  EXPECT_TRUE(moves_.find_moved_superset(0b0101, make_time(3) + TileMoves::kPeriod).all());
  moves_.extend_period(make_time(10));
  EXPECT_EQ(moves_.find_moved_superset(0b0101, make_time(3) + TileMoves::kPeriod), TileSet(0b1111));
}

TEST_F(TileMovesTest, DonorIsKnownBeforeAndAfterAPlannedMoveButNotAfterItsFailure) {
  const std::map<NodeId, TileSet> expected = {{0, 0b01}};
  placement_.planned_tiles[0] = 1;
  record_placement(3);
  EXPECT_EQ(moves_.find_donors(0b01, make_time(3)), expected);
  placement_.planned_tiles.clear();
  placement_.tile_owners[0] = 1;
  record_placement(4);
  EXPECT_EQ(moves_.find_donors(0b01, make_time(4)), expected);
  EXPECT_TRUE(moves_.find_donors(0b11, make_time(4)).empty());

  placement_.nodes[1].is_up = false;
  placement_.tile_owners[0] = 2;
  record_placement(5);
  placement_.nodes[1].is_up = true;
  record_placement(6);
  EXPECT_TRUE(moves_.find_donors(0b01, make_time(6)).empty());
}

}  // namespace
}  // namespace trafmat
