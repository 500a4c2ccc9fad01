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

}  // namespace
}  // namespace trafmat
