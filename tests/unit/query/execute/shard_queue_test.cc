#include "query/execute/shard_queue.h"

#include <gmock/gmock.h>

#include <map>
#include <random>
#include <set>

namespace trafmat {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr Duration kSmall = 4ms;
constexpr Duration kLarge = 200ms;
constexpr bool kSaturated = true;

class ShardQueueTest : public testing::Test {
 protected:
  ShardQueue::Id add_shard(Duration cost, PrincipalId principal = 1) {
    now_ += 1us;
    return queue_.add_shard({now_, cost, principal}, now_);
  }

  void add_shards(int count, Duration cost) {
    for (int index = 0; index < count; ++index) {
      add_shard(cost);
    }
  }

  // The started shards get their layers at once.
  ShardQueue::Decisions take_decisions(bool is_saturated = true) {
    ShardQueue::Decisions decisions = queue_.take_decisions(is_saturated, now_);
    for (const ShardQueue::Id id : decisions.started) {
      queue_.mark_layers_acquired(id, now_);
    }
    return decisions;
  }

  TimePoint now_ = TimePoint(1h);
  ShardQueue queue_;
};

TEST_F(ShardQueueTest, OnlyASaturatedNodeRunsFewShards) {
  add_shards(100, kSmall);
  EXPECT_EQ(take_decisions().started.size(), 10U);
  queue_.remove_shard(0, now_);
  EXPECT_THAT(take_decisions().started, ElementsAre(10));
  now_ += 100ms;
  EXPECT_EQ(take_decisions(/*is_saturated=*/false).started.size(), 5U);
  now_ += 300ms;
  EXPECT_EQ(take_decisions(/*is_saturated=*/false).started.size(), 84U);
}

TEST_F(ShardQueueTest, ShardsStartInTheOrderOfTheirEvaluationsWhateverTheirArrival) {
  const ShardQueue::Id later = queue_.add_shard({now_, kLarge}, now_);
  const ShardQueue::Id second = queue_.add_shard({now_ - 1ms, kLarge}, now_);
  const ShardQueue::Id first = queue_.add_shard({now_ - 2ms, kLarge}, now_);
  EXPECT_THAT(take_decisions().started, ElementsAre(first));
  queue_.remove_shard(first, now_);
  EXPECT_THAT(take_decisions().started, ElementsAre(second));
  queue_.remove_shard(second, now_);
  EXPECT_THAT(take_decisions().started, ElementsAre(later));
  // The other nodes of an older evaluation may wait for this one.
  const ShardQueue::Id oldest = queue_.add_shard({now_ - 3ms, kLarge}, now_);
  EXPECT_THAT(take_decisions().started, ElementsAre(oldest));
}

TEST_F(ShardQueueTest, SmallShardNeverWaitsForLargeOnes) {
  add_shards(50, kLarge);
  EXPECT_EQ(take_decisions().started.size(), 1U);
  now_ += 2s;
  const ShardQueue::Id small = add_shard(kSmall);
  const ShardQueue::Id medium = add_shard(kLarge / 3);
  EXPECT_THAT(take_decisions().started, ElementsAre(small, medium));
}

TEST_F(ShardQueueTest, SlowScansLeaveRoomForFewerShards) {
  add_shards(2, kSmall);
  take_decisions();
  now_ += 700ms;
  add_shards(10, kSmall);
  EXPECT_EQ(take_decisions().started.size(), 1U);
}

TEST_F(ShardQueueTest, SlowSmallShardsStarveNoLargeOne) {
  add_shards(10, kSmall);
  take_decisions();
  now_ += 1s;
  const ShardQueue::Id first = add_shard(kLarge);
  const ShardQueue::Id second = add_shard(kLarge);
  EXPECT_THAT(take_decisions().started, IsEmpty());
  now_ += 4s;
  const ShardQueue::Decisions decisions = take_decisions();
  EXPECT_THAT(decisions.started, ElementsAre(first));
  EXPECT_THAT(decisions.refused, ElementsAre(second));
}

TEST_F(ShardQueueTest, NewestCutsGoFirstAndAreNeverRefused) {
  add_shards(2, kLarge);
  take_decisions();
  now_ += 1s;
  const ShardDemand newest{.start_time = now_, .cost = kLarge, .is_newest_cut = true};
  const ShardQueue::Id first = queue_.add_shard(newest, now_);
  const ShardQueue::Id second = queue_.add_shard(newest, now_);
  EXPECT_THAT(take_decisions().started, ElementsAre(first));
  now_ += 1min;
  EXPECT_THAT(take_decisions().refused, ElementsAre(1));
  queue_.remove_shard(first, now_);
  EXPECT_THAT(take_decisions().started, ElementsAre(second));
}

TEST_F(ShardQueueTest, OccasionalPrincipalOvertakesACostlyLoop) {
  const ShardQueue::Id earlier = add_shard(kLarge);
  take_decisions();
  now_ += 2s;
  queue_.remove_shard(earlier, now_);
  add_shards(10, kLarge);
  take_decisions();
  now_ += 1s;
  const ShardQueue::Id occasional = add_shard(kLarge, /*principal=*/2);
  EXPECT_THAT(take_decisions().started, ElementsAre(occasional));
}

TEST_F(ShardQueueTest, ShardsThatWaitForLayersBlockOthersOnlyBriefly) {
  add_shards(11, kSmall);
  EXPECT_EQ(queue_.take_decisions(kSaturated, now_).started.size(), 10U);
  EXPECT_THAT(queue_.take_decisions(kSaturated, now_ + 1100ms).started, ElementsAre(10));
}

TEST_F(ShardQueueTest, RefusalShortensTheWaitsOfEquallyCostlyShardsForAWhile) {
  add_shards(2, kLarge);
  take_decisions();
  now_ += 3900ms;
  EXPECT_THAT(take_decisions().refused, IsEmpty());
  now_ += 100ms;
  EXPECT_THAT(take_decisions().refused, ElementsAre(1));

  const ShardQueue::Id shed = add_shard(kLarge);
  add_shards(20, kSmall);
  take_decisions();
  now_ += ShardQueue::kSheddingTimeout;
  EXPECT_THAT(take_decisions().refused, ElementsAre(shed));

  now_ += ShardQueue::kSheddingPeriod + 1ms;
  for (ShardQueue::Id id = shed; id <= shed + 20; ++id) {
    queue_.remove_shard(id, now_);
  }
  const ShardQueue::Id waiting = add_shard(kLarge);
  now_ += ShardQueue::kSheddingTimeout;
  EXPECT_THAT(take_decisions().refused, testing::Not(testing::Contains(waiting)));
}

TEST_F(ShardQueueTest, ShardsBeyondTheLimitAreRefusedAtOnce) {
  add_shards(ShardQueue::kMaxShardCount + 1, kSmall);
  EXPECT_THAT(take_decisions().refused, ElementsAre(ShardQueue::kMaxShardCount));
}

// The running shards share the processors equally, and Poisson arrivals offer `load` times their
// capacity. Checks the time from each arrival after the first 8 s to its end or refusal.
void simulate_load(double load, std::size_t max_refusal_percent, Duration max_time) {
  ShardQueue queue;
  std::mt19937_64 random(1);
  struct Shard {
    TimePoint arrival_time;
    double remaining_ms = 0;
    bool is_running = false;
  };
  std::map<ShardQueue::Id, Shard> shards;
  std::size_t arrival_count = 0;
  std::size_t refusal_count = 0;
  double useful_ms = 0;
  const TimePoint start_time(1h);
  for (TimePoint now = start_time; now < start_time + 60s; now += 1ms) {
    const auto finish_shard = [&](ShardQueue::Id id) {
      const TimePoint arrival_time = shards.extract(id).mapped().arrival_time;
      EXPECT_TRUE(arrival_time < start_time + 8s || now - arrival_time <= max_time)
          << load << " " << to_seconds(now - start_time) << " " << to_seconds(now - arrival_time);
      queue.remove_shard(id, now);
    };
    if (std::bernoulli_distribution(load / 14)(random)) {
      const Duration cost = std::bernoulli_distribution(0.1)(random) ? 104ms : 4ms;
      shards[queue.add_shard({now, cost, 1 + (random() % 300)}, now)] = {now,
                                                                         to_seconds(cost) * 1e3};
      ++arrival_count;
    }
    const ShardQueue::Decisions decisions = queue.take_decisions(kSaturated, now);
    for (const ShardQueue::Id id : decisions.started) {
      queue.mark_layers_acquired(id, now);
      shards.at(id).is_running = true;
    }
    refusal_count += decisions.refused.size();
    std::ranges::for_each(decisions.refused, finish_shard);
    std::vector<ShardQueue::Id> running;
    for (const auto& [id, shard] : shards) {
      running.insert(running.end(), shard.is_running ? 1 : 0, id);
    }
    useful_ms += running.empty() ? 0 : 1;
    for (const ShardQueue::Id id : running) {
      shards.at(id).remaining_ms -= 1.0 / static_cast<double>(running.size());
      if (shards.at(id).remaining_ms <= 0) {
        finish_shard(id);
      }
    }
  }
  EXPECT_LE(100 * refusal_count, max_refusal_percent * arrival_count) << load;
  EXPECT_GE(useful_ms, 0.9 * 60'000 * std::min(load, 1.0)) << load;
}

TEST(ShardQueueSimulationTest, NothingIsRefusedBelowTheCapacity) { simulate_load(0.8, 0, 2s); }

TEST(ShardQueueSimulationTest, OverloadKeepsTheThroughputAndEveryShardEndsSoon) {
  simulate_load(1.5, 40, 2s);
  simulate_load(5, 85, 2s);
}

}  // namespace
}  // namespace trafmat
