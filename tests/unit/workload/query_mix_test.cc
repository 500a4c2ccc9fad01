#include "workload/query_mix.h"

#include <gtest/gtest.h>

#include <map>
#include <set>

namespace trafmat {
namespace {

constexpr UnixMicros kSecond = 1'000'000;
constexpr UnixMicros kNow = 60 * kSecond;

// Each of 16 feeds seals one level-20 window per second.
QueryMix make_steady_mix(bool has_uneven_rates) {
  QueryMix mix(/*seed=*/1, has_uneven_rates);
  for (UnixMicros time = 0; time <= kNow; time += kSecond) {
    mix.observe_sealed_ends(time, std::vector<std::uint64_t>(16, time / kSecond << 20));
  }
  return mix;
}

TEST(QueryMixTest, DrawsNothingBeforeAWindowSeals) {
  QueryMix mix(/*seed=*/1, /*has_uneven_rates=*/false);
  EXPECT_FALSE(mix.draw_query(QueryClass::kSingleFeed, 0));
  mix.observe_sealed_ends(0, {0, 1 << 17});
  EXPECT_FALSE(mix.draw_query(QueryClass::kNewestMerged, 0));
  EXPECT_FALSE(mix.draw_query(QueryClass::kSingleFeed, 0, 18));
  EXPECT_EQ(mix.draw_query(QueryClass::kSingleFeed, 0).value().feeds, std::vector<FeedId>{1});
}

TEST(QueryMixTest, ClassesSelectorsLevelsAndTopCountsHaveTheirShares) {
  constexpr int kDrawCount = 100'000;
  QueryMix mix = make_steady_mix(/*has_uneven_rates=*/false);
  std::map<std::string, double> shares;
  for (int draw = 0; draw < kDrawCount; ++draw) {
    const SimulatedQuery query = mix.draw_query(mix.draw_class(), kNow).value();
    constexpr std::array kSelectorNames = {"index", "latest", "open", "now", "time"};
    for (const std::string& key :
         {fmt::format("{}{}", kSelectorNames[static_cast<int>(query.selector)],
                      query.feeds.empty() ? "" : "_feeds"),
          fmt::format("level_{}", query.level), fmt::format("top_{}", query.top_count)}) {
      shares[key] += 1.0 / kDrawCount;
    }
  }
  const std::map<std::string, double> expected = {
      {"latest", 0.275},     {"now", 0.275},        {"index", 0.1},        {"time", 0.1},
      {"index_feeds", 0.14}, {"open", 0.1},         {"now_feeds", 0.01},   {"top_10", 0.8},
      {"top_100", 0.2},      {"level_17", 1.0 / 9}, {"level_25", 1.0 / 9}, {"level_26", 0}};
  for (const auto& [key, share] : expected) {
    EXPECT_NEAR(shares[key], share, 0.005) << key;
  }
}

TEST(QueryMixTest, EarlierWindowsAreSealedAndAtMostTwentySecondsOld) {
  QueryMix mix = make_steady_mix(/*has_uneven_rates=*/false);
  for (int draw = 0; draw < 10'000; ++draw) {
    const SimulatedQuery query = mix.draw_query(QueryClass::kEarlierMerged, kNow).value();
    const UnixMicros seal_time = get_window_range(query.level, query.index).end * kSecond >> 20;
    const UnixMicros time = query.selector == SimulatedSelector::kTime ? query.time : seal_time;
    ASSERT_GE(time, seal_time);
    // The only window of level 25 sealed at 32 s.
    ASSERT_GE(time, query.level == 25 ? 32 * kSecond : kNow - (20 * kSecond));
    ASSERT_LE(time, kNow);
  }
}

TEST(QueryMixTest, InvestigatorsAskAboutAnyTimeSinceTheFirstSeal) {
  constexpr int kDrawCount = 10'000;
  QueryMix mix = make_steady_mix(/*has_uneven_rates=*/false);
  EXPECT_FALSE(mix.draw_query(QueryClass::kDrillDown, kNow));
  mix.observe_rankings({.top_sources = {{1, 1}}, .top_destinations = {{2, 1}}});
  std::set<QueryClass> classes;
  double mean_seconds = 0;
  for (int draw = 0; draw < kDrawCount; ++draw) {
    const SimulatedQuery query = mix.draw_query(mix.draw_investigator_class(), kNow, 24).value();
    ASSERT_GE(query.time, 16 * kSecond);
    classes.insert(query.query_class);
    mean_seconds += static_cast<double>(query.time) / kSecond / kDrawCount;
  }
  EXPECT_EQ(classes.size(), 7);
  EXPECT_NEAR(mean_seconds, (16 + 60) / 2.0, 1);
}

TEST(QueryMixTest, UnevenRatesSelectMergedWindowsByTime) {
  QueryMix mix = make_steady_mix(/*has_uneven_rates=*/true);
  for (int draw = 0; draw < 100; ++draw) {
    ASSERT_EQ(mix.draw_query(QueryClass::kNewestMerged, kNow)->selector, SimulatedSelector::kNow);
    ASSERT_EQ(mix.draw_query(QueryClass::kEarlierMerged, kNow)->selector, SimulatedSelector::kTime);
  }
}

}  // namespace
}  // namespace trafmat
