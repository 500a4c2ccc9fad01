#include "query/rollup/address_watch.h"

#include <random>

#include "unit/query/rollup/ranking_reference.h"

namespace trafmat {
namespace {

TEST(AddressWatchTest, SendersThatPauseForMinutesAreExactInTheHour) {
  constexpr std::uint32_t kSenderCount = 10;
  std::mt19937 random(1);
  AddressWatch watch;
  WatchedAddresses watched;
  ExactTotals totals;
  Rollup hour{.head = {.link = {.tier = RollupTier::kHour}}};
  for (std::uint32_t minute_index = 0; minute_index < 60; ++minute_index) {
    Rollup minute{.head = {.link = {.tier = RollupTier::kMinute}}};
    for (int index = 0; index < 12; ++index) {
      ExactTotals values;
      while (values.size() < 300) {
        values[kSenderCount + (random() % 100'000)] = 1 + (random() % 100);
      }
      for (std::uint32_t sender = 0; sender < kSenderCount; ++sender) {
        if (minute_index % (sender + 2) == 0) {
          values[sender] = 10'000;
        }
      }
      for (const auto [address, value] : values) {
        totals[address] += value;
      }
      for (const std::uint32_t address :
           watched.persistent.head.traffic.rankings[0].list_addresses()) {
        values.try_emplace(address);
      }
      Rollup interval;
      interval.head.traffic.rankings[0] = make_exact_ranking(values);
      interval.truncate_rankings(&watched.persistent);
      watched = watch.add_interval(interval);
      minute.add_child(interval);
    }
    minute.truncate_rankings();
    hour.add_child(minute);
  }
  hour.truncate_rankings();
  EXPECT_TRUE(expect_bounds(hour.head.traffic.rankings[0], totals, kSenderCount));
}

TEST(AddressWatchTest, ManyFeedsShareItsMemory) {
  AddressWatch watch;
  for (std::uint32_t index = 0; index < 8; ++index) {
    ExactTotals values;
    for (std::uint32_t address = 24 * index; address < 24 * (index + 1); ++address) {
      values[address] = 1 + address;
    }
    RollupTraffic traffic;
    traffic.rankings.fill(make_exact_ranking(values));
    Rollup interval;
    for (FeedId feed = 0; feed < 1024; ++feed) {
      interval.feed_traffic[feed] = traffic;
    }
    const WatchedAddresses watched = watch.add_interval(interval);
    EXPECT_EQ(watched.persistent.get_feed_rankings(1023)[0].entries.size(), 12);
    EXPECT_LT(watch.count_memory_bytes(), 16 << 20);
  }
}

}  // namespace
}  // namespace trafmat
