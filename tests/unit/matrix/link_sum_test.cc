#include "matrix/link_sum.h"

#include <algorithm>

#include "support/reference_matrix.h"
#include "support/simd_targets.h"

namespace trafmat {
namespace {

reference::Links collect_link_sum(std::span<const LayerPtr> layers, LinkOrder order) {
  reference::Links links;
  stream_link_sum(layers, order, [&](const LinkBatch& batch) {
    EXPECT_GE(batch.size, 1U);
    EXPECT_LE(batch.size, LinkBatch::kMaxSize);
    for (std::size_t index = 0; index < batch.size; ++index) {
      links.emplace_back(batch.keys[index], batch.counts[index]);
    }
  });
  return links;
}

void expect_reference_sum(std::span<const LayerPtr> layers) {
  const reference::Links expected = reference::sum_links(reference::list_links(layers));
  EXPECT_EQ(collect_link_sum(layers, LinkOrder::kByKey), expected);
  reference::Links unordered = collect_link_sum(layers, LinkOrder::kAny);
  std::ranges::sort(unordered);
  EXPECT_EQ(unordered, expected);
}

using LinkSumTest = SimdTargetTest;
INSTANTIATE_FOR_SIMD_TARGETS(LinkSumTest);

TEST_P(LinkSumTest, MatchesReferenceForEveryShapeAndLayerCount) {
  std::mt19937_64 random(1);
  for (const reference::Shape shape : reference::kShapes) {
    for (const std::size_t layer_count : {1, 2, 3, 16, 301}) {
      for (const std::size_t link_count : {0, 1, 7, 33, 20'000}) {
        expect_reference_sum(reference::generate_layers(shape, layer_count, link_count, random));
      }
    }
  }
  expect_reference_sum({});
}

TEST_P(LinkSumTest, ReadsLayersOfSeveralChunks) {
  std::mt19937_64 random(2);
  const auto layers = reference::generate_layers(reference::Shape::kScan, 3, 150'000, random);
  ASSERT_GT(layers.front()->get_chunks().size(), 1U);
  expect_reference_sum(layers);
}

TEST_P(LinkSumTest, AddsIdenticalLayersBeyond32Bits) {
  const LayerPtr layer = reference::build_layer({{0, 1U << 31}, {5, 1}, {UINT64_MAX, 1U << 30}});
  expect_reference_sum(std::vector<LayerPtr>(700, layer));
}

}  // namespace
}  // namespace trafmat
