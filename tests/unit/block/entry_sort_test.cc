#include "block/aggregation/entry_sort.h"

#include <functional>

#include "unit/block/block_test_support.h"

namespace trafmat {
namespace {

void check_sort(std::size_t size, const std::function<LinkKey(std::size_t)>& make_key) {
  std::vector<LinkKey> keys;
  TableEntries input(size);
  for (; input.size < size; ++input.size) {
    input.keys[input.size] = keys.emplace_back(make_key(input.size));
    input.slice_counts[input.size] = input.size;
  }
  TableEntries scratch(size);
  TableEntries entries(size);
  sort_leading_entries(input, size, 0, scratch, entries);

  ASSERT_EQ(entries.size, size);
  ASSERT_TRUE(std::is_sorted(entries.keys.get(), entries.keys.get() + size)) << "size=" << size;
  std::vector<bool> is_present(size);
  for (std::size_t i = 0; i < size; ++i) {
    ASSERT_EQ(entries.keys[i], keys.at(entries.slice_counts[i])) << "size=" << size;
    is_present[entries.slice_counts[i]] = true;
  }
  ASSERT_EQ(is_present, std::vector<bool>(size, true));
}

using EntrySortTest = SimdTargetTest;

TEST_P(EntrySortTest, SortsEveryDistributionAndKeepsValuesWithTheirKeys) {
  std::mt19937_64 random(1);
  const std::vector<std::function<LinkKey(std::size_t)>> distributions = {
      [&](std::size_t) { return random(); },
      [&](std::size_t index) { return random() >> index % 64; },
      [&](std::size_t) { return random() % 4 - 2; },
      [&](std::size_t index) { return (LinkKey{index % 3} << 57) - random() % 2; },
      [&](std::size_t index) { return (LinkKey{index % 3} << 56) - random() % 2; },
      [](std::size_t index) { return index; },
      [](std::size_t index) { return ~index; },
      [](std::size_t) { return 42; }};
  for (const auto& make_key : distributions) {
    for (std::size_t size = 0; size < 300; ++size) {
      check_sort(size, make_key);
    }
    check_sort(50000, make_key);
  }
}

TEST_P(EntrySortTest, SortsLeadingEntriesThatAreOrderedByPrefix) {
  std::mt19937_64 random(2);
  for (int trial = 0; trial < 500; ++trial) {
    const int prefix_bits = random() % 9;
    // Keys that differ only in their low bits tie in a network that spans several prefixes.
    const LinkKey mask = random() % 2 == 0 ? UINT64_MAX : (random() << 54) | 0x1FF;
    std::vector<LinkKey> keys(random() % (trial % 2 == 0 ? 300 : 5000));
    std::ranges::generate(keys, [&] { return (random() & mask) - (random() % 2); });
    std::ranges::sort(keys, {}, [&](LinkKey key) { return key & ~(UINT64_MAX >> prefix_bits); });
    TableEntries entries(keys.size());
    entries.size = keys.size();
    std::ranges::copy(keys, entries.keys.get());
    std::ranges::transform(keys, entries.slice_counts.get(), std::bit_not());
    TableEntries scratch(keys.size());
    TableEntries output(keys.size());
    const std::size_t sorted_count = random() % (keys.size() + 1);
    sort_leading_entries(entries, sorted_count, prefix_bits, scratch, output);

    std::ranges::sort(std::span(keys).first(sorted_count));
    ASSERT_EQ(output.size, sorted_count);
    ASSERT_EQ(entries.size, keys.size() - sorted_count);
    for (std::size_t i = 0; i < keys.size(); ++i) {
      const TableEntries& arrays = i < sorted_count ? output : entries;
      const std::size_t index = i < sorted_count ? i : i - sorted_count;
      ASSERT_EQ(arrays.keys[index], keys[i]) << "trial=" << trial;
      ASSERT_EQ(arrays.slice_counts[index], ~keys[i]) << "trial=" << trial;
    }
  }
}

TEST_P(EntrySortTest, SortsWordsThatAreOrderedByPrefixAndKeepsTheFollowingOnes) {
  std::mt19937_64 random(3);
  for (int trial = 0; trial < 500; ++trial) {
    const int prefix_bits = 2 + (random() % 4);
    const std::uint64_t mask = random() % 2 == 0 ? UINT64_MAX : (random() << 58) | 3;
    const std::size_t size = random() % (trial % 2 == 0 ? 300 : 5000);
    std::vector<std::uint64_t> words(size + kLinkPadding);
    std::ranges::generate(words,
                          [&] { return ((random() & mask) - (random() % 2)) & kMaxSortedWord; });
    std::ranges::sort(std::span(words).first(size), {},
                      [&](std::uint64_t word) { return word >> (64 - prefix_bits); });
    std::vector<std::uint64_t> expected = words;
    std::ranges::sort(std::span(expected).first(size));
    std::vector<std::uint64_t> scratch(words.size());
    std::vector<std::uint64_t> output(words.size());
    sort_words({words.data(), size}, prefix_bits, scratch.data(), output.data(), {});
    std::copy_n(output.begin(), size, words.begin());
    ASSERT_EQ(words, expected) << "trial=" << trial;
  }
}

INSTANTIATE_FOR_SIMD_TARGETS(EntrySortTest);

}  // namespace
}  // namespace trafmat
