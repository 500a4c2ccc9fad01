#include "matrix/layer_reader.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "matrix/key_range.h"
#include "matrix/packed_links.h"
#include "support/reference_matrix.h"

namespace trafmat {
namespace {

reference::Links read_all_links(const std::vector<LayerPtr>& layers, std::size_t block_count) {
  reference::Links result;
  for (const LayerPtr& layer : layers) {
    LayerReader reader(*layer, block_count);
    for (LinkSpan links = reader.read_links(); links.size > 0; links = reader.read_links()) {
      for (std::size_t index = 0; index < links.size; ++index) {
        result.emplace_back(links.keys[index], links.counts[index]);
      }
    }
  }
  return result;
}

TEST(LayerReaderTest, NestedPackedSlicesEndingNearBlockBoundariesHoldExactlyTheirRange) {
  constexpr LinkKey kKeyStep = 3;
  constexpr LinkKey kBlockKeySpan = kKeyStep * PackedLinks::kBlockLinkCount;
  std::mt19937_64 random(1);
  for (int iteration = 0; iteration < 1000; ++iteration) {
    const LinkKey key_end = iteration % 100 == 0 ? 200'000 : 1 + random() % (6 * kBlockKeySpan);
    reference::Links expected;
    for (LinkKey key = 0; key < key_end; key += kKeyStep) {
      expected.emplace_back(key + 2 * kKeyStep, 1 + random() % 5);
    }
    const auto choose_key = [&] {
      return random() % (key_end / kBlockKeySpan + 2) * kBlockKeySpan + random() % (4 * kKeyStep);
    };
    std::vector<LayerPtr> slices = {pack_layer(reference::build_layer(expected))};
    for (int depth = 0; depth < 3; ++depth) {
      const auto [first, last] = std::minmax({choose_key(), choose_key()});
      slices = slice_key_range(slices, {first, last}).value();
      std::erase_if(expected,
                    [&](const auto& link) { return link.first < first || link.first > last; });
      ASSERT_EQ(count_stored_links(slices), expected.size()) << "iteration=" << iteration;
      ASSERT_EQ(read_all_links(slices, 1 + random() % 3), expected) << "iteration=" << iteration;
    }
  }
}

}  // namespace
}  // namespace trafmat
