#pragma once

#include <memory>
#include <optional>
#include <type_traits>
#include <utility>
#include <vector>

#include "control/cluster_view.h"
#include "control/placement/cells.h"
#include "query/execute/job_context.h"
#include "query/execute/shard_assignment.h"

namespace trafmat {

// Where a cut is read under one placement.
struct ShardPlan {
  std::uint64_t placement_version = 0;
  ShardAssignment assignment;
  std::optional<Cells> cells;  // If absent, every shard is called directly.
};

struct ShardAttempt {
  const ShardPlan& plan;
  TimePoint first_start_time;  // Of the first attempt.
  TimePoint deadline;
  bool is_first = true;
  // Set by the attempt if it failed for lack of a node that the next one can replace.
  bool has_lost_node = false;
};

// Divides the read of a cut among nodes, and repeats it after a failure that no hedge has covered.
// Queries, drill-downs, heat maps and exports all use it. Use it from one executor.
class CutShards {
 public:
  enum class RetryPolicy : std::uint8_t {
    kOnChange,  // After a lost node or a new placement. Otherwise the same work would fail again.
    kAlways,    // For a response that has begun, which the client cannot retry.
  };

  CutShards(ClusterView& cluster, const LayerSource& layers, Cut cut, JobContext context,
            const EvaluatorConfig& config = {}, RetryPolicy retry_policy = RetryPolicy::kOnChange);

  [[nodiscard]] ClusterView& get_cluster() const { return cluster_; }
  [[nodiscard]] const Cut& get_cut() const { return cut_; }
  [[nodiscard]] const ShardPlan& get_plan() const { return *plan_; }
  [[nodiscard]] int get_retry_count() const { return retry_count_; }

  // Returns the relay for a call to `node`, or `node` itself.
  [[nodiscard]] NodeId choose_next_hop(const ShardPlan& plan, NodeId node) const;

  // Returns kInternal unless `packet_count` is the number of packets in the cut.
  Status check_packet_count(std::uint64_t packet_count) const;

  // Sends `make_request(tiles)` to each shard as scatter_shards does, within run_attempts.
  Task<Result<std::vector<RpcPayload>>> call_shards(
      std::string_view method_name, TrafficClass traffic_class,
      std::function<RpcPayload(const TileSet& tiles)> make_request);

  // Awaits `run_attempt(attempt)`, a Task of a Result, and after kUnavailable repeats it with the
  // newest placement. An attempt that misses its deadline may be blocked or only costly, so it is
  // repeated with twice the timeout until the work is cancelled. Calls can overlap.
  template <typename Function>
  std::invoke_result_t<Function, ShardAttempt&> run_attempts(Function run_attempt) {
    const TimePoint start_time = Clock::now();
    Duration timeout = config_.timeout;
    TimePoint retry_deadline = start_time + timeout;
    for (int failure_count = 0;;) {
      TRAFMAT_CO_TRY(check_not_cancelled());
      const std::shared_ptr<const ShardPlan> plan = plan_;
      ShardAttempt attempt{*plan, start_time, Clock::now() + timeout, retry_count_ == 0};
      auto result = co_await run_attempt(attempt);
      if (!result && result.error().code == ErrorCode::kTimeout &&
          Clock::now() >= attempt.deadline) {
        timeout *= 2;
        retry_deadline = Clock::now() + timeout;
      } else if (result || result.error().code != ErrorCode::kUnavailable ||
                 ++failure_count == kMaxAttemptCount ||
                 !co_await wait_for_retry(attempt, retry_deadline)) {
        co_return result;
      }
      ++retry_count_;
      update_plan();
    }
  }

 private:
  static constexpr int kMaxAttemptCount = 5;

  // Returns whether to retry.
  Task<bool> wait_for_retry(const ShardAttempt& failed_attempt, TimePoint deadline);
  void update_plan();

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
