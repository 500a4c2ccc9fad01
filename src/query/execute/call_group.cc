#include "query/execute/call_group.h"

#include "control/cluster_methods.h"
#include "query/execute/wire_format.h"

namespace trafmat {
namespace {

constexpr Duration kProbeTimeout = std::chrono::seconds(3);

}  // namespace

Task<Result<bool>> probe_evaluation(ClusterView& cluster, NodeId node, NodeId coordinator,
                                    std::uint64_t evaluation_id) {
  wire::EvaluationProbeRequest request;
  request.set_evaluation_id(evaluation_id);
  request.set_coordinator(coordinator);
  TRAFMAT_CO_ASSIGN(
      const auto response,
      co_await cluster.call(node, kProbeEvaluationMethod, request, {.timeout = kProbeTimeout}));
  co_return response.message.is_active();
}

CallGroup::CallGroup(ClusterView& cluster, std::span<const NodeId> nodes,
                     std::span<const NodeId> relays)
    : cluster_(cluster), pending_nodes_(nodes.begin(), nodes.end()) {
  for (std::size_t index = 0; index < relays.size(); ++index) {
    relays_[nodes[index]] = relays[index];
  }
}

NodeId CallGroup::get_relay(NodeId node) const {
  const auto entry = relays_.find(node);
  return entry == relays_.end() ? node : entry->second;
}

Status CallGroup::check_nodes_are_up() const {
  const PlacementPtr placement = cluster_.get_placement();
  for (const NodeId node : pending_nodes_) {
    if (node != cluster_.get_node_id() && !placement->is_node_up(node)) {
      return make_error(ErrorCode::kUnavailable, "node {} is down", node);
    }
  }
  return {};
}

void CallGroup::record_success(NodeId node) {
  pending_nodes_.erase(pending_nodes_.find(node));
  if (pending_nodes_.empty()) {
    outcome_.set_value({});
  }
}

void CallGroup::record_failure(NodeId node, const Error& error) {
  if (error.code == ErrorCode::kUnavailable && node != cluster_.get_node_id()) {
    cluster_.report_unresponsive(get_relay(node));
  }
  outcome_.set_value(make_error(error.code, "node {}: {}", node, error.message));
}

// ClusterView fails the calls to a node that it marks down. Probes cover the cases in which it
// cannot: this node is isolated, etcd is unavailable, or only this pair of nodes is disconnected.
Task<Status> CallGroup::wait_for_calls() {
  const Executor executor = co_await asio::this_coro::executor;
  if (pending_nodes_.empty()) {
    outcome_.set_value({});
  }
  const TimePoint start_time = Clock::now();
  while (!co_await outcome_.wait_for(get_probe_delay(Clock::now() - start_time))) {
    for (const NodeId node : std::set(pending_nodes_.begin(), pending_nodes_.end())) {
      spawn_task(executor, [group = shared_from_this(), node]() -> Task<> {
        const auto probe = co_await group->cluster_.call(
            node, kPeerPingMethod, {}, {.timeout = kProbeTimeout, .relay = group->get_relay(node)});
        if (!probe.ok() && group->pending_nodes_.contains(node)) {
          group->record_failure(node, {ErrorCode::kUnavailable, probe.error().message});
        }
      });
    }
  }
  co_return outcome_.get_value();
}

}  // namespace trafmat
