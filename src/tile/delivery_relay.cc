#include "tile/delivery_relay.h"

#include <utility>

#include "cluster/relay_groups.h"

namespace trafmat {
namespace {

constexpr Duration kHoldTime = std::chrono::milliseconds(80);

}  // namespace

DeliveryRelay::DeliveryRelay(const TileConfig& config, const Executor& executor,
                             ClusterView& cluster)
    : config_(config), cluster_(cluster) {
  cluster.get_rpc_server().register_handler(kTileRelayMethod, executor, [this](auto request) {
    return forward_request(std::move(request));
  });
}

Task<RpcResult<wire::TileDeliveryResponse>> DeliveryRelay::call_owner(
    NodeId owner, wire::TileDeliveryRequest request, CallOptions options) {
  const PlacementPtr placement = cluster_.get_placement();
  if (placement->nodes.size() > config_.max_direct_node_count &&
      RpcPayload{{}, options.attachments}.get_byte_count() <=
          config_.relayed_bytes_per_node * placement->nodes.size()) {
    wire::TileRelayRequest relayed;
    relayed.set_owner(owner);
    relayed.set_timeout_ms(options.timeout / std::chrono::milliseconds(1));
    *relayed.mutable_request() = request;
    const NodeId relay = RelayGroups(placement).choose_shared_relay(cluster_.get_node_id(), owner);
    auto response = co_await cluster_.call(relay, kTileRelayMethod, relayed, options);
    if (response.ok() || !cluster_.get_placement()->is_node_up(owner)) {
      co_return response;
    }
  }
  co_return co_await cluster_.call(owner, kTileDeliveryMethod, request, std::move(options));
}

Task<RpcResult<wire::TileDeliveryResponse>> DeliveryRelay::forward_request(
    RpcRequest<wire::TileRelayRequest> request) {
  if (hold_end_) {
    co_await hold_end_->wait();
  } else {
    const Future<bool> hold_end = hold_end_.emplace();
    co_await sleep_for(kHoldTime);
    hold_end_.reset();
    hold_end.set_value(true);
  }
  const wire::TileRelayRequest& message = request.message;
  CallOptions options{.timeout = std::chrono::milliseconds(message.timeout_ms()),
                      .attachments = std::move(request.attachments),
                      .connection_index = kDeliveryConnectionIndex};
  co_return co_await cluster_.call(message.owner(), kTileDeliveryMethod, message.request(),
                                   std::move(options));
}

}  // namespace trafmat
