#include "workload/scenario.h"

#include <gmock/gmock.h>

#include <set>

#include "support/test_utilities.h"
#include "workload/feed_schedule.h"

namespace trafmat {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

TEST(ScenarioTest, StandardScenariosHaveNoDeviations) {
  for (const std::string& name : list_scenario_names()) {
    const Result<wire::Scenario> scenario = make_scenario({.name = name});
    ASSERT_OK(scenario);
    EXPECT_THAT(scenario->deviations(), ElementsAre()) << name;
  }
}

TEST(ScenarioTest, ReferenceLastsSixtySecondsAndThreeLargestWindows) {
  for (const double rate : {20e6, 107e6, 500e6}) {
    const wire::Scenario scenario = *make_scenario({.name = "reference", .rate = rate});
    EXPECT_GE(scenario.end_time(), 60);
    for (const FeedSchedule& schedule : make_feed_schedules(scenario)) {
      EXPECT_GE(schedule.count_valid_arrivals(scenario.end_time()) >> kMaxLevel, 3);
    }
  }
}

TEST(ScenarioTest, OverridesAreListedAsDeviations) {
  EXPECT_THAT(
      make_scenario({.name = "reference", .duration_seconds = 5, .feed_count = 2})->deviations(),
      ElementsAre("feeds=2 instead of 16", "duration=5s instead of 60s"));
}

TEST(ScenarioTest, UnevenSpreadsRatesAndSilencesOneFeed) {
  const wire::Scenario scenario = *make_scenario({.name = "uneven", .rate = 200e6});
  EXPECT_NEAR(scenario.feeds(0).rate() / scenario.feeds(15).rate(), 30, 1e-6);
  double total_rate = 0;
  for (const wire::SimulatedFeed& feed : scenario.feeds()) {
    total_rate += feed.rate();
  }
  EXPECT_NEAR(total_rate, 200e6, 1);
  EXPECT_EQ(
      std::ranges::count(scenario.feeds(), scenario.end_time(), &wire::SimulatedFeed::end_time),
      15);
}

TEST(ScenarioTest, CrashPrecedesASealOfTheLargestLevel) {
  const wire::Scenario scenario = *make_scenario({.name = "crash"});
  const FeedSchedule schedule(scenario, 5);
  EXPECT_LT(schedule.count_valid_arrivals(scenario.crash_time()) >> kMaxLevel,
            schedule.count_valid_arrivals(scenario.crash_time() + 0.25) >> kMaxLevel);
}

TEST(ScenarioTest, AttackTakesFourFeedsAndThenFourOthers) {
  using enum TrafficProfile;
  const wire::Scenario scenario = *make_scenario({.name = "attack", .seed = 5});
  std::set<FeedId> attacked_feeds;
  const auto list_attack_profiles = [&](double time) {
    std::vector<TrafficProfile> profiles;
    for (FeedId feed = 0; feed < 64; ++feed) {
      const TrafficProfile profile = FeedSchedule(scenario, feed)
                                         .get_generator()
                                         .get_profile(static_cast<std::uint64_t>(time * 31.25e6));
      if (profile != kBackbone) {
        profiles.push_back(profile);
        attacked_feeds.insert(feed);
      }
    }
    return profiles;
  };
  EXPECT_THAT(list_attack_profiles(29.99), ElementsAre());
  for (const double time : {30.01, 74.99, 75.01, 119.0}) {
    EXPECT_THAT(list_attack_profiles(time),
                testing::UnorderedElementsAre(kScan, kFlood, kChurn, kChurn));
    EXPECT_EQ(attacked_feeds.size(), time < 75 ? 4 : 8);
  }
}

TEST(ScenarioTest, InvalidOptionsAreRefused) {
  EXPECT_THAT(make_scenario({.name = "attack", .feed_count = 8}).error().message,
              HasSubstr("feed_count=8"));
  EXPECT_THAT(make_scenario({.name = "other"}).error().message, HasSubstr("smoke, reference"));
  EXPECT_THAT(make_scenario({.name = "smoke", .rate = 0}).error().message, HasSubstr("rate=0"));
  EXPECT_THAT(make_scenario({.name = "crash", .duration_seconds = 1}).error().message,
              HasSubstr("duration=1s"));
}

TEST(FeedScheduleTest, BatchesAreContiguousUnalignedAndSmallerThanAWindowOnAverage) {
  for (const double rate : {16.0, 2000.0, 2e9}) {
    wire::Scenario scenario =
        *make_scenario({.name = "reference", .seed = 1, .rate = rate, .duration_seconds = 2});
    scenario.mutable_feeds(3)->set_first_sequence(1000);
    const FeedSchedule schedule(scenario, 3);
    std::uint64_t sequence = 1000;
    std::uint64_t batch_count = 0;
    for (; !schedule.get_batch(batch_count).empty(); ++batch_count) {
      ASSERT_EQ(schedule.get_batch(batch_count).begin, sequence);
      sequence = schedule.get_batch(batch_count).end;
      EXPECT_NE(schedule.get_generator().count_valid_headers(sequence) % get_window_size(20), 0);
    }
    EXPECT_DOUBLE_EQ(schedule.get_arrival_time(sequence), 2);
    EXPECT_LE(schedule.get_sequences().size(), batch_count << kMinLevel);
  }
}

}  // namespace
}  // namespace trafmat
