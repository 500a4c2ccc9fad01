#include "matrix/hierarchy.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
#include <random>

#include "matrix/layer_sum.h"

namespace trafmat {
namespace {

constexpr TimePoint kUseTime;
constexpr std::size_t kKeyCount = 7;

// The packet at each offset has the key offset % kKeyCount.
std::vector<std::uint32_t> count_keys(OffsetRange range) {
  std::vector<std::uint32_t> counts(kKeyCount);
  for (std::uint64_t offset = range.begin; offset < range.end; ++offset) {
    ++counts[offset % kKeyCount];
  }
  return counts;
}

std::vector<std::uint32_t> count_keys(const Layer& layer) {
  std::vector<std::uint32_t> counts(kKeyCount);
  for (const LayerChunk& chunk : layer.get_chunks()) {
    for (std::size_t index = 0; index < chunk.links.size; ++index) {
      counts[chunk.links.keys[index]] = chunk.links.counts[index];
    }
  }
  return counts;
}

LayerPtr make_packet_layer(std::uint64_t offset) {
  LayerBuilder builder(1);
  builder.append_link(offset % kKeyCount, 1);
  return builder.finish_layer();
}

TEST(HierarchyTest, CascadeInAnyArrivalOrderHoldsEachPacketOnce) {
  std::vector<std::uint64_t> offsets(64 + 16 + 4 + 1);
  std::iota(offsets.begin(), offsets.end(), 0);
  std::shuffle(offsets.begin(), offsets.end(), std::mt19937(1));
  Hierarchy hierarchy({2, 4, 6});
  for (const std::uint64_t offset : offsets) {
    OffsetRange range{offset, offset + 1};
    hierarchy.insert_layer(range, make_packet_layer(offset), kUseTime);
    while (const auto merge = hierarchy.plan_merge(range, kUseTime)) {
      std::vector<LayerPtr> inputs;
      inputs.reserve(merge->inputs.size());
      for (const Hierarchy::Segment& input : merge->inputs) {
        inputs.push_back(hierarchy.erase_layer(input.range));
      }
      range = merge->window;
      hierarchy.insert_layer(range, sum_layers(inputs), kUseTime);
    }
  }
  std::vector<OffsetRange> ranges;
  for (const auto& [range, entry] : hierarchy.get_entries()) {
    ranges.push_back(range);
    EXPECT_EQ(count_keys(*entry.layer), count_keys(range));
  }
  EXPECT_EQ(ranges, (std::vector<OffsetRange>{{0, 64}, {64, 80}, {80, 84}, {84, 85}}));
}

TEST(HierarchyTest, CoverPartitionsAnyRangeAndLeavesNoLayerInsideAGap) {
  std::mt19937 random(2);
  const auto draw_range = [&](std::uint64_t max_size) {
    const std::uint64_t begin = random() % 40;
    return OffsetRange{begin, begin + 1 + random() % max_size};
  };
  for (int trial = 0; trial < 2000; ++trial) {
    Hierarchy hierarchy({});
    for (int index = 0; index < trial % 20; ++index) {
      hierarchy.insert_layer(draw_range(10), make_packet_layer(0), kUseTime);
    }
    const OffsetRange range = draw_range(40);
    std::uint64_t offset = range.begin;
    for (const Hierarchy::Segment& segment : hierarchy.cover_range(range, kUseTime)) {
      ASSERT_EQ(segment.range.begin, offset);
      ASSERT_GT(segment.range.end, offset);
      offset = segment.range.end;
      if (segment.layer) {
        ASSERT_EQ(segment.layer, hierarchy.get_entries().at(segment.range).layer);
      } else {
        ASSERT_TRUE(std::ranges::none_of(hierarchy.get_entries(), [&](const auto& entry) {
          return segment.range.contains(entry.first);
        }));
      }
    }
    ASSERT_EQ(offset, range.end);
  }
}

TEST(HierarchyTest, AnyAncestorSupersedesALayerAndPreventsItsMerge) {
  Hierarchy hierarchy({1, 3});
  hierarchy.insert_layer({0, 1}, make_packet_layer(0), kUseTime);
  hierarchy.insert_layer({1, 2}, make_packet_layer(1), kUseTime);
  EXPECT_TRUE(hierarchy.plan_merge({1, 2}, kUseTime));
  hierarchy.insert_layer({0, 8}, make_packet_layer(0), kUseTime);
  EXPECT_TRUE(hierarchy.is_superseded({1, 2}));
  EXPECT_FALSE(hierarchy.is_superseded({0, 8}));
  EXPECT_FALSE(hierarchy.plan_merge({1, 2}, kUseTime));
}

}  // namespace
}  // namespace trafmat
