#include "matrix/top_selector.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace trafmat {
namespace {

TEST(TopSelectorTest, ForkedSelectorsMatchAFullSortWithTies) {
  std::mt19937_64 random(6);
  for (int iteration = 0; iteration < 500; ++iteration) {
    const std::size_t top_count = 1 + random() % 40;
    const std::uint64_t value_limit = std::uint64_t{2} << random() % 42;
    std::vector<RankedKey> entries(random() % 400);
    for (std::size_t index = 0; index < entries.size(); ++index) {
      entries[index] = {index << 55, random() % value_limit};
    }
    std::vector<RankedKey> expected = entries;
    std::erase_if(expected, [](RankedKey entry) { return entry.value == 0; });
    std::ranges::sort(expected, {},
                      [](RankedKey entry) { return std::pair(~entry.value, entry.key); });
    expected.resize(std::min(expected.size(), top_count));

    std::ranges::shuffle(entries, random);
    TopSelector selector(top_count);
    std::vector<TopSelector> forks(3, selector.fork_selector());
    for (const RankedKey entry : entries) {
      TopSelector& fork = forks[random() % forks.size()];
      fork.offer_entry(entry);
      if (random() % 50 == 0) {
        selector.merge_selector(fork);
        fork = selector.fork_selector();
      }
    }
    for (const TopSelector& fork : forks) {
      selector.merge_selector(fork);
    }
    ASSERT_EQ(selector.get_sorted_entries(), expected);
  }
}

}  // namespace
}  // namespace trafmat
