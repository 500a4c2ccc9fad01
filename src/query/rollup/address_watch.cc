#include "query/rollup/address_watch.h"

#include <algorithm>

namespace trafmat {
namespace {

constexpr std::size_t kHalfLifeIntervalCount = 360;
constexpr std::size_t kMergedPersistentCount = 80;
constexpr std::size_t kFeedPersistentCount = 12;
constexpr std::size_t kCapacityFactor = 4;
// With more feeds, the capacity of each shrinks, down to kFeedPersistentCount.
constexpr std::size_t kMaxFullCapacityFeedCount = 64;

// Adds `input` to `sum`, and returns the `count` largest addresses of each ranking.
BoundedRankings update_sum(const BoundedRankings& input, std::size_t count, std::size_t capacity,
                           bool halves_values, BoundedRankings& sum) {
  for (std::size_t index = 0; index < kRankingCount; ++index) {
    sum[index].accumulate_ranking(input[index], capacity);
    if (halves_values) {
      sum[index].max_unlisted_value /= 2;
      for (BoundedValue& entry : sum[index].entries) {
        entry = {entry.address, entry.value / 2, entry.max_error / 2};
      }
    }
  }
  BoundedRankings largest = sum;
  for (BoundedRanking& ranking : largest) {
    ranking.truncate_entries(count);
  }
  return largest;
}

}  // namespace

WatchedAddresses AddressWatch::add_interval(const Rollup& interval) {
  const bool halves_values = ++interval_count_ % kHalfLifeIntervalCount == 0;
  WatchedAddresses watched{.recent = interval};
  watched.persistent.head.traffic.rankings = update_sum(
      interval.head.traffic.rankings, kMergedPersistentCount,
      kCapacityFactor * kMergedPersistentCount, halves_values, sum_.head.traffic.rankings);
  for (const auto& [feed, traffic] : interval.feed_traffic) {
    sum_.feed_traffic.try_emplace(feed);
  }
  for (auto& [feed, sum] : sum_.feed_traffic) {
    const std::size_t factor = std::clamp<std::size_t>(
        kCapacityFactor * kMaxFullCapacityFeedCount / sum_.feed_traffic.size(), 1, kCapacityFactor);
    watched.persistent.feed_traffic[feed].rankings =
        update_sum(interval.get_feed_rankings(feed), kFeedPersistentCount,
                   factor * kFeedPersistentCount, halves_values, sum.rankings);
  }
  return watched;
}

}  // namespace trafmat
