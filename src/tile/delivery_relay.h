#pragma once

#include <optional>

#include "cluster/cluster_view.h"
#include "common/future.h"
#include "tile/tile_config.h"
#include "tile/tile_protocol.h"

namespace trafmat {

// Sends delivery requests to their owners. In a large cluster, a small request passes through one
// of a few nodes in the owner's relay group. That node briefly holds the requests of many leaders,
// so that an owner receives them in one write. Confined to `executor`.
class DeliveryRelay {
 public:
  DeliveryRelay(const TileConfig& config, const Executor& executor, ClusterView& cluster);

  // After a relay fails, the request is sent directly, so the owner may receive it twice.
  Task<RpcResult<wire::TileDeliveryResponse>> call_owner(NodeId owner,
                                                         wire::TileDeliveryRequest request,
                                                         CallOptions options);

 private:
  Task<RpcResult<wire::TileDeliveryResponse>> forward_request(
      RpcRequest<wire::TileRelayRequest> request);

  const TileConfig& config_;
  ClusterView& cluster_;
  std::optional<Future<bool>> hold_end_;  // Set while requests are held.
};

}  // namespace trafmat
