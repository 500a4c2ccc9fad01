#include "layers/cascade/layer_store.h"

#include <gtest/gtest.h>

namespace trafmat {
namespace {

constexpr std::size_t kLimitBytes = std::size_t{1} << 20;

LayerPtr make_sized_layer(std::size_t link_count) {
  LayerBuilder builder(link_count);
  for (LinkKey key = 0; key < link_count; ++key) {
    builder.append_link(key, 1);
  }
  return builder.finish_layer();
}

LayerKey make_key(int level, std::uint64_t index, const TileSet& tiles = 0b0011) {
  return {0, get_window_range(level, index), tiles};
}

class LayerStoreTest : public testing::Test {
 protected:
  LayerStoreTest() { store_.set_owned_tiles(0b0011); }

  LayerPtr insert_layer(const LayerKey& key, std::size_t link_count = 100) {
    return store_.insert_layer(key, make_sized_layer(link_count));
  }
  bool holds_layer(const LayerKey& key) { return store_.find_layer(key) != nullptr; }

  MemoryBudget budget_{kLimitBytes};
  LayerStore store_{budget_, {{23, 27}, kLimitBytes}};
};

TEST_F(LayerStoreTest, CoverCombinesSubsetsSupersetsAndGaps) {
  const LayerPtr subset = insert_layer(make_key(20, 0, 0b0001));
  const LayerPtr superset = insert_layer(make_key(20, 1, 0b0111));
  insert_layer(make_key(20, 2, 0b1100));

  const LayerCover cover = store_.find_cover(make_key(22, 0));
  EXPECT_EQ(cover.layers, std::vector{subset});
  ASSERT_EQ(cover.supersets.size(), 1U);
  EXPECT_EQ(cover.supersets[0].key, make_key(20, 1));
  EXPECT_EQ(cover.supersets[0].layer, superset);
  EXPECT_EQ(cover.gaps, (std::vector{make_key(20, 0, 0b0010), make_key(21, 1)}));
}

TEST_F(LayerStoreTest, StandbyLayersOutlastTheCacheButNotALackOfMemory) {
  const LayerKey standby_key = make_key(23, 32, 0b0100);
  store_.set_standby_tiles(0b0100);
  insert_layer(make_key(27, 2));
  insert_layer(standby_key, 10000);
  for (std::uint64_t index = 0; index < 16; ++index) {
    insert_layer(make_key(23, index), 10000);
  }
  EXPECT_LT(store_.get_layer_count(), 16U);
  EXPECT_TRUE(holds_layer(standby_key));
  EXPECT_TRUE(store_.has_standby_room());

  std::ignore = budget_.try_reserve(kLimitBytes);
  EXPECT_FALSE(holds_layer(standby_key));
  EXPECT_TRUE(holds_layer(make_key(27, 2)));
}

TEST_F(LayerStoreTest, StandbyLayersGoBeforeTheCacheIfRequiredLayersTakeHalfOfTheLimit) {
  const LayerKey standby_key = make_key(23, 32, 0b0100);
  store_.set_standby_tiles(0b0100);
  insert_layer(make_key(23, 0), 10000);
  insert_layer(standby_key, 10000);
  insert_layer(make_key(27, 2), 40000);
  store_.trim_cache();
  EXPECT_FALSE(store_.has_standby_room());
  std::ignore = budget_.try_reserve(kLimitBytes * 3 / 8);
  EXPECT_FALSE(holds_layer(standby_key));
  EXPECT_TRUE(holds_layer(make_key(23, 0)));
}

TEST_F(LayerStoreTest, PromotionProtectsALayerThatWasListedForEviction) {
  insert_layer(make_key(23, 0, 0b0100));
  store_.trim_cache();
  store_.set_owned_tiles(0b0111);
  std::ignore = budget_.try_reserve(kLimitBytes);
  EXPECT_TRUE(holds_layer(make_key(23, 0, 0b0100)));
}

TEST_F(LayerStoreTest, NewGenerationErasesOnlyItsFeed) {
  const LayerKey other_key{1, get_window_range(20, 0), 0b0011};
  insert_layer(make_key(27, 5));
  insert_layer(other_key);
  EXPECT_TRUE(store_.advance_generation(0, 7));
  EXPECT_FALSE(holds_layer(make_key(27, 5)));
  EXPECT_TRUE(holds_layer(other_key));

  insert_layer(make_key(20, 0));
  EXPECT_FALSE(store_.advance_generation(0, 7));
  EXPECT_TRUE(store_.is_required(make_key(20, 0)));
  EXPECT_EQ(store_.find_pieces(make_key(20, 0)).pieces.at(0).generation, 7U);
}

TEST_F(LayerStoreTest, InsertionsOverTheLimitVisitABoundedNumberOfLayers) {
  constexpr FeedId kFeedCount = 1000;
  MemoryBudget budget(SIZE_MAX);
  LayerStore store(budget, {.limit_bytes = kLimitBytes});
  std::vector<LayerPtr> pinned_layers;
  for (std::uint64_t index = 0; index < 20; ++index) {
    for (FeedId feed = 0; feed < kFeedCount; ++feed) {
      pinned_layers.push_back(
          store.insert_layer({feed, get_window_range(17, index), 0b1}, make_sized_layer(10)));
    }
  }
  EXPECT_LT(store.get_visited_layer_count(), 400 * pinned_layers.size());

  pinned_layers.clear();
  for (FeedId feed = 0; feed < kFeedCount; ++feed) {
    store.insert_layer({feed, get_window_range(17, 20), 0b1}, make_sized_layer(10));
  }
  EXPECT_LE(store.get_memory_bytes(), kLimitBytes);
}

TEST_F(LayerStoreTest, NoRangeIsInTwoGaps) {
  insert_layer(make_key(20, 1, 0b0001));
  insert_layer(make_key(21, 0, 0b0010));
  insert_layer(make_key(20, 3, 0b0100));
  EXPECT_EQ(store_.find_cover(make_key(22, 0, 0b1111)).gaps,
            (std::vector{make_key(20, 0, 0b1101), make_key(20, 1, 0b1100), make_key(20, 2, 0b1111),
                         make_key(20, 3, 0b1011)}));
}

TEST_F(LayerStoreTest, SmallLayerDoesNotHideLargeLayersOfOtherTileSets) {
  const LayerPtr original = insert_layer(make_key(23, 0, 0b0001));
  insert_layer(make_key(20, 3));
  EXPECT_EQ(store_.find_cover(make_key(23, 0)).layers, std::vector{original});

  const LayerPtr gained = insert_layer(make_key(23, 0, 0b0010));
  const LayerCover cover = store_.find_cover(make_key(23, 0));
  EXPECT_EQ(cover.layers, (std::vector{original, gained}));
  EXPECT_TRUE(cover.supersets.empty());
  EXPECT_TRUE(cover.gaps.empty());
}

TEST_F(LayerStoreTest, OnlySmallSupersededLayersHaveTheirOwnLimit) {
  LayerStore store(budget_, {{23, 27}, kLimitBytes, 2 * make_sized_layer(100)->get_memory_bytes()});
  store.set_owned_tiles(0b0011);
  const std::vector<LayerKey> kept = {make_key(23, 0), make_key(23, 1), make_key(20, 1),
                                      make_key(27, 0), make_key(27, 3)};
  store.insert_layer(make_key(20, 128), make_sized_layer(100));  // Older, but not superseded.
  store.insert_layer(make_key(20, 0), make_sized_layer(100));
  for (const LayerKey& key : kept) {
    store.insert_layer(key, make_sized_layer(100));
  }

  store.trim_cache();
  EXPECT_EQ(store.find_layer(make_key(20, 0)), nullptr);
  EXPECT_EQ(store.get_layer_count(), kept.size() + 1);
}

TEST_F(LayerStoreTest, OldWindowsStayUntilTheBudgetLacksHeadroom) {
  const LayerPtr pinned = insert_layer(make_key(27, 0));
  const std::vector<LayerKey> kept = {make_key(27, 2), make_key(23, 47), make_key(23, 48),
                                      make_key(20, 391), make_key(20, 392)};
  const std::vector<LayerKey> old = {make_key(27, 1), make_key(20, 3), make_key(20, 4, 0b1100)};
  for (const auto& keys : {kept, old}) {
    for (const LayerKey& key : keys) {
      insert_layer(key);
    }
  }
  store_.trim_cache();
  EXPECT_EQ(store_.get_layer_count(), 1 + kept.size() + old.size());

  const MemoryReservation work = budget_.force_reserve(kLimitBytes * 3 / 4);
  insert_layer(kept.back());
  store_.trim_cache();
  EXPECT_EQ(store_.get_layer_count(), 1 + kept.size());
  EXPECT_TRUE(holds_layer(make_key(27, 0)));
  for (const LayerKey& key : kept) {
    EXPECT_TRUE(holds_layer(key)) << key.range.begin;
  }
  EXPECT_EQ(budget_.get_used_bytes(), work.size() + store_.get_memory_bytes());
}

TEST(LayerStoreHorizonTest, WindowThatWasNewestWithinTheHorizonIsNotTrimmed) {
  for (const Duration horizon : {Duration(std::chrono::hours(1)), Duration::zero()}) {
    MemoryBudget budget(kLimitBytes);
    LayerStore store(budget,
                     {.cascade_levels = {27}, .limit_bytes = kLimitBytes, .live_horizon = horizon});
    store.set_owned_tiles(0b0011);
    for (std::uint64_t index = 0; index < 4; ++index) {
      store.insert_layer(make_key(27, index), make_sized_layer(100));
    }
    const MemoryReservation reservation = *budget.try_reserve(kLimitBytes * 7 / 8);
    store.trim_cache();
    EXPECT_EQ(store.get_layer_count(), horizon == Duration::zero() ? 1U : 4U);
  }
}

TEST_F(LayerStoreTest, LeastRecentlyUsedOfEqualLayersIsEvicted) {
  insert_layer(make_key(27, 9));
  insert_layer(make_key(23, 0), 30000);
  insert_layer(make_key(23, 1), 30000);
  EXPECT_TRUE(holds_layer(make_key(23, 0)));
  insert_layer(make_key(23, 2), 30000);
  EXPECT_TRUE(holds_layer(make_key(23, 0)));
  EXPECT_FALSE(holds_layer(make_key(23, 1)));
}

TEST_F(LayerStoreTest, LayersBelowAnOffsetAreErasedForEveryTileSet) {
  for (const LayerKey& key : {make_key(27, 0), make_key(23, 15, 0b1100), make_key(23, 16)}) {
    insert_layer(key);
  }
  store_.erase_layers_before(0, get_window_size(27));
  EXPECT_EQ(store_.get_layer_count(), 1);
  EXPECT_TRUE(holds_layer(make_key(23, 16)));
}

TEST_F(LayerStoreTest, BudgetReclaimsSupersededButNotRequiredLayers) {
  insert_layer(make_key(20, 0), 50000);
  insert_layer(make_key(23, 0));
  EXPECT_TRUE(budget_.try_reserve(kLimitBytes / 2));
  EXPECT_FALSE(holds_layer(make_key(20, 0)));
  EXPECT_FALSE(budget_.try_reserve(kLimitBytes));
  EXPECT_TRUE(holds_layer(make_key(23, 0)));
}

TEST_F(LayerStoreTest, ErasedLayerStaysChargedUntilReleased) {
  LayerPtr layer = insert_layer(make_key(20, 0));
  store_.erase_layer(make_key(20, 0));
  EXPECT_EQ(budget_.get_used_bytes(), layer->get_memory_bytes());
  layer.reset();
  EXPECT_EQ(budget_.get_used_bytes(), 0U);
}

}  // namespace
}  // namespace trafmat
