// Compares the layer kernels with std::map on every SIMD target that the processor supports.
#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <random>
#include <vector>

#include "matrix/key_range.h"
#include "matrix/layer_sum.h"
#include "matrix/merge_links.h"
#include "matrix/packed_builder.h"
#include "matrix/tile_split.h"
#include "support/simd_targets.h"

namespace trafmat {
namespace {

using LinkMap = std::map<LinkKey, std::uint32_t>;
using LinkList = std::vector<std::pair<LinkKey, std::uint32_t>>;

// Keys lie within 2^key_bits of 0 or of the maximum, so few bits give many equal keys.
LinkMap generate_links(std::mt19937_64& random, std::size_t max_link_count, unsigned key_bits) {
  LinkMap links;
  const std::uint64_t max_count = std::uint64_t{1} << random() % 12;
  for (std::size_t index = 0; index < max_link_count; ++index) {
    const LinkKey key = random() >> (64 - key_bits);
    links[random() % 2 == 0 ? key : ~key] = 1 + random() % max_count;
  }
  return links;
}

LayerPtr build_layer(const LinkMap& links) {
  LayerBuilder builder(links.size());
  for (const auto& [key, count] : links) {
    builder.append_link(key, count);
  }
  return builder.finish_layer();
}

LinkList list_links(const LinkMap& links) { return {links.begin(), links.end()}; }

LinkList list_links(const LayerPtr& layer) {
  LinkList links;
  for (const LayerChunk& chunk : layer->get_chunks()) {
    for (std::size_t index = 0; index < chunk.links.size; ++index) {
      links.emplace_back(chunk.links.keys[index], chunk.links.counts[index]);
    }
  }
  return links;
}

LinkList load_links(const LayerPtr& layer, KeyRange range) {
  return list_links(concatenate_layers(*load_key_range({&layer, 1}, range)));
}

void add_links(const LinkMap& links, LinkMap& sum) {
  for (const auto& [key, count] : links) {
    sum[key] += count;
  }
}

LinkSpan get_only_span(const LayerPtr& layer) {
  return layer->empty() ? LinkSpan{} : layer->get_chunks().front().links;
}

class LayerKernelTest : public SimdTargetTest {
 protected:
  std::mt19937_64 random_{17};
};

INSTANTIATE_FOR_SIMD_TARGETS(LayerKernelTest);

TEST_P(LayerKernelTest, TwoSpansOfEveryPartialVectorLengthMatchReference) {
  for (const unsigned key_bits : {2, 5, 64}) {
    for (std::size_t left_size = 0; left_size <= 50; ++left_size) {
      for (std::size_t right_size = 0; right_size <= 50; ++right_size) {
        LinkMap expected = generate_links(random_, left_size, key_bits);
        const LayerPtr left = build_layer(expected);
        const LinkMap right_links = generate_links(random_, right_size, key_bits);
        const LayerPtr right = build_layer(right_links);
        add_links(right_links, expected);

        const std::size_t input_count = left->get_link_count() + right->get_link_count();
        LayerBuilder builder(input_count);
        builder.commit_links(merge_links(get_only_span(left), get_only_span(right),
                                         builder.reserve_links(input_count)));
        ASSERT_EQ(list_links(builder.finish_layer()), list_links(expected));
      }
    }
  }
}

TEST_P(LayerKernelTest, SpansOfVeryDifferentSizesMatchReference) {
  for (int trial = 0; trial < 600; ++trial) {
    const int key_bits = std::array{9, 14, 64}[trial % 3];
    LinkMap expected = generate_links(random_, random_() % 2000, key_bits);
    const LinkMap small_links = generate_links(random_, 1 + (random_() % 40), key_bits);
    std::array layers = {build_layer(expected), build_layer(small_links)};
    std::ranges::shuffle(layers, random_);
    add_links(small_links, expected);
    ASSERT_EQ(list_links(sum_layers(layers)), list_links(expected));
  }
}

TEST_P(LayerKernelTest, SumOfUnevenLayersMatchesReference) {
  for (const std::size_t layer_count : {0, 1, 2, 3, 8, 17, 2000}) {
    for (const unsigned key_bits : {3, 15, 64}) {
      LinkMap expected;
      std::vector<LayerPtr> layers;
      for (std::size_t index = 0; index < layer_count; ++index) {
        const std::size_t link_count = (120000 / layer_count) >> (index == 0 ? 0 : random_() % 8);
        const LinkMap links = generate_links(random_, link_count, key_bits);
        add_links(links, expected);
        layers.push_back(build_layer(links));
      }
      ASSERT_EQ(list_links(sum_layers(layers)), list_links(expected))
          << "layer_count=" << layer_count << " key_bits=" << key_bits;
      for (LayerPtr& layer : layers) {
        layer = random_() % 4 == 0 ? layer : pack_layer(layer);
      }
      ASSERT_EQ(list_links(sum_layers(layers)), list_links(expected));
      const LayerPtr packed_sum = sum_and_pack_layers(layers);
      ASSERT_EQ(packed_sum->is_packed(), !expected.empty());
      ASSERT_EQ(load_links(packed_sum, {}), list_links(expected));
    }
  }
}

TEST_P(LayerKernelTest, TilesOfVectorsMatchThoseOfSingleLinks) {
  std::vector<LinkKey> keys(kTileBatchSize + 37 + kLinkPadding);
  std::ranges::generate(keys, std::ref(random_));
  std::size_t visited_count = 0;
  visit_tiles(std::span(keys).first(kTileBatchSize + 37), [&](std::size_t offset, auto tiles) {
    for (std::size_t index = 0; index < tiles.size(); ++index, ++visited_count) {
      ASSERT_EQ(tiles[index], get_tile(keys[offset + index]));
    }
  });
  EXPECT_EQ(visited_count, kTileBatchSize + 37);
}

TEST(PackedLayerTest, IsFlatOnlyWithNearlyOneLinkPerPacket) {
  LinkMap links;
  for (LinkKey key = 0; key < 1000; ++key) {
    links[key] = 1;
  }
  links[0] = 400;
  EXPECT_FALSE(is_flat_or_spilled(build_layer(links)));
  EXPECT_TRUE(is_flat_or_spilled(pack_layer(build_layer(links))));
  links[0] = 500;
  EXPECT_FALSE(is_flat_or_spilled(pack_layer(build_layer(links))));
}

TEST(LayerBuilderTest, UnknownSizeLeavesLittleMemoryUnused) {
  LayerBuilder builder;
  for (LinkKey key = 0; key < 40000; ++key) {
    builder.append_link(key, 3);
  }
  const LayerPtr layer = builder.finish_layer();
  EXPECT_EQ(layer->count_packets(), 120000U);
  EXPECT_LT(layer->get_memory_bytes(), 40100 * kBytesPerLink);
  EXPECT_TRUE(builder.finish_layer()->empty());
}

TEST(KeyRangeTest, PackedAndUnpackedSlicesMatchReference) {
  std::mt19937_64 random(3);
  for (unsigned key_bits = 1; key_bits <= 64; ++key_bits) {
    const LinkMap links =
        generate_links(random, key_bits % 16 == 0 ? 80000 : 1 + random() % 700, key_bits);
    const LinkList all_links = list_links(links);
    const LayerPtr layer = build_layer(links);
    const LayerPtr packed = pack_layer(layer);
    ASSERT_EQ(load_links(packed, {}), all_links);
    for (int trial = 0; trial < 10; ++trial) {
      const auto draw_key = [&] {
        return all_links[random() % links.size()].first + random() % 3 - 1;
      };
      const auto [first, last] = std::minmax({draw_key(), draw_key()});
      const LinkList expected(links.lower_bound(first), links.upper_bound(last));
      ASSERT_EQ(load_links(layer, {first, last}), expected);
      ASSERT_EQ(load_links(packed, {first, last}), expected);
    }
  }
}

TEST(KeyRangeTest, PackingKeepsExtremeDeltasAndCounts) {
  const LinkMap links = {{0, 1}, {UINT64_MAX, UINT32_MAX - 1}};
  EXPECT_EQ(load_links(pack_layer(build_layer(links)), {}), list_links(links));
}

TEST(KeyRangeTest, PartitionCoversKeySpaceAndBalancesAHotRow) {
  constexpr std::size_t kTargetLinkCount = 16384;
  std::mt19937_64 random(5);
  std::vector<LayerPtr> layers;
  for (int index = 0; index < 20; ++index) {
    const LayerPtr layer = build_layer(generate_links(random, 10000, index % 4 == 0 ? 64 : 32));
    layers.push_back(index % 3 == 0 ? pack_layer(layer) : layer);
  }
  LinkKey next_key = 0;
  std::size_t link_count = 0;
  for (const KeyRange range : partition_key_space(layers, kTargetLinkCount)) {
    EXPECT_EQ(range.first, next_key);
    next_key = range.last + 1;
    const std::size_t range_link_count = count_stored_links(*load_key_range(layers, range));
    EXPECT_LT(range_link_count, 2 * kTargetLinkCount);
    link_count += range_link_count;
  }
  EXPECT_EQ(next_key, 0U);
  EXPECT_EQ(link_count, count_stored_links(layers));
}

TEST_P(LayerKernelTest, SplitAndFilterMatchReference) {
  std::mt19937_64 random(7);
  for (const std::size_t link_count : {0, 1, 1000, 40000}) {
    const LinkMap links = generate_links(random, link_count, 40);
    const LayerPtr layer = build_layer(links);
    for (const std::size_t part_count : {1, 2, 7, 400}) {
      // With more than one part, some tiles are in none.
      std::vector<TileSet> parts(part_count == 1 ? 1 : part_count + 1);
      std::vector<std::size_t> part_by_tile(kTileCount);
      for (std::size_t tile = 0; tile < kTileCount; ++tile) {
        part_by_tile[tile] = random() % parts.size();
        parts[part_by_tile[tile]].set(tile);
      }
      std::vector<LinkList> expected(parts.size());
      for (const auto& link : links) {
        expected[part_by_tile[get_tile(link.first)]].emplace_back(link);
      }
      parts.resize(part_count);
      const std::vector<LayerPtr> split = TileSplitter(parts).split_layer(*layer);
      ASSERT_EQ(split.size(), part_count);
      for (std::size_t part = 0; part < part_count; ++part) {
        ASSERT_EQ(list_links(split[part]), expected[part]);
        ASSERT_EQ(list_links(filter_layer(layer, parts[part])), expected[part]);
      }
    }
  }
}

TEST(TileSplitTest, HotRowAndHotColumnSpreadOverAllTiles) {
  constexpr std::uint32_t kMeanLinkCount = 1024;
  for (const bool is_row : {true, false}) {
    for (const std::uint32_t stride : {1U, 256U, 2654435761U}) {
      std::vector<std::size_t> link_counts(kTileCount);
      for (std::uint32_t index = 0; index < kMeanLinkCount * kTileCount; ++index) {
        const std::uint32_t address = index * stride;
        ++link_counts[get_tile(is_row ? make_link_key(9, address) : make_link_key(address, 9))];
      }
      EXPECT_LT(std::ranges::max(link_counts), 1.25 * kMeanLinkCount);
    }
  }
}

}  // namespace
}  // namespace trafmat
