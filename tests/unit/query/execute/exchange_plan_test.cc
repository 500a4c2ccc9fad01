#include "query/execute/exchange_plan.h"

#include <gmock/gmock.h>

#include "query/execute/totals_format.h"

namespace trafmat {
namespace {

TEST(ExchangePlanTest, ReducersOfAFullExchangeReceiveInProportionToTheirLinks) {
  std::vector<ShardReport> reports;
  for (const std::uint64_t million_count : {4, 1, 3}) {
    ShardReport& report = reports.emplace_back();
    report.links.link_count = million_count * 1'000'000;
    report.max_round_entry_count = 1 << 30;
  }
  const ExchangePlan plan = plan_exchange(reports, {.count_unique_addresses = true});
  ASSERT_EQ(plan.rounds.size(), 1U);
  EXPECT_THAT(plan.rounds[0].partition_boundaries,
              testing::ElementsAre(0, kTotalsPartitionCount * 4 / 8, kTotalsPartitionCount * 5 / 8,
                                   kTotalsPartitionCount));
}

// Address 1 is exact in both shards, and address 2 only in the first.
std::vector<ShardReport> make_reports(AddressTotals second_totals) {
  std::vector<ShardReport> reports(2);
  reports[0].bounds[kSourceAxis] = {.known_addresses = {{1, {60, 60}}, {2, second_totals}},
                                    .residual_bound = {20, 20},
                                    .exact_count = 2};
  reports[1].bounds[kSourceAxis] = {
      .known_addresses = {{1, {40, 40}}}, .residual_bound = {10, 10}, .exact_count = 1};
  return reports;
}

bool is_determined(const std::vector<ShardReport>& reports) {
  return plan_exchange(reports, {.top_count = 1}).exact_totals.has_value();
}

TEST(ExchangePlanTest, AddressThatCanTieWithTheLastRankedOneMustBeExactInAllShards) {
  EXPECT_TRUE(is_determined(make_reports({89, 89})));
  EXPECT_FALSE(is_determined(make_reports({90, 89})));
  std::vector<ShardReport> reports = make_reports({89, 90});
  EXPECT_FALSE(is_determined(reports));
  reports[1].bounds[kSourceAxis].absent_addresses = {2};
  EXPECT_TRUE(is_determined(reports));
  reports[1].bounds[kSourceAxis].exact_count = 0;
  EXPECT_FALSE(is_determined(reports));
}

TEST(ExchangePlanTest, SmallBucketOfAnExactShardDoesNotLowerTheBoundOfAnother) {
  std::vector<ShardReport> reports = make_reports({90, 1});
  reports[0].bounds[kSourceAxis].heavy_buckets = {{0, {1, 21}}};
  EXPECT_FALSE(is_determined(reports));
}

}  // namespace
}  // namespace trafmat
