#pragma once

#include <string_view>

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

  [[nodiscard]] std::size_t get_connection_count() const { return client_.get_connection_count(); }

 private:
  Task<> probe_peer(NodeId node);
  void close_obsolete_connections(const Placement& previous, const Placement& current);

  const Executor probe_executor_;  // That of the probes' connections.
  PeerHealth& health_;
  const NodeId node_id_;
  PlacementCache& placements_;
  RpcServer& server_;
  RpcClient client_;
};

}  // namespace trafmat
