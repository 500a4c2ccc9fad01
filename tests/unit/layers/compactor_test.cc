#include "layers/cascade/compactor.h"

#include <gtest/gtest.h>

#include "support/attack_volume.h"
#include "support/test_utilities.h"
#include "unit/layers/layer_fingerprint.h"

namespace trafmat {
namespace {

// With 64 of the tiles, a split window has about this many packets.
constexpr std::size_t kWindowPacketCount = 16384;
const TileSet kTiles = UINT64_MAX;

LayerKey make_key(int level, std::uint64_t index) {
  return {0, get_window_range(level, index), kTiles};
}

class CompactorTest : public testing::Test {
 protected:
  CompactorTest() { store_.set_owned_tiles(kTiles); }
  ~CompactorTest() override { context_.stop(); }

  // Adds the split windows of a window of kMaxLevel, whose keys repeat every `period` windows.
  // Returns the fingerprint of their sum.
  std::uint64_t add_windows(std::size_t link_count, std::uint64_t period) {
    std::uint64_t fingerprint = 0;
    for (std::uint64_t index = 0; index < 1 << (kMaxLevel - kSplitLevel); ++index) {
      LayerBuilder builder(link_count);
      for (LinkKey link = 0; link < link_count; ++link) {
        builder.append_link(link * period + index % period, 1);
      }
      const LayerPtr layer = builder.finish_layer();
      fingerprint += compute_fingerprint({layer});
      context_.runtime.run_blocking(
          call_on(executor_, [&] { compactor_.add_layer(make_key(kSplitLevel, index), layer); }));
    }
    return fingerprint;
  }

  std::vector<LayerPtr> wait_for_layers(std::size_t layer_count) {
    std::vector<LayerPtr> layers;
    EXPECT_TRUE(wait_until([&] {
      layers = store_.find_cover(make_key(kMaxLevel, 0)).layers;
      return layers.size() == layer_count;
    }));
    return layers;
  }

  ServiceContext context_{1, 2, std::size_t{1} << 30};
  const Executor executor_ = context_.runtime.get_next_executor();
  LayerStore store_{context_.memory, {{22, 25}, std::size_t{1} << 29}};
  const TileLoops loops_{executor_};
  Compactor compactor_{context_, {}, loops_, store_};
};

TEST_F(CompactorTest, OverlappingWindowsCascadeToTheLastLevel) {
  const std::uint64_t expected = add_windows(kWindowPacketCount / 8, 3);
  const std::vector<LayerPtr> layers = wait_for_layers(4);
  EXPECT_EQ(compute_fingerprint(layers), expected);
  EXPECT_TRUE(layers.front()->is_packed());
}

TEST_F(CompactorTest, DistinctLinksAreHeldOnceAndPacked) {
  const std::uint64_t expected = add_windows(kWindowPacketCount, std::uint64_t{1} << 40);
  const std::vector<LayerPtr> layers = wait_for_layers(32);
  EXPECT_EQ(compute_fingerprint(layers), expected);
  ASSERT_TRUE(wait_until([&] { return store_.get_layer_count() == layers.size(); }));
  EXPECT_LT(store_.get_memory_bytes(), 6 * count_stored_links(layers));
}

TEST_F(CompactorTest, PackedLayersOfARepeatingScanAreMerged) {
  const std::uint64_t expected = add_windows(kWindowPacketCount, 8);
  EXPECT_EQ(compute_fingerprint(wait_for_layers(4)), expected);
}

TEST_F(CompactorTest, PortScanIsMergedOnlyIfItRepeats) {
  const auto add_scan = [&](std::uint64_t first_index, std::uint32_t period) -> Task<> {
    for (std::uint32_t index = 0; index < 4; ++index) {
      compactor_.add_layer(
          make_key(kSplitLevel, first_index + index),
          reference::generate_attack_layer(reference::Attack::kPortScan, index % period, 1 << 17));
    }
    const std::vector keys = {make_key(kMaxLevel, 0)};
    co_await compactor_.wait_for_merges(keys, TimePoint::max());
  };
  context_.runtime.run_blocking(run_on(executor_, add_scan(0, 4)));
  EXPECT_FALSE(store_.find_layer(make_key(22, 0)));
  context_.runtime.run_blocking(run_on(executor_, add_scan(4, 2)));
  const LayerPieces merged = store_.find_pieces(make_key(22, 1));
  ASSERT_EQ(merged.pieces.size(), 1);
  // Transfers are limited by this weight.
  EXPECT_GT(merged.pieces[0].link_count, 100 * merged.pieces[0].layer->get_link_count());
}

TEST(CompactorMemoryTest, IndexesOfSpilledLayersDoNotFillTheBudget) {
  constexpr std::size_t kMemoryLimit = std::size_t{1} << 20;
  const TemporaryDirectory directory;
  ServiceContext context{1, 2, kMemoryLimit};
  const Executor executor = context.runtime.get_next_executor();
  LayerStore store{context.memory, {{}, kMemoryLimit / 8}};
  store.set_owned_tiles(kTiles);
  const TileLoops loops{executor};
  Compactor compactor{context, {.spill_directory = directory.get_path()}, loops, store};
  LayerBuilder builder;
  for (LinkKey link = 0; link < 1 << 17; ++link) {
    builder.append_link(link, 1);
  }
  const LayerPtr layer = builder.finish_layer();
  for (std::uint64_t index = 0; index < 128; ++index) {
    context.runtime.run_blocking(
        call_on(executor, [&] { compactor.add_layer(make_key(kSplitLevel, index), layer); }));
  }
  EXPECT_TRUE(wait_until([&] { return context.memory.try_reserve(kMemoryLimit / 2).has_value(); }));
  EXPECT_GT(store.get_layer_count(), 0);
  context.stop();
}

}  // namespace
}  // namespace trafmat
