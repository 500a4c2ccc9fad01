#pragma once

#include <gtest/gtest.h>

#include <algorithm>
#include <map>

#include "query/rollup/bounded_ranking.h"

namespace trafmat {

using ExactTotals = std::map<std::uint32_t, std::uint64_t>;  // By address. No value is 0.

inline BoundedRanking make_exact_ranking(const ExactTotals& totals) {
  BoundedRanking ranking;
  for (const auto [address, value] : totals) {
    ranking.entries.push_back({address, value});
  }
  return ranking;
}

// Also checks each claim of exactness. Returns whether the top `top_count` is exact.
inline bool expect_bounds(const BoundedRanking& ranking, const ExactTotals& totals,
                          std::size_t top_count) {
  for (const auto [address, value] : totals) {
    const BoundedValue bounds = ranking.find_value(address);
    EXPECT_TRUE(bounds.value <= value && value <= bounds.get_upper_bound()) << address;
  }
  for (const BoundedValue& entry : ranking.entries) {
    EXPECT_TRUE(entry.value == 0 || totals.contains(entry.address)) << entry.address;
  }
  const TopValues top = select_top_values(ranking, top_count);
  if (top.is_exact) {
    std::vector<BoundedValue> expected = make_exact_ranking(totals).entries;
    std::ranges::sort(expected, {},
                      [](auto entry) { return std::pair(~entry.value, entry.address); });
    expected.resize(std::min(expected.size(), top_count));
    EXPECT_EQ(top.entries, expected);
  }
  return top.is_exact;
}

}  // namespace trafmat
