#include <gmock/gmock.h>

#include <set>

#include "support/seeds.h"
#include "unit/query/publisher_simulation.h"

namespace trafmat {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

class PublisherStateTest : public testing::Test {
 protected:
  void SetUp() override {
    for (int index = 0; index < 3; ++index) {
      simulation_.add_feed(2e7);
    }
    simulation_.run_for(8s);
  }

  [[nodiscard]] const Frontier& get_frontier() const {
    return *simulation_.get_last_view().frontier;
  }

  PublisherSimulation simulation_{1};
};

TEST_F(PublisherStateTest, CheapFrontiersAreFreshWithin100Milliseconds) {
  const auto observations = simulation_.run_for(20s);
  EXPECT_LE(to_seconds(observations.max_sealed_lag), 0.1);
  EXPECT_LE(to_seconds(observations.max_open_lag), 0.1);
  EXPECT_EQ(observations.stale_count + observations.blocked_count, 0u);
}

TEST_F(PublisherStateTest, CostlyFrontiersAreRareButNeverStale) {
  simulation_.conditions = {.poll_delay = 60ms, .commit_delay = 150ms, .evaluation_delay = 800ms};
  simulation_.run_for(10s);
  const auto observations = simulation_.run_for(60s);
  const PublisherConfig config;
  EXPECT_LE(observations.round_count, 60s / (config.sealed_lag.evaluation - 500ms) +
                                          60s / (config.open_lag.evaluation - 1500ms));
  EXPECT_EQ(observations.stale_count + observations.blocked_count, 0u);
}

TEST_F(PublisherStateTest, CutsAheadOfTheFrontierSuspendOnlyCostlyOpenRounds) {
  simulation_.conditions.has_cuts_ahead = true;
  EXPECT_LE(to_seconds(simulation_.run_for(10s).max_open_lag), 0.1);

  simulation_.conditions.evaluation_delay = 800ms;
  simulation_.run_for(20s);
  const auto observations = simulation_.run_for(60s);
  EXPECT_EQ(observations.stale_count + observations.blocked_count, 0u);
  simulation_.conditions.has_cuts_ahead = false;
  EXPECT_GE(simulation_.run_for(60s).round_count, observations.round_count + 6);
}

TEST_F(PublisherStateTest, SuccessorServesTheEvaluatedFrontierUntilItsOwnIsEvaluated) {
  simulation_.conditions = {.poll_delay = 200ms, .evaluation_delay = 2s, .demand = {}};
  const std::uint64_t sealed_end = simulation_.get_log().back().frontier->feeds[0].sealed_end;
  simulation_.replace_publisher();
  const auto observations = simulation_.run_for(1s);
  EXPECT_EQ(observations.stale_count, 0u);
  EXPECT_GT(observations.max_round_cut_count, std::size_t{kStoredLevelCount});
  EXPECT_EQ(get_frontier().feeds[0].sealed_end, sealed_end);
  simulation_.conditions = {};
  EXPECT_EQ(simulation_.run_for(10s).stale_count, 0u);
}

TEST_F(PublisherStateTest, SuccessorWithoutAViewPublishesAtOnce) {
  simulation_.conditions = {.poll_delay = 40ms, .evaluation_delay = 2s, .inherits_view = false};
  const std::uint64_t sealed_end = get_frontier().feeds[0].sealed_end;
  simulation_.replace_publisher();
  EXPECT_GT(simulation_.run_for(1s).stale_count, 0u);
  EXPECT_GT(get_frontier().feeds[0].sealed_end, sealed_end);
}

TEST_F(PublisherStateTest, OnlySlowRoundsShortenTheDemandOfPastQueries) {
  constexpr std::size_t kMaxStoredCutCount = kStoredLevelCount;
  const SelectorDemand demand = std::exchange(simulation_.conditions.demand, {});
  simulation_.run_for(10s);
  EXPECT_GT(simulation_.run_for(1s).max_round_cut_count, kMaxStoredCutCount);

  simulation_.conditions.evaluation_delay = 4s;
  simulation_.run_for(10s);
  EXPECT_LE(simulation_.run_for(5s).max_round_cut_count, kMaxStoredCutCount);

  simulation_.conditions.demand = demand;
  EXPECT_GT(simulation_.run_for(5s).max_round_cut_count, kMaxStoredCutCount);
}

TEST_F(PublisherStateTest, EvaluationsThatNeverEndNeitherDelayFrontiersNorStopLaterRounds) {
  simulation_.conditions.evaluation_delay = 10h;
  const auto observations = simulation_.run_for(60s);
  EXPECT_EQ(observations.stale_count, 0u);
  // The sealed frontier has a round shortly before each publication limit, and advances the open
  // one too.
  EXPECT_NEAR(observations.round_count, 60s / 3625ms, 2);
  EXPECT_LE(observations.record_count, observations.round_count);
}

TEST_F(PublisherStateTest, EvaluationsThatNeverEndDoNotDelayTheOpenFrontierOfSlowFeeds) {
  for (FeedId feed = 0; feed < 3; ++feed) {
    simulation_.set_rate(feed, 100);
  }
  simulation_.run_for(1s);
  const std::uint64_t merged_end = get_frontier().get_merged_end();
  simulation_.conditions.evaluation_delay = 10h;
  const auto observations = simulation_.run_for(60s);
  EXPECT_EQ(observations.stale_count, 0u);
  // No window seals, so only the open frontier has rounds: one shortly before each limit.
  ASSERT_EQ(get_frontier().get_merged_end(), merged_end);
  EXPECT_NEAR(observations.round_count, 60s / 8375ms, 1);
  EXPECT_LE(observations.record_count, observations.round_count);
}

TEST_F(PublisherStateTest, IdleFeedsBecomeSilentAndThenNothingIsWritten) {
  EXPECT_FALSE(get_frontier().feeds[0].is_silent);
  for (FeedId feed = 0; feed < 3; ++feed) {
    simulation_.set_rate(feed, 0);
  }
  simulation_.run_for(6s);
  EXPECT_TRUE(std::ranges::all_of(get_frontier().feeds, &FeedFrontier::is_silent));

  simulation_.replace_publisher();
  const auto observations = simulation_.run_for(120s);
  EXPECT_EQ(observations.record_count + observations.round_count + observations.stale_count, 0u);
}

TEST_F(PublisherStateTest, RetirementStoresTheNewCutsWhileAllFeedsAreIdle) {
  for (FeedId feed = 0; feed < 3; ++feed) {
    simulation_.set_rate(feed, 0);
  }
  simulation_.run_for(6s);
  simulation_.retire_feed(1, 1ms);
  simulation_.run_for(3s);
  for (int level = kMinStoredLevel; level <= kMaxLevel; ++level) {
    const std::uint64_t version = get_frontier().now_summary_versions[level - kMinStoredLevel];
    EXPECT_TRUE(find_cut_summary(simulation_.get_log().at(version - 1).summaries,
                                 get_frontier().get_now_cut(level, {0, 2})));
  }
  EXPECT_EQ(simulation_.run_for(60s).record_count, 0U);
}

TEST_F(PublisherStateTest, OpenFrontierIsWrittenOnlyOnDemand) {
  simulation_.conditions.demand = {};
  for (FeedId feed = 0; feed < 3; ++feed) {
    simulation_.set_rate(feed, 100);
  }
  simulation_.run_for(61s);
  EXPECT_EQ(simulation_.run_for(5s).record_count, 0u);
  EXPECT_THAT(simulation_.get_last_view().stale_open_feeds, ElementsAre(0, 1, 2));

  simulation_.conditions.demand.open_levels = 1;
  EXPECT_LE(to_seconds(simulation_.run_for(50ms).max_open_lag), 0.1);
  EXPECT_THAT(simulation_.get_last_view().stale_open_feeds, IsEmpty());
}

TEST_F(PublisherStateTest, FirstWindowThatAQueryWaitsForIsPublishedWithoutPacingOrEvaluation) {
  simulation_.conditions.evaluation_delay = 3s;
  for (FeedId feed = 3; feed < 8; ++feed) {
    simulation_.add_feed(0);
    simulation_.run_for(7300ms);
    simulation_.set_rate(feed, 2e7);
    simulation_.run_for(10ms);
    simulation_.conditions.demand.blocked_levels = 1 << kMinLevel;
    simulation_.run_for(150ms);
    EXPECT_GT(get_frontier().count_sealed_windows(feed, kMinLevel), 0U);
    EXPECT_LE(simulation_.run_for(10s).record_count, 30U);
    simulation_.conditions.demand.blocked_levels = 0;
  }
}

TEST_F(PublisherStateTest, UnreachableFeedBecomesStaleAndDelaysNoOther) {
  simulation_.conditions.unreachable_feed = 1;
  simulation_.run_for(11s);
  EXPECT_THAT(simulation_.get_last_view().stale_sealed_feeds, ElementsAre(1));
  EXPECT_THAT(simulation_.get_last_view().stale_open_feeds, ElementsAre(1));
  EXPECT_LE(to_seconds(simulation_.run_for(10s).max_sealed_lag), 0.15);
}

TEST_F(PublisherStateTest, EveryLargeMergedWindowIsStoredDespiteFailuresAndTakeovers) {
  simulation_.conditions.failure_probability = 0.1;
  for (int index = 0; index < 10; ++index) {
    simulation_.replace_publisher();
    simulation_.run_for(3s);
  }
  for (int level = kMinStoredLevel; level <= kMaxLevel; ++level) {
    const auto get_count = [level](const PublisherRecord& record) {
      return record.frontier->archived_window_counts[level - kMinStoredLevel];
    };
    for (std::uint64_t index = 0; index < std::uint64_t{600'000'000} >> level; ++index) {
      const auto record = std::ranges::upper_bound(simulation_.get_log(), index, {}, get_count);
      ASSERT_NE(record, simulation_.get_log().end());
      EXPECT_TRUE(find_cut_summary(record->summaries, get_frontier().get_merged_cut(level, index)));
    }
  }
}

TEST(PublisherRateTest, EveryWindowIsStoredIfEvaluationsAreSlowerThanSeals) {
  PublisherSimulation simulation(1);
  simulation.conditions.evaluation_delay = 800ms;
  simulation.add_feed(156e6);  // Level 24 seals every 107 ms.
  simulation.run_for(30s);
  std::set<Cut> stored_cuts;
  for (const PublisherRecord& record : simulation.get_log()) {
    for (const CutSummaryPtr& summary : record.summaries) {
      stored_cuts.insert(make_cut(summary->windows));
    }
  }
  for (int level = kMinStoredLevel; level <= kMaxLevel; ++level) {
    for (std::uint64_t index = 0; index < std::uint64_t{25} * 156'000'000 >> level; ++index) {
      ASSERT_TRUE(stored_cuts.contains({{0, get_window_range(level, index)}}))
          << "level=" << level << " index=" << index;
    }
  }
}

void inject_random_event(PublisherSimulation& simulation, bool has_clock_skew,
                         std::mt19937& random) {
  const auto draw_delay = [&](unsigned exponent_count) {
    return 1ms * (1 << random() % exponent_count);
  };
  const FeedId feed = random() % simulation.get_feed_count();
  const unsigned event = random() % 16;
  if (event == 0) {
    simulation.add_feed(4e7);
  } else if (event == 1) {
    simulation.retire_feed(feed, draw_delay(14));
  } else if (event < 5) {
    simulation.set_rate(feed, random() % 4 * 1e7);
  } else if (event < 10) {
    simulation.replace_publisher(has_clock_skew ? draw_delay(16) - draw_delay(16) : 0ms);
  } else {
    simulation.conditions = {
        .poll_delay = draw_delay(11),
        .commit_delay = draw_delay(14),
        .evaluation_delay = draw_delay(15),
        .failure_probability = random() % 3 * 0.2,
        .unreachable_feed = random() % 4 == 0 ? std::optional(feed) : std::nullopt};
  }
}

// TRAFMAT_SEED_COUNT sets the number of runs.
TEST(PublisherSimulationTest, GuaranteesHoldUnderRandomFaultsAndThePublisherRecovers) {
  for (const std::uint64_t seed : list_seeds(100)) {
    ASSERT_FALSE(HasFailure());
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    const bool has_clock_skew = seed % 2 == 0;
    std::mt19937 random(seed);
    PublisherSimulation simulation(seed);
    simulation.add_feed(1e7);
    simulation.add_feed(1e7);
    for (int index = 0; index < 40; ++index) {
      simulation.run_for(10ms * (1 << random() % 10));
      simulation.conditions.inherits_view = index % 3 != 0;
      inject_random_event(simulation, has_clock_skew, random);
    }
    simulation.conditions = {};
    simulation.run_for(20s);
    EXPECT_EQ(simulation.run_for(1s).stale_count, 0u);
    EXPECT_FALSE(simulation.get_last_view().frontier->has_undecided_feed());
    if (!has_clock_skew) {
      simulation.check_past_times();
    }
  }
}

}  // namespace
}  // namespace trafmat
