#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "layers/delivery/window_receiver.h"
#include "layers/tile_loops.h"

namespace trafmat {

// Keeps the layers of the owned tiles complete, and supplies them to queries. It passes each
// delivered fragment to the WindowReceiver of its feed's group. Thread-safe, except where noted.
class TileOwner {
 public:
  TileOwner(ServiceContext& context, const TileConfig& config, const TileLoops& loops,
            ClusterView& cluster, LayerStore& store, DeliveryCache& deliveries,
            Compactor& compactor, LayerLoader& loader, PartReceiver& parts, PartRows& part_rows,
            Distributor& distributor, PartMirror& mirror, std::vector<LayerStore*> caches);

  // Call it on the main loop.
  void apply_placement(const PlacementPtr& placement);

  // Calls WindowReceiver::store_assembled_windows for each group.
  Task<> store_assembled_windows();

  // Returns the result of acquire_layers if that needs neither a wait nor a computation.
  [[nodiscard]] std::optional<std::vector<LayerPtr>> find_stored_layers(const Cut& cut,
                                                                        const TileSet& tiles);

  // As LayerSource::acquire_layers_until.
  Task<Result<std::vector<LayerPtr>>> acquire_layers(Cut cut, TileSet tiles, Priority priority,
                                                     Future<bool> cancellation);

  // These three are as in FeedPositions.
  [[nodiscard]] Cut list_required_ranges() const { return positions_.list_required_ranges(); }
  [[nodiscard]] bool is_required(const LayerKey& key) const { return positions_.is_required(key); }
  [[nodiscard]] std::uint64_t get_announced_packet_count() const {
    return positions_.get_packet_count();
  }

  [[nodiscard]] bool is_rebuilding() const { return rebuilder_.is_rebuilding(); }
  [[nodiscard]] SealLatencyTracker& get_seal_latency_tracker() { return seal_latency_tracker_; }

 private:
  // Runs on the main loop.
  Task<RpcResult<wire::TileDeliveryResponse>> handle_delivery(
      RpcRequest<wire::TileDeliveryRequest> request);

  // Whether the last whole window of `key` is still on its way from the leader.
  [[nodiscard]] bool is_delivery_pending(const LayerKey& key);
  // Returns when that holds for none of `keys`, at `deadline`, or when the work is cancelled.
  Task<> wait_for_deliveries(const std::vector<LayerKey>& keys, TimePoint deadline);

  void erase_all_layers();

  ServiceContext& context_;
  const TileConfig& config_;
  const TileLoops& loops_;
  ClusterView& cluster_;
  LayerStore& store_;
  DeliveryCache& deliveries_;
  Compactor& compactor_;
  LayerLoader& loader_;
  PartMirror& mirror_;
  const std::vector<LayerStore*> caches_;

  FeedPositions positions_;
  SealLatencyTracker seal_latency_tracker_;
  Rebuilder rebuilder_;
  std::vector<std::unique_ptr<WindowReceiver>> receivers_;  // By group.

  std::uint64_t placement_version_ = 0;  // Confined to the main loop.
  Notifier placement_applied_;

  const std::shared_ptr<void> rollback_subscription_ =
      subscribe_to_rollbacks([this] { erase_all_layers(); });
};

}  // namespace trafmat
