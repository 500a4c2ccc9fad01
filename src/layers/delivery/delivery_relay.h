#pragma once

#include "control/cluster_view.h"
#include "layers/tile_config.h"
#include "layers/tile_protocol.h"

namespace trafmat {

// Sends a delivery request to `owner`. In a large cluster, a small request passes through one of a
// few nodes in the owner's relay group. That node briefly holds the requests of many leaders, so
// that an owner receives them in one write. After a relay fails, the request is sent directly, so
// the owner may receive it twice.
Task<RpcResult<wire::TileDeliveryResponse>> send_delivery(const TileConfig& config,
                                                          ClusterView& cluster, NodeId owner,
                                                          wire::TileDeliveryRequest request,
                                                          CallOptions options);

}  // namespace trafmat
