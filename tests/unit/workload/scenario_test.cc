#include "workload/scenario.h"

#include <gmock/gmock.h>

#include <set>

#include "support/test_utilities.h"
#include "workload/fault_schedule.h"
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

std::vector<std::string> describe_faults(const wire::Scenario& scenario) {
  std::vector<std::string> steps;
  for (const wire::ScheduledFault& fault : scenario.faults()) {
    steps.push_back(fmt::format("{:.0f} {} {}", fault.time(), kFaultActionNames.at(fault.action()),
                                fault.nodes_size()));
  }
  return steps;
}

TEST(ScenarioTest, KillPrecedesASealOfTheLargestLevel) {
  for (const ScenarioOptions& options : {ScenarioOptions{.name = "crash"},
                                         {.name = "crash", .rate = 20e6},
                                         {.name = "failover"},
                                         {.name = "exchange-failover"}}) {
    const wire::Scenario scenario = *make_scenario(options);
    const FeedSchedule schedule(scenario, 5);
    const double time = scenario.faults(0).time();
    EXPECT_LT(schedule.count_valid_arrivals(time) >> kMaxLevel,
              schedule.count_valid_arrivals(time + 0.25) >> kMaxLevel);
  }
}

TEST(ScenarioTest, FailoverRestartsTheKilledNodeAndPausesThePublisher) {
  const wire::Scenario scenario = *make_scenario({.name = "exchange-failover"});
  EXPECT_THAT(describe_faults(scenario),
              ElementsAre("30 kill 1", "60 start 1", "90 pause 0", "100 resume 0"));
  EXPECT_EQ(scenario.faults(0).nodes(0), scenario.faults(1).nodes(0));
  EXPECT_TRUE(scenario.faults(2).targets_publisher());
  EXPECT_TRUE(scenario.faults(3).repeats_target());
}

TEST(ScenarioTest, ShortRunScalesItsFaultsAndSaysSo) {
  const wire::Scenario scenario =
      *make_scenario({.name = "failover", .rate = 60e6, .duration_seconds = 36});
  EXPECT_THAT(describe_faults(scenario),
              ElementsAre("9 kill 1", "18 start 1", "27 pause 0", "30 resume 0"));
  EXPECT_THAT(scenario.deviations(),
              ElementsAre("duration=36s instead of 120s", "event times scaled by 0.3",
                          "the fault precedes a seal of level=25 instead of 27"));
}

TEST(ScenarioTest, SeedSelectsAWholeZoneOrTwoDistinctNodes) {
  std::set<NodeId> zones;
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    const auto zone = make_scenario({.name = "zone-loss", .seed = seed})->faults(0).nodes();
    EXPECT_THAT(zone, ElementsAre(zone[0], zone[0] + 5, zone[0] + 10));
    zones.insert(zone[0]);
    const auto pair = make_scenario({.name = "two-node-loss", .seed = seed})->faults(0).nodes();
    EXPECT_THAT(pair, ElementsAre(testing::Lt(pair[1]), testing::Lt(10)));
  }
  EXPECT_THAT(zones, ElementsAre(0, 1, 2, 3, 4));
}

TEST(ScenarioTest, RestartsAreSeparateStepsAndAddedNodesCanBeRemoved) {
  const wire::Scenario scenario = *make_scenario(
      {.name = "smoke", .faults = {"1:restart:0+2", "2:start:3-5", "3:remove:4-5", "4:mark"}});
  EXPECT_THAT(describe_faults(scenario),
              ElementsAre("1 restart 1", "1 restart 1", "2 start 3", "3 remove 2", "4 mark 2"));
}

TEST(ScenarioTest, OverloadOffersTwiceTheRateAndThenHalf) {
  const wire::Scenario scenario = *make_scenario({.name = "overload", .rate = 64e6});
  const FeedSchedule schedule(scenario, 3);
  EXPECT_EQ(schedule.get_sequences().size(), 60'000'000 + 75'000'000);
  for (const auto& [time, sequence_end] :
       {std::pair{10, 20'000'000}, {30, 60'000'000}, {50, 70'000'000}}) {
    EXPECT_DOUBLE_EQ(schedule.get_arrival_time(sequence_end), time);
    EXPECT_EQ(schedule.count_valid_arrivals(time),
              schedule.get_generator().count_valid_headers(sequence_end));
  }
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
  for (const auto& [step, message] : {std::pair{"2:kill:0", "duration=1s"},
                                      {"nan:kill:0", "duration=1s"},
                                      {"0.5:kill", "must name its nodes"},
                                      {"0.5:kill:6", "nodes"},
                                      {"0.5:kill:zone", "needs --zones"},
                                      {"0.5:stop:0", "one of: kill, start"},
                                      {"kill", "expected SECONDS:ACTION"}}) {
    EXPECT_THAT(
        make_scenario({.name = "crash", .duration_seconds = 1, .faults = {step}}).error().message,
        HasSubstr(message));
  }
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
