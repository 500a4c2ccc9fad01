#include "query/execute/cut_shards.h"

#include <algorithm>
#include <utility>

#include "layers/layer_source.h"
#include "query/execute/shard_scatter.h"

namespace trafmat {

CutShards::CutShards(ClusterView& cluster, const LayerSource& layers, Cut cut, JobContext context,
                     const EvaluatorConfig& config, RetryPolicy retry_policy)
    : cluster_(cluster),
      layers_(layers),
      cut_(std::move(cut)),
      context_(context),
      config_(config),
      retry_policy_(retry_policy) {
  update_plan();
}

NodeId CutShards::choose_next_hop(const ShardPlan& plan, NodeId node) const {
  if (!plan.cells) {
    return node;
  }
  const NodeId relay = plan.cells->choose_next_hop(cluster_.get_node_id(), node);
  return cluster_.check_peer(relay, PeerService::kShard) == PeerState::kHealthy ? relay : node;
}

Status CutShards::check_packet_count(std::uint64_t packet_count) const {
  if (packet_count != count_packets(cut_)) {
    return make_error(ErrorCode::kInternal, "the layers hold {} packets, but the cut has {}",
                      packet_count, count_packets(cut_));
  }
  return {};
}

Task<Result<std::vector<RpcPayload>>> CutShards::call_shards(
    std::string_view method_name, TrafficClass traffic_class,
    std::function<RpcPayload(const TileSet& tiles)> make_request) {
  co_return co_await run_attempts([&](const ShardAttempt& attempt) {
    const auto send_call = [&](const ShardCall& call) {
      return cluster_.send_request(call.node, method_name, traffic_class, make_request(call.tiles),
                                   {.timeout = attempt.deadline - Clock::now(),
                                    .relay = choose_next_hop(attempt.plan, call.node)});
    };
    return scatter_shards(cluster_, cut_, attempt.plan.assignment, send_call, config_.hedging,
                          context_.priority);
  });
}

Task<bool> CutShards::wait_for_retry(const ShardAttempt& failed_attempt, TimePoint deadline) {
  const std::uint64_t failed_version = failed_attempt.plan.placement_version;
  const bool has_changed =
      failed_attempt.has_lost_node ||
      (co_await cluster_.wait_for_placement(
           failed_version, std::min(deadline, Clock::now() + config_.placement_timeout)))
              ->version != failed_version;
  co_return (has_changed || retry_policy_ == RetryPolicy::kAlways) && Clock::now() < deadline;
}

void CutShards::update_plan() {
  const NodeId coordinator = cluster_.get_node_id();
  const PlacementPtr placement = cluster_.get_placement();
  const PlacementPtr previous = layers_.find_previous_owners(cut_);
  const PlacementPtr& owners = previous ? previous : placement;
  std::vector<std::uint32_t> part_rows;
  for (const FeedRange& entry : cut_) {
    if (const auto row = owners->has_cells() ? layers_.find_part_row(entry) : std::nullopt) {
      part_rows.push_back(*row);
    }
  }
  ShardPlan plan{placement->version};
  const std::size_t memory_limit_bytes = context_.memory.get_cluster_limit_bytes();
  const std::uint32_t worker_count = context_.workers.get_thread_count();
  plan.assignment =
      assign_to_holders(cut_, part_rows, placement, coordinator, config_, memory_limit_bytes,
                        worker_count, cluster_.get_config().cell_stage_count > 1);
  if (plan.assignment.nodes.empty()) {
    plan.assignment = assign_shards(cut_, layers_.count_split_ranges(cut_), *owners, coordinator,
                                    config_, memory_limit_bytes, worker_count);
    plan.assignment.is_mirrored = layers_.is_mirrored(cut_);
    plan.assignment.is_fully_mirrored =
        plan.assignment.is_mirrored && layers_.is_fully_mirrored(cut_);
  }
  if (placement->has_cells() && plan.assignment.nodes.size() > placement->cell_count) {
    plan.cells.emplace(placement);
  }
  plan_ = std::make_shared<const ShardPlan>(std::move(plan));
}

}  // namespace trafmat
