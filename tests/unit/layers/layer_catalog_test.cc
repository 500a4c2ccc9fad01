#include "layers/catalog/layer_catalog.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <set>

namespace trafmat {
namespace {

using testing::ElementsAre;

TimePoint make_time(int seconds) { return TimePoint(std::chrono::seconds(seconds)); }

LayerKey make_key(std::uint64_t window_index, const TileSet& tiles) {
  return {0, get_window_range(kSplitLevel, window_index), tiles};
}

// Node 0 starts as the owner of all tiles, and node 1 as their standby.
class LayerCatalogTest : public testing::Test {
 protected:
  LayerCatalogTest() {
    record_placement(0);
    for (NodeId id = 0; id < 4; ++id) {
      placement_.nodes.push_back({.id = id, .incarnation = 1, .is_up = true});
    }
    placement_.tile_owners.assign(kTileCount, 0);
    placement_.tile_standbys.assign(kTileCount, 1);
    record_placement(1);
  }

  void record_placement(int seconds, std::uint64_t window_count = 0) {
    catalog_.record_placement(std::make_shared<const Placement>(placement_),
                              {{0, {0, window_count << kSplitLevel}}}, make_time(seconds));
  }
  void record_position(std::uint64_t window_count, int seconds) {
    catalog_.record_positions({{0, {0, window_count << kSplitLevel}}}, make_time(seconds));
  }

  // Returns the nodes that evaluate the first two tiles of a window.
  std::vector<NodeId> find_evaluators(int level, std::uint64_t index, int min_seconds = 0) const {
    const PlacementPtr holders = catalog_.find_cut_holders(
        placement_, {{0, get_window_range(level, index)}}, make_time(min_seconds));
    const std::vector<NodeId>& owners = holders ? holders->tile_owners : placement_.tile_owners;
    return {owners[0], owners[1]};
  }

  Placement placement_;
  LayerCatalog catalog_;
};

TEST_F(LayerCatalogTest, FormerHoldersHaveOnlyTheRangesBeforeTheirChange) {
  placement_.tile_owners[0] = 2;
  placement_.tile_standbys[0] = 3;
  record_placement(10);
  record_position(3, 11);
  EXPECT_EQ(catalog_.find_holders(make_key(100, 0b1)).size(), 4U);

  record_position(5, 12);
  EXPECT_THAT(catalog_.find_holders(make_key(5, 0b01)),
              ElementsAre(LayerHolder{2, HolderRole::kOwner, 0b01},
                          LayerHolder{0, HolderRole::kFormerOwner, 0b01},
                          LayerHolder{3, HolderRole::kStandby, 0b01},
                          LayerHolder{1, HolderRole::kStandby, 0b01}));
  EXPECT_THAT(catalog_.find_holders(make_key(6, 0b11)),
              ElementsAre(LayerHolder{0, HolderRole::kOwner, 0b10},
                          LayerHolder{2, HolderRole::kOwner, 0b01},
                          LayerHolder{1, HolderRole::kStandby, 0b10},
                          LayerHolder{3, HolderRole::kStandby, 0b01}));
}

TEST_F(LayerCatalogTest, DownOrRestartedFormerOwnerIsNoHolder) {
  placement_.nodes[0].is_up = false;
  placement_.tile_owners.assign(kTileCount, 1);
  placement_.tile_standbys.assign(kTileCount, kNoNode);
  record_placement(2);
  EXPECT_EQ(catalog_.find_holders(make_key(0, 0b1)).size(), 1U);

  placement_.nodes[0].is_up = true;  // After a pause.
  record_placement(3);
  EXPECT_EQ(catalog_.find_holders(make_key(0, 0b1)).size(), 2U);

  placement_.nodes[0].incarnation = 2;
  record_placement(4);
  EXPECT_EQ(catalog_.find_holders(make_key(0, 0b1)).size(), 1U);
}

TEST_F(LayerCatalogTest, CutGoesToTheOwnersOfItsTimeWhileTheyHoldIt) {
  placement_.tile_owners[0] = 1;
  record_placement(10, 4);
  placement_.tile_owners[0] = 2;
  placement_.tile_owners[1] = 3;
  record_placement(20, 8);
  EXPECT_THAT(find_evaluators(22, 0), ElementsAre(0, 0));
  EXPECT_THAT(find_evaluators(22, 1), ElementsAre(1, 0));
  EXPECT_THAT(find_evaluators(22, 2), ElementsAre(2, 3));
  EXPECT_THAT(find_evaluators(24, 0), ElementsAre(2, 3));
  EXPECT_THAT(find_evaluators(22, 0, /*min_seconds=*/15), ElementsAre(1, 0));

  placement_.nodes[0].incarnation = 2;
  EXPECT_THAT(find_evaluators(22, 0), ElementsAre(1, 3));
  placement_.nodes[1].is_up = false;
  EXPECT_THAT(find_evaluators(22, 0), ElementsAre(2, 3));
}

TEST_F(LayerCatalogTest, OverloadedFormerOwnerEvaluatesNothing) {
  placement_.nodes[0].is_overloaded = true;
  placement_.tile_owners.assign(kTileCount, 1);
  record_placement(10, 64);
  for (const int level : {17, 24, 25}) {
    EXPECT_THAT(find_evaluators(level, 0), ElementsAre(1, 1));
  }
}

TEST_F(LayerCatalogTest, LostTilesOfASmallCutGoToOneOwnerThatVariesWithTheCut) {
  placement_.nodes[0].is_up = false;
  for (std::size_t tile = 0; tile < kTileCount; ++tile) {
    placement_.tile_owners[tile] = 1 + (tile % 3);
  }
  record_placement(10, 64);
  std::set<NodeId> substitutes;
  for (std::uint64_t index = 0; index < 64; ++index) {
    const std::vector<NodeId> nodes = find_evaluators(kSplitLevel, index);
    EXPECT_EQ(nodes[0], nodes[1]);
    substitutes.insert(nodes[0]);
  }
  EXPECT_THAT(substitutes, ElementsAre(1, 2, 3));
  EXPECT_THAT(find_evaluators(22, 0), ElementsAre(1, 2));
}

TEST_F(LayerCatalogTest, EveryOwnerSubstitutesForLostTiles) {
  for (std::size_t tile = 0; tile < kTileCount; ++tile) {
    placement_.tile_owners[tile] = tile % 4;
  }
  record_placement(2);
  placement_.nodes[0].is_up = false;
  std::ranges::replace(placement_.tile_owners, NodeId{0}, NodeId{1});
  record_placement(10, 64);
  std::set<NodeId> substitutes;
  for (std::uint64_t index = 0; index < 64; ++index) {
    substitutes.insert(find_evaluators(kSplitLevel, index)[0]);
  }
  EXPECT_THAT(substitutes, ElementsAre(1, 2, 3));
}

TEST(SingleSubstituteTest, TakesLongerRangesOfManyFeedsUpToALimitOfPackets) {
  const auto is_preferred = [](FeedId feed_count, int level, std::size_t tile_count) {
    Cut cut;
    for (FeedId feed = 0; feed < feed_count; ++feed) {
      cut.push_back({feed, get_window_range(level, 3)});
    }
    return prefers_single_substitute(cut, TileSet().set() >> (kTileCount - tile_count));
  };
  EXPECT_TRUE(is_preferred(16, 21, 146));
  EXPECT_FALSE(is_preferred(16, 22, 146));
  EXPECT_TRUE(is_preferred(64, 23, 146));
  EXPECT_FALSE(is_preferred(64, 23, 800));
  EXPECT_FALSE(is_preferred(64, 25, 1));
}

TEST_F(LayerCatalogTest, MissingTilesAreThoseThatMovedAfterTheRange) {
  EXPECT_TRUE(catalog_.find_missing_tiles(0, make_key(0, 0b0001)).all());
  placement_.tile_owners[0] = 2;
  placement_.tile_owners[1] = 3;
  record_placement(10);
  record_position(5, 15);
  placement_.tile_owners[2] = 2;
  placement_.tile_owners[3] = 3;
  record_placement(20);
  record_position(9, 25);
  EXPECT_EQ(catalog_.find_missing_tiles(2, make_key(7, 0b0100)), TileSet(0b1100));
  EXPECT_EQ(catalog_.find_missing_tiles(2, make_key(3, 0b0001)), TileSet(0b1111));
  EXPECT_TRUE(catalog_.find_missing_tiles(2, make_key(7, 0b0101)).all());
  EXPECT_TRUE(catalog_.find_missing_tiles(2, make_key(10, 0b0100)).all());
}

TEST_F(LayerCatalogTest, StandbysOfOneOwnerMissTheSameTiles) {
  placement_.tile_owners[0] = 2;
  placement_.tile_owners[1] = 2;
  placement_.tile_standbys[1] = 3;
  record_placement(2);
  record_position(1, 10);
  EXPECT_EQ(catalog_.find_missing_tiles(1, make_key(7, 0b01)), TileSet(0b11));
  EXPECT_EQ(catalog_.find_missing_tiles(3, make_key(7, 0b10)), TileSet(0b11));
}

}  // namespace
}  // namespace trafmat
