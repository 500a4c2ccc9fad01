#pragma once

#include <memory>
#include <optional>
#include <type_traits>
#include <utility>
#include <vector>

#include "control/cluster_view.h"
#include "query/execute/job_context.h"
#include "query/execute/shard_assignment.h"

namespace trafmat {

// Where a cut is read under one placement.
struct ShardPlan {
  std::uint64_t placement_version = 0;
  ShardAssignment assignment;
  std::optional<RelayGroups> relay_groups;  // If absent, every shard is called directly.
  std::vector<NodeId> relays;               // With relay_groups, the next hop to each shard.
  bool uses_previous_owners = false;
};

// Divides the read of a cut among nodes, and divides it again after one of them fails. Queries,
// drill-downs, heat maps and exports all scatter their work through it. Use it from one executor.
class CutShards {
 public:
  enum class RetryPolicy : std::uint8_t {
    kOnNewPlacement,  // Otherwise the same nodes would repeat the same work.
    kAlways,          // For a response that has begun, which the client cannot retry.
  };

  CutShards(ClusterView& cluster, const LayerSource& layers, Cut cut, JobContext context,
            const EvaluatorConfig& config = {},
            RetryPolicy retry_policy = RetryPolicy::kOnNewPlacement);

  [[nodiscard]] ClusterView& get_cluster() const { return cluster_; }
  [[nodiscard]] const Cut& get_cut() const { return cut_; }
  [[nodiscard]] const ShardPlan& get_plan() const { return *plan_; }
  [[nodiscard]] int get_retry_count() const { return retry_count_; }

  // Returns kInternal unless `packet_count` is the number of packets in the cut.
  Status check_packet_count(std::uint64_t packet_count) const;

  // Awaits `attempt(plan, deadline)`, a Task of a Result, and after kUnavailable repeats it with
  // the newest placement. An attempt that misses `deadline` may be blocked or only costly, so it is
  // repeated with twice the timeout until the work is cancelled. Calls can overlap.
  template <typename Attempt>
  std::invoke_result_t<Attempt, const ShardPlan&, TimePoint> run_attempts(Attempt attempt) {
    Duration timeout = config_.timeout;
    TimePoint retry_deadline = Clock::now() + timeout;
    bool has_avoided_previous_owners = false;
    for (int failure_count = 0;;) {
      TRAFMAT_CO_TRY(check_not_cancelled());
      const std::shared_ptr<const ShardPlan> plan = plan_;
      const TimePoint deadline = Clock::now() + timeout;
      auto result = co_await attempt(*plan, deadline);
      if (!result && result.error().code == ErrorCode::kTimeout && Clock::now() >= deadline) {
        timeout *= 2;
        retry_deadline = Clock::now() + timeout;
        prepare_restart(cluster_.get_placement(),
                        /*may_use_previous_owners=*/!has_avoided_previous_owners);
      } else if (!result && should_avoid_previous_owners(*plan, result.error()) &&
                 !std::exchange(has_avoided_previous_owners, true)) {
        prepare_restart(cluster_.get_placement(), /*may_use_previous_owners=*/false);
      } else if (result || result.error().code != ErrorCode::kUnavailable ||
                 ++failure_count == kMaxAttemptCount ||
                 !co_await prepare_retry(*plan, retry_deadline)) {
        co_return result;
      }
    }
  }

 private:
  static constexpr int kMaxAttemptCount = 5;

  [[nodiscard]] bool should_avoid_previous_owners(const ShardPlan& failed_plan,
                                                  const Error& error) const;
  // Returns whether to retry.
  Task<bool> prepare_retry(const ShardPlan& failed_plan, TimePoint deadline);
  void prepare_restart(const PlacementPtr& placement, bool may_use_previous_owners);
  // `owners` is `placement`, or an earlier one whose owners hold the cut.
  void update_plan(const PlacementPtr& placement, const Placement& owners);

  ClusterView& cluster_;
  const LayerSource& layers_;
  const Cut cut_;
  const JobContext context_;
  const EvaluatorConfig config_;
  const RetryPolicy retry_policy_;
  std::shared_ptr<const ShardPlan> plan_;
  int retry_count_ = 0;
};

}  // namespace trafmat
