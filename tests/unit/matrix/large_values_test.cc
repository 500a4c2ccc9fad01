#include "matrix/large_values.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
#include <random>

#include "matrix/heavy_links.h"
#include "support/simd_targets.h"

namespace trafmat {
namespace {

class LargeValuesTest : public SimdTargetTest {
 protected:
  std::vector<std::uint32_t> make_values() {
    std::vector<std::uint32_t> values(random_() % 3000);
    const std::uint32_t min_shift = random_() % 32;
    for (std::uint32_t& value : values) {
      value = random_() >> (min_shift + random_() % (32 - min_shift));
    }
    return values;
  }

  std::mt19937 random_{1};
};

// Expects `count` distinct indexes, or all of nonzero values, with no much larger value left out.
void expect_large_values(std::vector<std::uint32_t> values, std::span<const std::uint32_t> indexes,
                         std::size_t count) {
  EXPECT_EQ(indexes.size(), std::min(count, values.size() - std::ranges::count(values, 0)));
  std::uint64_t min_selected = UINT32_MAX;
  for (const std::uint32_t index : indexes) {
    min_selected = std::min<std::uint64_t>(min_selected, std::exchange(values.at(index), 0));
  }
  EXPECT_GT(min_selected, 0U);
  for (const std::uint32_t value : values) {
    ASSERT_LE(value, min_selected + (min_selected / 8));
  }
}

TEST_P(LargeValuesTest, SelectionsAndMaximumsMatchTheValues) {
  for (int trial = 0; trial < 200; ++trial) {
    const std::vector<std::uint32_t> values = make_values();
    const std::size_t count = 1 + (random_() % 400);
    std::vector<std::uint32_t> expected = find_large_values(values, count);
    expect_large_values(values, expected, count);

    std::vector<AddressTotals> entries(values.size());
    std::vector<std::uint32_t> degrees(values.rbegin(), values.rend());
    AddressTotals maximums;
    for (std::size_t index = 0; index < values.size(); ++index) {
      entries[index] = {values[index], degrees[index]};
      maximums.degree = maximums.packets = std::max(maximums.packets, entries[index].packets);
    }
    std::ranges::copy(find_large_values(degrees, count), std::back_inserter(expected));
    EXPECT_EQ(find_large_totals(entries, count), expected);
    EXPECT_EQ(find_max_totals(entries), maximums);
  }
}

TEST_P(LargeValuesTest, HeavyLinksOfForkedJobsAreTheLargest) {
  for (int trial = 0; trial < 200; ++trial) {
    std::vector<std::uint32_t> counts = make_values();
    const std::size_t size = counts.size();
    std::ranges::replace(counts, 1, 0);
    counts.resize(size + kLinkPadding);
    std::vector<std::uint32_t> addresses(counts.size());
    std::iota(addresses.begin(), addresses.end(), 0);
    const LinkColumns links{addresses.data(), addresses.data(), counts.data(), size};
    const std::size_t link_count = 1 + (random_() % 400);
    HeavyLinks heavy_links(link_count);
    for (std::size_t begin = 0; begin < size; begin += 700) {
      HeavyLinks fork = heavy_links.fork_links();
      fork.add_links(links.subspan(begin, std::min<std::size_t>(700, size - begin)));
      heavy_links.merge_links(fork);
    }
    std::vector<std::uint32_t> indexes;
    for (const auto [key, packet_count] : heavy_links.extract_links()) {
      indexes.push_back(get_source(key));
      ASSERT_EQ(key, links.get_key(indexes.back()));
      ASSERT_EQ(packet_count, counts[indexes.back()]);
    }
    expect_large_values(counts, indexes, link_count);
    for (const std::uint32_t index : indexes) {
      counts[index] = 0;
    }
    EXPECT_TRUE(std::ranges::all_of(std::span(counts).first(size), [&](std::uint32_t count) {
      return count <= heavy_links.get_discarded_bound();
    }));
  }
}

INSTANTIATE_FOR_SIMD_TARGETS(LargeValuesTest);

}  // namespace
}  // namespace trafmat
