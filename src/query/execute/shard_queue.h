#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <map>
#include <tuple>
#include <vector>

#include "common/clock.h"
#include "common/usage_history.h"

namespace trafmat {

struct ShardDemand {
  TimePoint start_time;  // Of the evaluation, and so nearly equal on all its nodes.
  Duration cost{};       // An estimate of the time that all workers of an idle node would need.
  PrincipalId principal = kSharedPrincipal;
  bool is_newest_cut = false;  // It precedes all other shards, and is never refused.
};

// Decides when the shards of one node start, and which are refused. Performs no I/O. Not
// thread-safe.
//
// Shards are ordered by the start time of their evaluation plus a *handicap*, which grows with
// their cost and their principal's recent usage. A shard starts once the unfinished shards before
// it leave room in its budget. It waits neither for a later shard nor for a much larger one, so the
// first shard always runs. The budget is kSaturatedBudget or one shard of its size, and grows
// sixteenfold within half a second once the node is not saturated.
class ShardQueue {
 public:
  using Id = std::uint64_t;

  static constexpr Duration kSaturatedBudget = std::chrono::milliseconds(40);
  static constexpr Duration kMaxCost = std::chrono::milliseconds(1300);
  static constexpr std::size_t kMaxShardCount = 1024;
  // A shard is refused after waiting this long, plus ten times its cost. It starts instead if none
  // of its size runs, so that small shards do not starve large ones.
  static constexpr Duration kWaitTimeout = std::chrono::seconds(2);
  // For kSheddingPeriod after a refusal, this replaces it for shards of at least half that
  // handicap. A standing queue adds no throughput, and keeps its clients from asking for shared
  // answers.
  static constexpr Duration kSheddingTimeout = std::chrono::milliseconds(300);
  static constexpr Duration kSheddingPeriod = std::chrono::seconds(5);

  struct Decisions {
    std::vector<Id> started;
    std::vector<Id> refused;  // They are already removed.
  };

  // The shard waits until a call of take_decisions() names it.
  [[nodiscard]] Id add_shard(const ShardDemand& demand, TimePoint now);
  // A started shard that lacks its layers for long probably waits for another node or a rebuild.
  // It then takes no budget until this call.
  void mark_layers_acquired(Id id, TimePoint now);
  // Does nothing for a refused shard.
  void remove_shard(Id id, TimePoint now);

  // Call it after each change, and periodically while shards wait. `is_saturated` says that
  // further shards would only delay the running ones.
  [[nodiscard]] Decisions take_decisions(bool is_saturated, TimePoint now);

  [[nodiscard]] std::size_t get_waiting_count() const { return waiting_count_; }

 private:
  struct Shard {
    ShardDemand demand;
    Duration handicap{};
    TimePoint arrival_time;
    TimePoint admission_time = TimePoint::max();
    TimePoint layers_time = TimePoint::max();

    [[nodiscard]] bool is_waiting() const { return admission_time == TimePoint::max(); }
    [[nodiscard]] Duration get_wait_timeout() const;
    // Returns how much of the budget of a later shard of `later_cost` this one takes.
    [[nodiscard]] Duration compute_weight(Duration later_cost, TimePoint now) const;
  };
  using Shards = std::map<std::tuple<bool, TimePoint, Id>, Shard>;
  struct Refusal {
    TimePoint time;
    Duration handicap{};
  };

  [[nodiscard]] bool can_start(Shards::const_iterator position, TimePoint now) const;
  [[nodiscard]] bool is_size_running(Duration cost) const;
  [[nodiscard]] bool has_timed_out(const Shard& shard, TimePoint now) const;
  void record_refusal(Duration handicap, TimePoint now);

  TimePoint saturation_time_;  // The last one.
  Shards shards_;
  std::map<Id, Shards::iterator> positions_;
  std::size_t waiting_count_ = 0;
  Id next_id_ = 0;
  UsageHistory usage_;            // In seconds of admitted shards.
  std::deque<Refusal> refusals_;  // The recent ones. Both fields increase.
};

}  // namespace trafmat
