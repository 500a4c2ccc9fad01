#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <vector>

#include "cluster/cluster_view.h"
#include "common/notifier.h"
#include "tile/compactor.h"
#include "tile/layer_loader.h"
#include "tile/tile_protocol.h"

namespace trafmat {

// Receives the owned tiles of each window from the feed leaders, and rebuilds from the log the
// required windows that will not arrive. Confined to `executor`, except is_rebuilding().
class TileOwner {
 public:
  TileOwner(ServiceContext& context, const TileConfig& config, Executor executor,
            ClusterView& cluster, LayerStore& store, Compactor& compactor, LayerLoader& loader);

  void start();

  // As LayerSource::acquire_layers.
  Task<Result<std::vector<LayerPtr>>> acquire_layers(Cut cut, TileSet tiles, Priority priority);

  [[nodiscard]] bool is_rebuilding() const { return is_rebuilding_; }

 private:
  Task<RpcResult<wire::TileDeliveryResponse>> handle_delivery(
      RpcRequest<wire::TileDeliveryRequest> request);
  void apply_placement(const Placement& placement);

  // Waits until no whole window of `cut` is still expected from a leader.
  Task<> wait_for_deliveries(const Cut& cut);

  void request_rebuild();
  Task<> rebuild_required_windows();

  ServiceContext& context_;
  const TileConfig& config_;
  const Executor executor_;
  ClusterView& cluster_;
  LayerStore& store_;
  Compactor& compactor_;
  LayerLoader& loader_;

  std::map<FeedId, std::uint64_t> delivered_ends_;
  Notifier delivery_received_;
  bool needs_rebuild_ = false;
  std::atomic<bool> is_rebuilding_ = false;

  prometheus::Counter& received_links_;
};

}  // namespace trafmat
