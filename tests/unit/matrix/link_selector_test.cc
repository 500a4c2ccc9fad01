#include "matrix/link_selector.h"

#include <algorithm>

#include "support/reference_matrix.h"
#include "support/simd_targets.h"

namespace trafmat {
namespace {

using LinkSelectorTest = SimdTargetTest;
INSTANTIATE_FOR_SIMD_TARGETS(LinkSelectorTest);

TEST_P(LinkSelectorTest, SelectsExactlyTheLinksThatAFilterAccepts) {
  std::mt19937_64 random(4);
  for (const reference::Shape shape : reference::kShapes) {
    for (int iteration = 0; iteration < 30; ++iteration) {
      const auto layers = reference::generate_layers(shape, 2, random() % 3000, random);
      reference::Links expected = reference::list_links(layers);
      const AddressFilter filter = reference::generate_filter(expected, random);
      const Axis axis = kAxes[iteration % 2];
      std::erase_if(expected, [&](const auto& link) {
        return !filter.accepts(axis == kSourceAxis ? get_source(link.first)
                                                   : get_destination(link.first));
      });
      ASSERT_EQ(reference::list_links(LinkSelector(axis, filter).select_links(layers)), expected);
    }
  }
}

TEST(AddressRangeSetTest, OperationsMatchMembershipAtBothEndsOfTheAddressSpace) {
  std::mt19937 random(5);
  const auto draw_range = [&] {
    const std::uint32_t first = random() % 24 - 12;
    const std::uint32_t second = random() % 24 - 12;
    return AddressRange{std::min(first, second), std::max(first, second)};
  };
  for (int iteration = 0; iteration < 2000; ++iteration) {
    std::vector<AddressRange> ranges(random() % 4);
    std::ranges::generate(ranges, draw_range);
    const AddressRange other = draw_range();
    const AddressRangeSet set(ranges);
    for (std::uint32_t address = -13; address != 13; ++address) {
      const auto includes = [address](AddressRange range) {
        return range.first <= address && address <= range.last;
      };
      const bool is_member = std::ranges::any_of(ranges, includes);
      ASSERT_EQ(set.contains(address), is_member);
      ASSERT_EQ(set.get_complement().contains(address), !is_member);
      ASSERT_EQ(set.get_intersection(other).contains(address), is_member && includes(other));
      ASSERT_EQ(set.get_difference(AddressRangeSet({other})).contains(address),
                is_member && !includes(other));
    }
  }
}

TEST(AddressRangeSetTest, JoinsAdjacentRanges) {
  EXPECT_TRUE(AddressRangeSet({{10, UINT32_MAX}, {0, 9}}).is_full());
  EXPECT_EQ(AddressRangeSet({{0, 8}, {10, UINT32_MAX}}).get_ranges().size(), 2U);
}

}  // namespace
}  // namespace trafmat
