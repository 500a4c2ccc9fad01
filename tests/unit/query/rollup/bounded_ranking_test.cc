#include <random>

#include "unit/query/rollup/ranking_reference.h"

namespace trafmat {
namespace {

// Few addresses and small values, so that ties are frequent.
BoundedRanking make_truncated_sum(std::mt19937& random, ExactTotals& sum) {
  BoundedRanking ranking;
  for (std::uint32_t part_count = random() % 4; part_count > 0; --part_count) {
    ExactTotals part;
    for (std::uint32_t packet_count = random() % 30; packet_count > 0; --packet_count) {
      const std::uint32_t address = random() % (1 + (random() % 12));
      ++part[address];
      ++sum[address];
    }
    BoundedRanking term = make_exact_ranking(part);
    term.truncate_entries(random() % 12);
    ranking.accumulate_ranking(term, 1 + (random() % 8));
  }
  return ranking;
}

TEST(BoundedRankingTest, SumsAndDifferencesBoundEveryAddressAndAreExactOnlyIfProven) {
  std::mt19937 random(1);
  int exact_sum_count = 0;
  int exact_difference_count = 0;
  constexpr int kTrialCount = 20'000;
  for (int trial = 0; trial < kTrialCount && !HasFailure(); ++trial) {
    ExactTotals current_totals;
    ExactTotals previous_totals;
    const BoundedRanking current = make_truncated_sum(random, current_totals);
    const BoundedRanking previous = make_truncated_sum(random, previous_totals);
    ExactTotals increases;
    for (const auto [address, value] : current_totals) {
      if (value > previous_totals[address]) {
        increases[address] = value - previous_totals[address];
      }
    }
    const std::size_t top_count = 1 + (random() % 6);
    exact_sum_count += expect_bounds(current, current_totals, top_count) ? 1 : 0;
    exact_difference_count +=
        expect_bounds(subtract_ranking(current, previous), increases, top_count) ? 1 : 0;
  }
  for (const int count : {exact_sum_count, exact_difference_count}) {
    EXPECT_GT(count, kTrialCount / 4);
    EXPECT_LT(count, kTrialCount * 9 / 10);
  }
}

TEST(BoundedRankingTest, UnrankedPacketsMayBelongToAnyAddress) {
  BoundedRanking ranking = make_exact_ranking({{1, 100}});
  ranking.add_unranked_value(5);
  EXPECT_FALSE(expect_bounds(ranking, {{1, 105}}, 1));
  EXPECT_FALSE(expect_bounds(ranking, {{1, 100}, {2, 5}}, 1));
}

}  // namespace
}  // namespace trafmat
