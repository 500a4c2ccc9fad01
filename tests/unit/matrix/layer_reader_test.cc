#include "matrix/layer_reader.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "matrix/key_range.h"
#include "matrix/packed_builder.h"
#include "support/reference_matrix.h"
#include "support/simd_targets.h"

namespace trafmat {
namespace {

reference::Links read_all_links(const std::vector<LayerPtr>& layers, std::size_t step_size) {
  reference::Links result;
  for (const LayerPtr& layer : layers) {
    ColumnBuffer buffer;
    for (LayerReader reader(*layer); reader.read_links(step_size, buffer) > 0;) {
    }
    const LinkColumns links = buffer.get_links();
    for (std::size_t index = 0; index < links.size; ++index) {
      result.emplace_back(links.get_key(index), links.counts[index]);
    }
  }
  return result;
}

using LayerReaderTest = SimdTargetTest;
INSTANTIATE_FOR_SIMD_TARGETS(LayerReaderTest);

TEST_P(LayerReaderTest, PackedColumnsOfEveryWidthAreReadFromEveryOffset) {
  std::mt19937_64 random(2);
  for (int bits = 0; bits <= 32; ++bits) {
    const auto draw_value = [&](int width) { return random() % (std::uint64_t{1} << width); };
    reference::Links links;
    for (int index = 0; index < 300; ++index) {
      links.emplace_back(make_link_key(~draw_value(bits), ~draw_value(32 - bits)),
                         1 + draw_value(index == 0 ? std::min(bits, 31) : bits / 2));
    }
    const LayerPtr layer = reference::build_layer(links);
    for (const std::size_t step_size : {1, 7, 33, 1000}) {
      ASSERT_EQ(read_all_links({pack_layer(layer)}, step_size), reference::sum_links(links))
          << "bits=" << bits << " step_size=" << step_size;
    }
  }
}

TEST_P(LayerReaderTest, NestedPackedSlicesEndingNearBlockBoundariesHoldExactlyTheirRange) {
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
      ASSERT_EQ(read_all_links(slices, 1 + random() % 300), expected) << "iteration=" << iteration;
    }
  }
}

}  // namespace
}  // namespace trafmat
