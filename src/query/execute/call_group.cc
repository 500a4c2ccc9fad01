#include "query/execute/call_group.h"

#include "query/execute/shard_scatter.h"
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
Task<Status> CallGroup::wait_for_calls(const CallGroupOptions& options) {
  if (pending_nodes_.empty()) {
    outcome_.set_value({});
  }
  while (!co_await outcome_.wait_for(kPeerCheckInterval)) {
    if (options.interruption.is_ready()) {
      TRAFMAT_CO_TRY(options.interruption.get_value());
    }
    std::set<NodeId> nodes(options.awaited_nodes.begin(), options.awaited_nodes.end());
    for (const NodeId node : pending_nodes_) {
      nodes.insert(get_relay(node));
    }
    for (const NodeId node : nodes) {
      TRAFMAT_CO_TRY(check_silence(node, options.restart_time));
    }
  }
  co_return outcome_.get_value();
}

Status CallGroup::check_silence(NodeId node, std::optional<TimePoint> restart_time) {
  if (cluster_.check_peer(node, PeerService::kShard) == PeerState::kHealthy) {
    return {};
  }
  PeerHealth& health = cluster_.get_peer_health();
  const PeerState state = health.get_connection_state(node, Clock::now());
  const Duration silence = health.get_statistics(node).silence;
  if (state == PeerState::kHealthy ||
      (silence < kMaxPeerSilence &&
       !(restart_time && 2 * silence >= Clock::now() - *restart_time &&
         health.get_budget(PeerService::kShard).try_spend_unless(state == PeerState::kFailed)))) {
    return {};
  }
  cluster_.report_unresponsive(node);
  return make_error(ErrorCode::kUnavailable, "node {} has been silent for {:.1f} s", node,
                    to_seconds(silence));
}

}  // namespace trafmat
