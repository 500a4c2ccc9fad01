#pragma once

#include <string_view>

#include "control/transport/peer_transport.h"

// Implements CallOptions::relay.
namespace trafmat {

// Makes this node forward the calls of others. `transport` must outlive `server`'s handlers.
void register_call_relay(PeerTransport& transport, RpcServer& server, const Executor& executor);

// As PeerTransport::send_request, through the node `options.relay`.
Task<Result<RpcPayload>> send_relayed_request(PeerTransport& transport, NodeId node,
                                              std::string_view method_name,
                                              TrafficClass traffic_class, RpcPayload request,
                                              const CallOptions& options);

}  // namespace trafmat
