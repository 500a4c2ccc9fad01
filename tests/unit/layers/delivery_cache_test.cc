#include "layers/delivery/delivery_cache.h"

#include <gtest/gtest.h>

namespace trafmat {
namespace {

TEST(DeliveryCacheTest, RecordsTilesAndEvictsTheLeastRecentlyUsedWindowsFirst) {
  constexpr std::size_t kWindowBytes = 10000;
  MemoryBudget budget(10 * kWindowBytes);
  DeliveryCache cache(budget, 4 * kWindowBytes);
  for (std::uint8_t index = 0; index < 4; ++index) {
    cache.insert_window({0, get_window_range(kSplitLevel, index), 0b101},
                        SharedBytes::copy_from(std::vector(kWindowBytes, index)));
  }
  const auto find_window = [&](std::uint64_t index) {
    return cache.find_window(0, get_window_range(kSplitLevel, index));
  };
  EXPECT_TRUE(find_window(0).tiles.none());
  EXPECT_EQ(find_window(1).encoded_layer.span().front(), 1);
  EXPECT_EQ(find_window(1).tiles, TileSet(0b101));

  EXPECT_TRUE(budget.try_reserve(7 * kWindowBytes));
  EXPECT_TRUE(find_window(1).tiles.any());
  EXPECT_TRUE(find_window(2).tiles.none());

  cache.erase_windows_before(0, get_window_range(kSplitLevel, 3).begin);
  EXPECT_TRUE(find_window(1).tiles.none());
  EXPECT_TRUE(find_window(3).tiles.any());
  cache.erase_windows_before(0, UINT64_MAX);
  EXPECT_EQ(budget.get_used_bytes(), 0U);
}

TEST(DeliveryCacheTest, HighCardinalityWindowsGetHalfOfTheCachedBytes) {
  MemoryBudget budget(1 << 20);
  DeliveryCache cache(budget, 1 << 20);
  const auto count_cached_windows = [&](FeedId feed, bool is_high_cardinality) {
    int window_count = 0;
    for (std::uint64_t index = 0; index < 6; ++index) {
      const OffsetRange range = get_window_range(kSplitLevel, index);
      cache.insert_window({feed, range, 1}, SharedBytes::from_string("layer"), is_high_cardinality);
      window_count += cache.find_window(feed, range).tiles.any() ? 1 : 0;
    }
    return window_count;
  };
  EXPECT_EQ(count_cached_windows(0, true), 0);
  EXPECT_EQ(count_cached_windows(1, false), 6);
  EXPECT_EQ(count_cached_windows(2, true), 6);
  EXPECT_EQ(count_cached_windows(3, true), 0);
}

}  // namespace
}  // namespace trafmat
