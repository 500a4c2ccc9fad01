#include "layers/delivery/delivery_relay.h"

#include <utility>

#include "control/relay/relay_groups.h"

namespace trafmat {
namespace {

constexpr Duration kHoldPeriod = std::chrono::milliseconds(80);

}  // namespace

Task<RpcResult<wire::TileDeliveryResponse>> send_delivery(const TileConfig& config,
                                                          ClusterView& cluster, NodeId owner,
                                                          wire::TileDeliveryRequest request,
                                                          CallOptions options) {
  const PlacementPtr placement = cluster.get_placement();
  if (placement->nodes.size() > config.max_direct_node_count &&
      RpcPayload{{}, options.attachments}.get_byte_count() <=
          config.relayed_bytes_per_node * placement->nodes.size()) {
    CallOptions relayed = options;
    relayed.relay = RelayGroups(placement).choose_shared_relay(cluster.get_node_id(), owner);
    relayed.relay_hold_period = kHoldPeriod;
    auto response = co_await cluster.call(owner, kTileDeliveryMethod, request, std::move(relayed));
    if (response.ok() || !cluster.get_placement()->is_node_up(owner)) {
      co_return response;
    }
  }
  co_return co_await cluster.call(owner, kTileDeliveryMethod, request, std::move(options));
}

}  // namespace trafmat
