#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <set>
#include <vector>

#include "cluster/cluster_view.h"
#include "common/notifier.h"
#include "tile/compactor.h"
#include "tile/layer_loader.h"
#include "tile/load_shedder.h"
#include "tile/repartitioner.h"
#include "tile/tile_protocol.h"

namespace trafmat {

// Receives the owned tiles of each window from the feed leaders, and rebuilds from the log the
// required windows that will not arrive. Confined to `executor`, except the getters.
class TileOwner {
 public:
  TileOwner(ServiceContext& context, const TileConfig& config, Executor executor,
            ClusterView& cluster, LayerStore& store, DeliveryCache& deliveries,
            Compactor& compactor, LayerLoader& loader, const LoadShedder& shedder);

  void apply_placement(const Placement& placement);

  // As LayerSource::acquire_layers_until.
  Task<Result<std::vector<LayerPtr>>> acquire_layers(Cut cut, TileSet tiles, Priority priority,
                                                     Future<bool> cancellation);

  // Returns the open and the newest sealed window of kMaxLevel, as far as they were delivered.
  [[nodiscard]] Cut list_required_ranges() const;

  [[nodiscard]] std::uint64_t get_announced_packet_count() const { return announced_packet_count_; }
  [[nodiscard]] bool is_rebuilding() const { return is_rebuilding_; }

 private:
  Task<RpcResult<wire::TileDeliveryResponse>> handle_delivery(
      RpcRequest<wire::TileDeliveryRequest> request);
  void add_window(const LayerKey& key, LayerPtr layer, SharedBytes encoded_layer);
  // Records that `range`, which is empty for an announcement, was delivered.
  void record_delivery(FeedId feed, OffsetRange range);
  // As record_delivery, but rebuilds the missing windows before `range` instead of awaiting them.
  void advance_feed(FeedId feed, OffsetRange range);

  // Whether the last whole window of `key` is still on its way from the leader.
  [[nodiscard]] bool is_delivery_pending(const LayerKey& key);

  [[nodiscard]] bool is_required(const LayerKey& key) const;

  void request_rebuild();
  Task<> rebuild_required_windows();

  ServiceContext& context_;
  const TileConfig& config_;
  const Executor executor_;
  ClusterView& cluster_;
  LayerStore& store_;
  DeliveryCache& deliveries_;
  Compactor& compactor_;
  LayerLoader& loader_;
  const LoadShedder& shedder_;
  Repartitioner repartitioner_{context_, config_, executor_, store_, compactor_};

  std::map<FeedId, std::uint64_t> delivered_ends_;
  // The begins of the windows that arrived before one of their predecessors.
  std::map<FeedId, std::set<std::uint64_t>> early_windows_;
  std::atomic<std::uint64_t> announced_packet_count_ = 0;  // The sum of delivered_ends_.
  Notifier delivery_received_;
  bool needs_rebuild_ = false;
  std::atomic<bool> is_rebuilding_ = false;

  prometheus::Counter& received_links_;
};

}  // namespace trafmat
