#include <gtest/gtest.h>

#include "block/codec/layer_codec.h"
#include "common/rollback_count.h"
#include "common/tile_runs.h"
#include "layers/cascade/layer_store.h"
#include "layers/tile_protocol.h"
#include "protocol/conversions.h"
#include "query/summary/lru_cache.h"
#include "unit/layers/tile_expectations.h"

namespace trafmat {
namespace {

TEST(RollbackTest, OnlyAHigherCountEmptiesTheCaches) {
  int call_count = 0;
  const auto subscription = subscribe_to_rollbacks([&] { ++call_count; });
  MemoryBudget memory(std::size_t{1} << 30);
  LruCache<int, int> cache(memory, 1 << 20);
  cache.insert_value(1, 10, 0);

  merge_rollback_count(get_rollback_count());
  EXPECT_EQ(cache.find_value(1), 10);
  merge_rollback_count(get_rollback_count() + 2);
  EXPECT_EQ(cache.find_value(1), 0);
  EXPECT_EQ(call_count, 1);
}

TEST(RollbackTest, ResultOfAComputationFromBeforeARollbackIsNotCached) {
  MemoryBudget memory(std::size_t{1} << 30);
  LruCache<int, int> cache(memory, 1 << 20);
  LayerStore store(memory, {.cascade_levels = {22}, .limit_bytes = 1 << 20});
  const LayerKey earlier_key{0, get_window_range(kSplitLevel, 0), get_all_tiles()};

  record_rollback();

  cache.insert_value(1, 10, 0, earlier_key.stamp);
  EXPECT_EQ(cache.find_value(1), 0);
  store.insert_layer(earlier_key, concatenate_layers({}));
  EXPECT_EQ(store.find_layer(earlier_key), nullptr);
  store.insert_layer({0, earlier_key.range, earlier_key.tiles}, concatenate_layers({}));
  EXPECT_NE(store.find_layer(earlier_key), nullptr);
}

TEST(RollbackTest, LayerFromBeforeANewGenerationOfItsFeedIsNotStored) {
  MemoryBudget memory(std::size_t{1} << 30);
  LayerStore store(memory, {.cascade_levels = {22}, .limit_bytes = 1 << 20});
  const LayerKey earlier_key{0, get_window_range(kSplitLevel, 0), get_all_tiles()};
  const LayerKey other_feed_key{1, earlier_key.range, earlier_key.tiles};

  ASSERT_TRUE(store.advance_generation(0, 5));

  store.insert_layer(earlier_key, concatenate_layers({}));
  EXPECT_EQ(store.find_layer(earlier_key), nullptr);
  store.insert_layer(other_feed_key, concatenate_layers({}));
  EXPECT_NE(store.find_layer(other_feed_key), nullptr);
  store.insert_layer({0, earlier_key.range, earlier_key.tiles}, concatenate_layers({}));
  EXPECT_NE(store.find_layer(earlier_key), nullptr);
}

TEST(RollbackTest, FragmentThatWasQueuedBeforeARollbackIsNotStored) {
  TileCluster cluster({});
  cluster.set_log_readable(false);
  record_rollback();
  const TileSet tiles = cluster.get_placement().get_owned_tiles(0);
  const auto is_delivery_stored = [&](std::uint64_t index, RollbackCount rollback_count) {
    const OffsetRange range = get_window_range(kSplitLevel, index);
    wire::TileDeliveryRequest request;
    wire::TileFragment& fragment = *request.add_fragments();
    *fragment.mutable_range() = to_wire(range);
    fragment.set_tiles(encode_tile_runs(tiles));
    fragment.set_rollback_count(rollback_count);
    EXPECT_TRUE(cluster.get_context(1)
                    .runtime
                    .run_blocking(cluster.get_view(1).call(
                        0, kTileDeliveryMethod, request,
                        {.timeout = std::chrono::minutes(1),
                         .attachments = {encode_layer(*concatenate_layers({}))}}))
                    .ok());
    return cluster.acquire_layers(0, {{0, range}}, tiles).ok();
  };

  EXPECT_TRUE(is_delivery_stored(0, get_rollback_count()));
  EXPECT_FALSE(is_delivery_stored(1, get_rollback_count() - 1));
}

}  // namespace
}  // namespace trafmat
