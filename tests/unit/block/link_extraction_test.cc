#include "block/extraction/link_extraction.h"

#include "unit/block/block_test_support.h"

namespace trafmat {
namespace {

using LinkExtractionTest = SimdTargetTest;

// Links that collide in layer 0 evict each other with every packet.
TEST_P(LinkExtractionTest, ManyEntriesOfFewLinksAreSummedWithoutOverflow) {
  constexpr PackedSliceCounts kSliceCounts = 0x80'00'00'00'00'00'7F'01;
  for (const std::uint32_t repeat_count : {3, 1000, 70000}) {
    for (const std::vector<LinkKey>& keys : {std::vector<LinkKey>{0}, {UINT64_MAX}, {5, 6}}) {
      EntryBuckets buckets(repeat_count * keys.size());
      const std::vector slice_counts(keys.size(), kSliceCounts);
      for (std::uint32_t i = 0; i < repeat_count; ++i) {
        buckets.append_by_prefix(keys, slice_counts.data());
      }
      const BlockLinks links = extract_links(std::move(buckets), nullptr);

      LinkList expected;
      for (const LinkKey key : keys) {
        expected.emplace_back(key, 256 * repeat_count);
      }
      EXPECT_EQ(list_links(*make_layer(links.get_links())), expected);
      const SliceCounts expected_counts = {repeat_count,      127 * repeat_count, 0, 0, 0, 0, 0,
                                           128 * repeat_count};
      EXPECT_EQ(links.wide_slice_counts, std::vector(keys.size(), expected_counts));
    }
  }
}

INSTANTIATE_FOR_SIMD_TARGETS(LinkExtractionTest);

}  // namespace
}  // namespace trafmat
