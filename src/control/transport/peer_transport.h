#pragma once

#include <map>
#include <mutex>
#include <string_view>
#include <tuple>

#include "common/future.h"
#include "control/placement/placement_cache.h"
#include "rpc/client.h"
#include "rpc/server.h"

namespace trafmat {

// Routes calls by node id. See ClusterView::call. Thread-safe.
class PeerTransport {
 public:
  PeerTransport(Runtime& runtime, PeerHealth& health, NodeId node_id, PlacementCache& placements,
                RpcServer& server, RpcClientConfig client_config);

  template <typename Request, typename Response>
  Task<RpcResult<Response>> call(NodeId node, const RpcMethod<Request, Response>& method,
                                 const Request& request, Duration timeout) {
    return RpcClient::parse_response<Response>(send_request(
        node, method.name, method.traffic_class, serialize_payload(request, {}), {timeout}));
  }

  Task<Result<RpcPayload>> send_request(NodeId node, std::string_view method_name,
                                        TrafficClass traffic_class, RpcPayload request,
                                        const CallOptions& options);

  // See ClusterView::call_while_responsive.
  Task<Result<RpcPayload>> send_monitored_request(NodeId node, std::string_view method_name,
                                                  TrafficClass traffic_class, RpcPayload request,
                                                  CallOptions options);

  // See ClusterView::check_peer.
  PeerState check_peer(NodeId node, PeerService service);

  [[nodiscard]] const PeerHealth& get_health() const { return health_; }

  [[nodiscard]] std::size_t get_connection_count() const { return client_.get_connection_count(); }

 private:
  using PingResult = Future<Result<RpcPayload>>;

  struct Ping {
    TimePoint start_time = TimePoint::min();
    PingResult result;
  };

  // Returns a ping on the connection of `options` that began at most half its timeout ago.
  PingResult share_ping(NodeId node, TrafficClass traffic_class, const CallOptions& options);
  Task<> probe_peer(NodeId node);
  void close_obsolete_connections(const Placement& previous, const Placement& current);

  const Executor probe_executor_;  // That of the probes' connections.
  PeerHealth& health_;
  const NodeId node_id_;
  PlacementCache& placements_;
  RpcServer& server_;
  RpcClient client_;
  std::mutex ping_mutex_;
  // The last one by node, traffic class and connection index.
  std::map<std::tuple<NodeId, TrafficClass, std::uint32_t>, Ping> pings_;
};

}  // namespace trafmat
