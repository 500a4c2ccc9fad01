#include "layers/delivery/fragment_assembler.h"

#include <gtest/gtest.h>

#include <random>

namespace trafmat {
namespace {

constexpr std::uint64_t kWindow = get_window_size(kSplitLevel);
constexpr Duration kTimeout = std::chrono::seconds(1);

TileSet make_tiles(std::size_t begin, std::size_t end) {
  return get_all_tiles() >> (kTileCount - (end - begin)) << begin;
}

class FragmentAssemblerTest : public testing::Test {
 protected:
  FragmentAssemblerTest() { assembler_.set_tiles(make_tiles(0, 8)); }

  void add_fragment(OffsetRange range, const TileSet& tiles) {
    assembler_.add_fragment({{0, range, tiles}});
  }

  FragmentAssembler assembler_{kTimeout};
};

TEST_F(FragmentAssemblerTest, ShuffledAndRepeatedFragmentsCoverEachTileOnce) {
  for (std::uint64_t index = 0; index < 200; ++index) {
    std::mt19937 random(index);
    const OffsetRange window = get_window_range(kSplitLevel, index);
    std::vector<LayerKey> keys;
    for (std::uint64_t begin = window.begin; begin < window.end;) {
      const OffsetRange range{begin, std::min(window.end, begin + 1 + (random() % kWindow))};
      const std::size_t middle = 1 + (random() % 7);
      keys.push_back({0, range, make_tiles(0, middle + (random() % 2))});
      keys.insert(keys.end(), 1 + (random() % 2), {0, range, make_tiles(middle, 10)});
      begin = range.end;
    }
    std::ranges::shuffle(keys, random);

    FragmentAssembler::Output output;
    for (std::size_t count = 0; count < keys.size() && output.windows.empty(); ++count) {
      add_fragment(keys[count].range, keys[count].tiles);
      output = assembler_.take_output({});
    }
    ASSERT_EQ(output.windows.size(), 1U);
    EXPECT_EQ(output.windows[0].key, (LayerKey{0, window, make_tiles(0, 8)}));
    EXPECT_EQ(output.progress, (Cut{{0, window}}));
    for (std::size_t tile = 0; tile < 10; ++tile) {
      std::uint64_t end = window.begin;
      for (const auto& [fragment, tiles] : output.windows[0].terms) {
        if (tiles[tile]) {
          EXPECT_TRUE(fragment.key.tiles[tile]);
          EXPECT_EQ(std::exchange(end, fragment.key.range.end), fragment.key.range.begin);
        }
      }
      EXPECT_EQ(end, tile < 8 ? window.end : window.begin);
    }
  }
}

TEST_F(FragmentAssemblerTest, OverdueWindowYieldsOnlyItsCompleteTiles) {
  add_fragment({0, 5}, make_tiles(0, 3));
  EXPECT_TRUE(assembler_.take_output(TimePoint()).progress.empty());
  // An open window has no deadline.
  add_fragment({5, kWindow}, make_tiles(0, 8));
  EXPECT_TRUE(assembler_.take_output(TimePoint() + (5 * kTimeout)).progress.empty());

  const FragmentAssembler::Output output = assembler_.take_output(TimePoint() + (6 * kTimeout));
  ASSERT_EQ(output.windows.size(), 1U);
  EXPECT_EQ(output.windows[0].key.tiles, make_tiles(0, 3));
  EXPECT_EQ(output.progress, (Cut{{0, {kWindow, kWindow}}}));
}

TEST_F(FragmentAssemblerTest, WindowIsAwaitedWhileEarlierOnesArrive) {
  add_fragment({kWindow, 2 * kWindow}, make_tiles(0, 3));
  for (int index = 0; index < 5; ++index) {
    assembler_.record_progress(0, TimePoint() + (index * kTimeout));
    EXPECT_TRUE(assembler_.take_output(TimePoint() + (index * kTimeout)).progress.empty());
  }
  EXPECT_EQ(assembler_.take_output(TimePoint() + (5 * kTimeout)).incomplete_windows.size(), 1U);
}

TEST_F(FragmentAssemblerTest, WindowThatBeganBeforeAnAnnouncementIsNotAwaited) {
  assembler_.abandon_before(0, kWindow + 5);
  EXPECT_EQ(assembler_.take_output({}).progress, (Cut{{0, {kWindow, kWindow}}}));
  add_fragment({kWindow + 5, 2 * kWindow}, make_tiles(0, 8));
  const FragmentAssembler::Output output = assembler_.take_output({});
  EXPECT_TRUE(output.windows.empty());
  EXPECT_EQ(output.progress, (Cut{{0, {2 * kWindow, 2 * kWindow}}}));
}

TEST_F(FragmentAssemblerTest, ErasedFeedHasNoFragments) {
  add_fragment({0, 5}, make_tiles(0, 8));
  assembler_.erase_feed(0);
  add_fragment({5, kWindow}, make_tiles(0, 8));
  EXPECT_TRUE(assembler_.take_output({}).windows.empty());
}

}  // namespace
}  // namespace trafmat
