#include "tile/tile_moves.h"

#include <gtest/gtest.h>

namespace trafmat {
namespace {

TimePoint make_time(int seconds) { return TimePoint(std::chrono::seconds(seconds)); }

TEST(TileMovesTest, SupersetHasTheTilesOfTheSameAndLaterMoves) {
  TileMoves moves;
  std::vector<NodeId> owners(kTileCount, 0);
  moves.record_owners({}, make_time(1));
  moves.record_owners(owners, make_time(2));
  EXPECT_TRUE(moves.find_moved_superset(0b0001, make_time(0)).all());

  owners[0] = 1;
  owners[1] = 2;
  moves.record_owners(owners, make_time(3));
  owners[2] = 1;
  owners[3] = 2;
  moves.record_owners(owners, make_time(4));
  EXPECT_EQ(moves.find_moved_superset(0b0100, make_time(0)), TileSet(0b1100));
  EXPECT_EQ(moves.find_moved_superset(0b0001, make_time(0)), TileSet(0b1111));
  EXPECT_TRUE(moves.find_moved_superset(0b10100, make_time(0)).all());
  EXPECT_TRUE(moves.find_moved_superset(0b0101, make_time(3)).all());
}

}  // namespace
}  // namespace trafmat
