#include "tile/delivery_cache.h"

#include <gtest/gtest.h>

namespace trafmat {
namespace {

TEST(DeliveryCacheTest, MatchesTilesAndEvictsTheOldestWindowsFirst) {
  constexpr std::size_t kWindowBytes = 10000;
  const auto make_key = [](std::uint64_t index, const TileSet& tiles = 1) {
    return LayerKey{0, get_window_range(kSplitLevel, index), tiles};
  };
  MemoryBudget budget(10 * kWindowBytes);
  DeliveryCache cache(budget, 4 * kWindowBytes);
  for (std::uint8_t index = 0; index < 4; ++index) {
    cache.insert_window(make_key(index), SharedBytes::copy_from(std::vector(kWindowBytes, index)));
  }
  EXPECT_TRUE(cache.find_window(make_key(0)).empty());
  EXPECT_EQ(cache.find_window(make_key(1)).span().front(), 1);
  EXPECT_TRUE(cache.find_window(make_key(1, 3)).empty());

  EXPECT_TRUE(budget.try_reserve(7 * kWindowBytes));
  EXPECT_TRUE(cache.find_window(make_key(1)).empty());
  EXPECT_FALSE(cache.find_window(make_key(2)).empty());

  cache.evict_windows_before(TimePoint::max());
  EXPECT_EQ(budget.get_used_bytes(), 0U);
}

}  // namespace
}  // namespace trafmat
