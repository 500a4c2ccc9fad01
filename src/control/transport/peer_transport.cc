#include "control/transport/peer_transport.h"

#include "common/future.h"
#include "control/cluster_methods.h"
#include "control/placement/cells.h"
#include "control/transport/call_relay.h"
#include "rpc/host_resolver.h"

namespace trafmat {
namespace {

constexpr Duration kMaxMonitoredCallDuration = std::chrono::minutes(30);
constexpr Duration kProbeTimeout = std::chrono::seconds(3);

Error make_down_node_error(NodeId node) {
  return make_error(ErrorCode::kUnavailable, "node={} is not up", node);
}

Task<RpcResult<wire::PeerPing>> answer_ping() { co_return wire::PeerPing(); }

Task<Result<RpcPayload>> wait_for_response(Future<Result<RpcPayload>> response,
                                           std::string method_name, TimePoint deadline) {
  if (!co_await response.wait_until(deadline)) {
    co_return make_error(ErrorCode::kTimeout, "{} to the local node: timed out", method_name);
  }
  co_return std::move(response.get_value());
}

}  // namespace

PeerTransport::PeerTransport(Runtime& runtime, PeerHealth& health, NodeId node_id,
                             PlacementCache& placements, RpcServer& server,
                             RpcClientConfig client_config)
    : probe_executor_(runtime.get_query_executor()),
      health_(health),
      node_id_(node_id),
      placements_(placements),
      server_(server),
      client_(runtime, std::move(client_config)) {
  server_.register_handler(kPeerPingMethod, [](const auto&) { return answer_ping(); });
  register_call_relay(*this, server_, runtime.get_next_executor());
  placements_.subscribe(
      runtime.get_control_executor(),
      [this, previous = placements_.get_placement()](PlacementPtr current) mutable {
        close_obsolete_connections(*previous, *current);
        // Connections open on first use, which must not wait for a slow name server.
        for (const NodeInfo& node : current->nodes) {
          prefetch_address(node.rpc_address);
        }
        previous = std::move(current);
      });
}

Task<Result<RpcPayload>> PeerTransport::send_request(NodeId node, std::string_view method_name,
                                                     TrafficClass traffic_class, RpcPayload request,
                                                     const CallOptions& options) {
  if (options.relay && options.relay != node && options.relay != node_id_ && node != node_id_) {
    return send_relayed_request(*this, node, method_name, traffic_class, std::move(request),
                                options);
  }
  const PlacementPtr placement = placements_.get_placement();
  const NodeInfo* target = placement->find_node(node);
  const bool requires_up_node =
      !options.allows_down_node && traffic_class != TrafficClass::kMembership;
  if (node != node_id_ && target != nullptr && !target->rpc_address.empty() &&
      (target->is_up || !requires_up_node)) {
    Task<Result<RpcPayload>> call =
        client_.send_request(target->rpc_address, method_name, traffic_class, std::move(request),
                             {.timeout = options.timeout,
                              .connection_index = options.connection_index,
                              .peer_health = &health_,
                              .peer = node});
    // If the node was marked down meanwhile, close_obsolete_connections() may have missed the call.
    if (requires_up_node && !placements_.get_placement()->is_node_up(node)) {
      client_.disconnect(target->rpc_address, make_down_node_error(node));
    }
    return call;
  }
  const Future<Result<RpcPayload>> response;
  if (node == node_id_) {
    server_.dispatch_local_request(
        compute_method_id(method_name), std::move(request),
        [response](Result<RpcPayload> result) { response.set_value(std::move(result)); });
  } else {
    response.set_value(make_down_node_error(node));
  }
  return wait_for_response(response, std::string(method_name), Clock::now() + options.timeout);
}

Task<Result<RpcPayload>> PeerTransport::send_monitored_request(NodeId node,
                                                               std::string_view method_name,
                                                               TrafficClass traffic_class,
                                                               RpcPayload request,
                                                               CallOptions options) {
  const Executor executor = co_await asio::this_coro::executor;
  const Future<Result<RpcPayload>> response =
      start_task(executor, send_request(node, method_name, traffic_class, std::move(request),
                                        {.timeout = kMaxMonitoredCallDuration,
                                         .connection_index = options.connection_index,
                                         .allows_down_node = options.allows_down_node}));
  while (!co_await response.wait_for(options.timeout / 2)) {
    spawn_task(executor, [=, this]() -> Task<> {
      const Result<RpcPayload> ping = co_await share_ping(node, traffic_class, options).wait();
      if (!ping.ok()) {
        response.set_value(ping.error());
      }
    });
  }
  co_return std::move(response.get_value());
}

PeerTransport::PingResult PeerTransport::share_ping(NodeId node, TrafficClass traffic_class,
                                                    const CallOptions& options) {
  const std::lock_guard lock(ping_mutex_);
  Ping& ping = pings_[{node, traffic_class, options.connection_index}];
  if (const TimePoint now = Clock::now(); ping.start_time < now - options.timeout / 2) {
    // The ping must outlive the cancellation of the call that started it.
    const WorkScope scope(nullptr);
    ping = {now, start_task(probe_executor_,
                            send_request(node, kPeerPingMethod.name, traffic_class, {}, options))};
  }
  return ping.result;
}

PeerState PeerTransport::check_peer(NodeId node, PeerService service) {
  const TimePoint now = Clock::now();
  if (node != node_id_) {
    if (!placements_.get_placement()->is_node_up(node)) {
      return PeerState::kFailed;
    }
    // Few nodes call shards, but other pings would open a connection between every two nodes.
    if ((service == PeerService::kShard ||
         are_neighbors(*placements_.get_placement(), node_id_, node)) &&
        health_.try_start_probe(node, now, std::ssize(placements_.get_placement()->nodes))) {
      spawn_task(probe_executor_, probe_peer(node));
    }
  }
  return health_.get_state(node, service, now);
}

Task<> PeerTransport::probe_peer(NodeId node) {
  const TimePoint start_time = Clock::now();
  const auto response = start_task(probe_executor_, call(node, kPeerPingMethod, {}, kProbeTimeout));
  while (!co_await response.wait_for(kPeerCheckInterval)) {
    health_.add_silence(node, kPeerCheckInterval, Clock::now());
  }
  health_.finish_probe(
      node, response.get_value().ok() ? std::optional(Clock::now() - start_time) : std::nullopt);
}

void PeerTransport::close_obsolete_connections(const Placement& previous,
                                               const Placement& current) {
  // After a partition of this node, new connections recover sooner than retransmitting ones.
  const bool was_marked_down = previous.is_node_up(node_id_) && !current.is_node_up(node_id_);
  for (const NodeInfo& node : previous.nodes) {
    if (node.is_up && (was_marked_down || !current.is_process_up(node.id, node.incarnation))) {
      client_.disconnect(node.rpc_address,
                         make_error(ErrorCode::kUnavailable, "node={} was marked down or restarted",
                                    was_marked_down ? node_id_ : node.id));
    } else if (!node.is_overloaded && current.is_node_overloaded(node.id)) {
      // Its queues are long, and the callers' retries go to the nodes that take its roles.
      client_.disconnect(node.rpc_address,
                         make_error(ErrorCode::kUnavailable, "node={} is overloaded", node.id),
                         TrafficClass::kMembership);
    }
  }
}

}  // namespace trafmat
