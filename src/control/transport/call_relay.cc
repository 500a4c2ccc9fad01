#include "control/transport/call_relay.h"

#include "protocol/relay.pb.h"

namespace trafmat {
namespace {

using std::chrono::milliseconds;

// A relayed call has the traffic class of the call that it carries.
constexpr RpcMethod<wire::RelayRequest, wire::RelayResponse> kRelayMethod{"cluster.relay"};

Attachments wrap_payload(RpcPayload payload) {
  payload.attachments.push_back(std::move(payload.message));
  return std::move(payload.attachments);
}

Result<RpcPayload> unwrap_payload(Attachments attachments) {
  if (attachments.empty()) {
    return Error{ErrorCode::kInvalidArgument, "a relayed call has no message"};
  }
  SharedBytes message = std::move(attachments.back());
  attachments.pop_back();
  return RpcPayload{std::move(message), std::move(attachments)};
}

Task<Result<RpcPayload>> unwrap_response(Task<Result<RpcPayload>> call) {
  TRAFMAT_CO_ASSIGN(RpcPayload response, co_await std::move(call));
  co_return unwrap_payload(std::move(response.attachments));
}

Task<RpcResult<wire::RelayResponse>> forward_request(PeerTransport* transport,
                                                     RpcRequest<wire::RelayRequest> request) {
  const wire::RelayRequest& route = request.message;
  TRAFMAT_CO_ASSIGN(RpcPayload payload, unwrap_payload(std::move(request.attachments)));
  TRAFMAT_CO_ASSIGN(RpcPayload response,
                    co_await transport->send_request(
                        route.node(), route.method_name(),
                        static_cast<TrafficClass>(route.traffic_class()), std::move(payload),
                        {.timeout = milliseconds(route.timeout_ms()),
                         .connection_index = route.connection_index()}));
  co_return RpcResponse<wire::RelayResponse>({}, wrap_payload(std::move(response)));
}

}  // namespace

void register_call_relay(PeerTransport& transport, RpcServer& server, const Executor& executor) {
  server.register_handler(kRelayMethod, executor, std::bind_front(forward_request, &transport));
}

Task<Result<RpcPayload>> send_relayed_request(PeerTransport& transport, NodeId node,
                                              std::string_view method_name,
                                              TrafficClass traffic_class, RpcPayload request,
                                              const CallOptions& options) {
  wire::RelayRequest route;
  route.set_node(node);
  route.set_method_name(std::string(method_name));
  route.set_traffic_class(static_cast<std::uint32_t>(traffic_class));
  route.set_connection_index(options.connection_index);
  route.set_timeout_ms(std::max(options.timeout, Duration::zero()) / milliseconds(1));
  return unwrap_response(transport.send_request(
      *options.relay, kRelayMethod.name, traffic_class,
      serialize_payload(route, wrap_payload(std::move(request))),
      {.timeout = options.timeout, .connection_index = options.connection_index}));
}

}  // namespace trafmat
