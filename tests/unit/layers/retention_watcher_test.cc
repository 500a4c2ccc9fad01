#include "layers/cascade/retention_watcher.h"

#include <gtest/gtest.h>

#include "common/runtime.h"

namespace trafmat {
namespace {

TEST(RetentionWatcherTest, ErasesWindowsBelowTheFloorWithFourRequestsPerLargestWindow) {
  constexpr std::uint64_t kWindowSize = get_window_size(kMaxLevel);
  Runtime runtime(1);
  MemoryBudget budget(1 << 20);
  LayerStore store(budget, {.limit_bytes = 1 << 20});
  DeliveryCache deliveries(budget, 1 << 20);
  const LayerKey expired{3, {0, get_window_size(kSplitLevel)}, 1};
  const LayerKey retained{3, {kWindowSize, kWindowSize + get_window_size(kSplitLevel)}, 1};
  for (const LayerKey& key : {expired, retained}) {
    store.insert_layer(key, std::make_shared<Layer>());
    deliveries.insert_window(key, SharedBytes::from_string("layer"));
  }
  int request_count = 0;
  const auto read_tails = [&](std::vector<LogId> feeds) -> Task<std::vector<Result<LogTail>>> {
    ++request_count;
    EXPECT_EQ(feeds, std::vector<LogId>{3});
    co_return std::vector<Result<LogTail>>{LogTail{.valid_floor = kWindowSize}};
  };
  RetentionWatcher watcher(/*node=*/0, read_tails, store, deliveries);

  for (std::uint64_t end = 0; end < 4 * kWindowSize; end += kWindowSize / 8) {
    runtime.run_blocking(watcher.erase_expired_windows({{3, {0, end}}}));
  }
  EXPECT_EQ(request_count, 8);
  EXPECT_EQ(store.find_layer(expired), nullptr);
  EXPECT_NE(store.find_layer(retained), nullptr);
  EXPECT_TRUE(deliveries.find_window(3, expired.range).tiles.none());
  EXPECT_TRUE(deliveries.find_window(3, retained.range).tiles.any());
}

}  // namespace
}  // namespace trafmat
