#include "query/summary/lru_cache.h"

#include <gtest/gtest.h>

namespace trafmat {
namespace {

TEST(LruCacheTest, EvictsTheLeastRecentlyUsedEntryAndReleasesItsMemory) {
  MemoryBudget memory(1 << 20);
  LruCache<int, int> cache(memory, 25'000);
  cache.insert_value(1, 10, 10'000);
  cache.insert_value(2, 20, 10'000);
  EXPECT_EQ(cache.find_value(1), 10);
  cache.insert_value(3, 30, 10'000);

  EXPECT_EQ(cache.find_value(1), 10);
  EXPECT_EQ(cache.find_value(2), 0);
  EXPECT_EQ(cache.find_value(3), 30);
  EXPECT_LE(cache.get_byte_count(), 25'000u);
  EXPECT_EQ(memory.get_used_bytes(), cache.get_byte_count());
}

}  // namespace
}  // namespace trafmat
