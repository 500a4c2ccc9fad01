#pragma once

#include <vector>

#include "common/service_context.h"
#include "common/weighted_semaphore.h"
#include "layers/cascade/layer_store.h"
#include "layers/delivery/delivery_cache.h"
#include "layers/reading/part_reader.h"
#include "layers/tile_protocol.h"
#include "rpc/server.h"

namespace trafmat {

// Serves kTileHandoffMethod: sends the layers that this node holds to the next owner of their
// tiles. It never reads the log.
class HandoffServer {
 public:
  HandoffServer(ServiceContext& context, const TileConfig& config, RpcServer& server,
                LayerStore& store, DeliveryCache& deliveries, PartReader& parts);

 private:
  Task<RpcResult<wire::TileHandoffResponse>> handle_handoff(wire::TileHandoffRequest request);
  // Returns consecutive key ranges of the layer of `key`, or kNotFound.
  Task<Result<Attachments>> encode_held_layer(LayerKey key, std::uint64_t max_link_count);
  Result<std::vector<LayerPtr>> decode_cached_windows(const LayerKey& key) const;

  ServiceContext& context_;
  LayerStore& store_;
  DeliveryCache& deliveries_;
  PartReader& parts_;
  WeightedSemaphore running_packets_;
};

}  // namespace trafmat
