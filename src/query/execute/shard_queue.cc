#include "query/execute/shard_queue.h"

#include <algorithm>

namespace trafmat {
namespace {

constexpr Duration kBudgetDoublingTime = std::chrono::milliseconds(100);
constexpr std::int64_t kMaxBudgetDoublingCount = 4;
// A shard does not wait for one of over this many times its cost.
constexpr int kMaxCostRatio = 2;
// The costs assume an idle node. On a slower one, the ages of the running shards fill the budget:
// after 2 s of scans in total, or 4 s of waits for layers.
constexpr int kScanAgeDivisor = 50;
constexpr int kWaitAgeDivisor = 100;
constexpr double kMaxUsageHandicapSeconds = 2;

}  // namespace

Duration ShardQueue::Shard::get_wait_timeout() const { return kWaitTimeout + (10 * demand.cost); }

Duration ShardQueue::Shard::compute_weight(Duration later_cost, TimePoint now) const {
  const bool has_layers = layers_time <= now;
  const Duration age = now - std::min(has_layers ? layers_time : admission_time, now);
  if (demand.cost > kMaxCostRatio * later_cost || (!has_layers && age > get_wait_timeout() / 2)) {
    return {};
  }
  return std::min(demand.cost, later_cost) +
         (age / (has_layers ? kScanAgeDivisor : kWaitAgeDivisor));
}

ShardQueue::Id ShardQueue::add_shard(const ShardDemand& demand, TimePoint now) {
  const std::chrono::duration<double> usage(
      std::min(usage_.get_usage(demand.principal, now), kMaxUsageHandicapSeconds));
  const Duration handicap = demand.cost + std::chrono::duration_cast<Duration>(usage);
  const Id id = next_id_++;
  positions_[id] = shards_
                       .emplace(std::tuple(!demand.is_newest_cut, demand.start_time + handicap, id),
                                Shard{demand, handicap, now})
                       .first;
  ++waiting_count_;
  return id;
}

void ShardQueue::mark_layers_acquired(Id id, TimePoint now) {
  positions_.at(id)->second.layers_time = now;
}

void ShardQueue::remove_shard(Id id, TimePoint now) {
  const auto entry = positions_.extract(id);
  if (!entry) {
    return;
  }
  if (const Shard& shard = entry.mapped()->second; shard.is_waiting()) {
    --waiting_count_;
  } else {
    usage_.add_usage(shard.demand.principal, to_seconds(now - shard.admission_time), now);
  }
  shards_.erase(entry.mapped());
}

ShardQueue::Decisions ShardQueue::take_decisions(bool is_saturated, TimePoint now) {
  while (!refusals_.empty() && refusals_.front().time + kSheddingPeriod < now) {
    refusals_.pop_front();
  }
  saturation_time_ = is_saturated ? now : saturation_time_;
  Decisions decisions;
  std::size_t kept_count = 0;
  for (auto next = shards_.begin(); next != shards_.end() && waiting_count_ > 0; ++kept_count) {
    const auto position = next++;
    const Id id = std::get<Id>(position->first);
    Shard& shard = position->second;
    if (!shard.is_waiting()) {
      continue;
    }
    const bool is_overdue = has_timed_out(shard, now);
    if (kept_count < kMaxShardCount &&
        (can_start(position, now) || (is_overdue && !is_size_running(shard.demand.cost)))) {
      shard.admission_time = now;
      --waiting_count_;
      decisions.started.push_back(id);
    } else if (kept_count >= kMaxShardCount || is_overdue) {
      record_refusal(shard.handicap, now);
      remove_shard(id, now);
      decisions.refused.push_back(id);
    }
  }
  return decisions;
}

bool ShardQueue::can_start(Shards::const_iterator position, TimePoint now) const {
  const Duration cost = position->second.demand.cost;
  const Duration budget =
      std::max(cost, kSaturatedBudget) *
      (1 << std::min((now - saturation_time_) / kBudgetDoublingTime, kMaxBudgetDoublingCount));
  Duration earlier_cost{};
  for (auto entry = shards_.begin(); entry != position && earlier_cost < budget; ++entry) {
    earlier_cost += entry->second.compute_weight(cost, now);
  }
  return earlier_cost < budget;
}

bool ShardQueue::is_size_running(Duration cost) const {
  return std::ranges::any_of(shards_, [cost](const auto& entry) {
    const Duration other_cost = entry.second.demand.cost;
    return !entry.second.is_waiting() && other_cost <= kMaxCostRatio * cost &&
           cost <= kMaxCostRatio * other_cost;
  });
}

bool ShardQueue::has_timed_out(const Shard& shard, TimePoint now) const {
  const bool is_shed = !refusals_.empty() && 2 * shard.handicap >= refusals_.front().handicap;
  return !shard.demand.is_newest_cut &&
         now - shard.arrival_time >= (is_shed ? kSheddingTimeout : shard.get_wait_timeout());
}

void ShardQueue::record_refusal(Duration handicap, TimePoint now) {
  while (!refusals_.empty() && refusals_.back().handicap >= handicap) {
    refusals_.pop_back();
  }
  refusals_.push_back({now, handicap});
}

}  // namespace trafmat
