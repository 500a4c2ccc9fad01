#include "block/codec/layer_codec.h"

#include "unit/block/block_test_support.h"

namespace trafmat {
namespace {

// Does not check the Layer invariants.
LayerPtr build_layer(const LinkList& links) {
  LayerBuilder builder;
  for (const auto& [key, count] : links) {
    builder.append_link(key, count);
  }
  return builder.finish_layer();
}

Result<LayerPtr> encode_and_decode(const LinkList& links) {
  return decode_layer(encode_layer(*build_layer(links)).span());
}

LinkList make_links(TrafficShape shape, std::size_t header_count, std::mt19937& random) {
  LinkList links;
  for (const PacketHeader& header : make_headers(shape, header_count, random)) {
    links.emplace_back(make_link_key(header.source, header.destination),
                       random() % 50 == 0 ? 1 + random() % 100000 : 1);
  }
  return reference::sum_links(std::move(links));
}

using LayerCodecTest = SimdTargetTest;

TEST_P(LayerCodecTest, RoundTripPreservesEveryLink) {
  std::mt19937 random(1);
  for (int shape = 0; shape < kTrafficShapeCount; ++shape) {
    for (const std::size_t header_count : {0, 1, 2, 15, 16, 17, 500, 4094, 4095, 4097, 70000}) {
      const LinkList links = make_links(static_cast<TrafficShape>(shape), header_count, random);
      ASSERT_EQ(list_links(**encode_and_decode(links)), links)
          << "shape=" << shape << " header_count=" << header_count;
    }
  }
}

TEST_P(LayerCodecTest, RoundTripPreservesExtremeValues) {
  for (const LinkList& links :
       std::vector<LinkList>{{{0, UINT32_MAX}},
                             {{UINT64_MAX, UINT32_MAX}},
                             {{0, 1}, {UINT32_MAX, 1}, {UINT64_MAX, UINT32_MAX - 2}}}) {
    EXPECT_EQ(list_links(**encode_and_decode(links)), links);
  }
}

TEST_P(LayerCodecTest, RefusesLinksThatViolateTheLayerInvariants) {
  LinkList valid_links;
  for (std::uint32_t i = 0; i < 5000; ++i) {
    valid_links.emplace_back(make_link_key(1 + i / 4, 10 + i), 1);
  }
  ASSERT_OK(encode_and_decode(valid_links));
  for (const std::size_t index : {1, 15, 16, 17, 4093, 4094, 4095, 4096, 4999}) {
    const LinkKey key = valid_links[index].first;
    const LinkKey previous_key = valid_links[index - 1].first;
    for (const auto& replacement :
         LinkList{{previous_key, 1}, {previous_key - 1, 1}, {0, 1}, {key, 0}, {key, UINT32_MAX}}) {
      LinkList links = valid_links;
      links[index] = replacement;
      EXPECT_FALSE(encode_and_decode(links).ok()) << "index=" << index;
    }
  }
}

TEST_P(LayerCodecTest, MutatedBytesGiveAnErrorOrAValidLayer) {
  std::mt19937 random(2);
  const SharedBytes original =
      encode_layer(*build_layer(make_links(TrafficShape::kHeavyTailed, 300, random)));
  for (int iteration = 0; iteration < 5000; ++iteration) {
    const Result<LayerPtr> layer = decode_layer(mutate_bytes(original.span(), random));
    ASSERT_TRUE(layer ? satisfies_layer_invariants(**layer)
                      : layer.error().code == ErrorCode::kInvalidArgument);
  }
}

INSTANTIATE_FOR_SIMD_TARGETS(LayerCodecTest);

}  // namespace
}  // namespace trafmat
