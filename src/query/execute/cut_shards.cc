#include "query/execute/cut_shards.h"

#include <algorithm>
#include <utility>

#include "layers/layer_source.h"

namespace trafmat {

CutShards::CutShards(ClusterView& cluster, const LayerSource& layers, Cut cut, JobContext context,
                     const EvaluatorConfig& config, RetryPolicy retry_policy)
    : cluster_(cluster),
      layers_(layers),
      cut_(std::move(cut)),
      context_(context),
      config_(config),
      retry_policy_(retry_policy) {
  const PlacementPtr placement = cluster_.get_placement();
  const PlacementPtr previous = layers_.find_previous_owners(cut_);
  update_plan(placement, previous ? *previous : *placement);
}

Status CutShards::check_packet_count(std::uint64_t packet_count) const {
  if (packet_count != count_packets(cut_)) {
    return make_error(ErrorCode::kInternal, "the layers hold {} packets, but the cut has {}",
                      packet_count, count_packets(cut_));
  }
  return {};
}

// A previous owner may have lost its tiles because it cannot spill, which also fills its memory.
bool CutShards::should_avoid_previous_owners(const ShardPlan& failed_plan,
                                             const Error& error) const {
  const PlacementPtr placement = cluster_.get_placement();
  const auto is_overloaded = [&](NodeId node) { return placement->is_node_overloaded(node); };
  return failed_plan.uses_previous_owners &&
         (error.code == ErrorCode::kDiskFull || error.code == ErrorCode::kIoError ||
          error.code == ErrorCode::kCorrupt ||
          (error.code == ErrorCode::kOverloaded &&
           std::ranges::any_of(failed_plan.assignment.nodes, is_overloaded)));
}

Task<bool> CutShards::prepare_retry(const ShardPlan& failed_plan, TimePoint deadline) {
  const PlacementPtr placement = co_await cluster_.wait_for_placement(
      failed_plan.placement_version, std::min(deadline, Clock::now() + config_.placement_timeout));
  const bool is_new = placement->version != failed_plan.placement_version;
  if ((!is_new && retry_policy_ == RetryPolicy::kOnNewPlacement) || Clock::now() >= deadline) {
    co_return false;
  }
  // Without a new placement, the failure may be that of a previous owner.
  prepare_restart(placement, /*may_use_previous_owners=*/is_new);
  co_return true;
}

void CutShards::prepare_restart(const PlacementPtr& placement, bool may_use_previous_owners) {
  if (placement->version >= plan_->placement_version) {
    const PlacementPtr previous =
        may_use_previous_owners ? layers_.find_previous_owners(cut_) : nullptr;
    update_plan(placement, previous ? *previous : *placement);
  }
  ++retry_count_;
}

void CutShards::update_plan(const PlacementPtr& placement, const Placement& owners) {
  const NodeId coordinator = cluster_.get_node_id();
  ShardPlan plan{
      placement->version,
      assign_shards(cut_, layers_.count_split_ranges(cut_), owners, coordinator, config_,
                    context_.memory.get_limit_bytes(), context_.workers.get_thread_count())};
  plan.uses_previous_owners = owners.tile_owners != placement->tile_owners;
  if (plan.assignment.nodes.size() > config_.max_direct_shard_count) {
    const RelayGroups& groups = plan.relay_groups.emplace(placement);
    for (const NodeId node : plan.assignment.nodes) {
      plan.relays.push_back(groups.choose_next_hop(coordinator, node));
    }
  }
  plan_ = std::make_shared<const ShardPlan>(std::move(plan));
}

}  // namespace trafmat
