#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <set>
#include <vector>

#include "common/notifier.h"
#include "control/cluster_view.h"
#include "layers/cascade/compactor.h"
#include "layers/cascade/layer_loader.h"
#include "layers/cascade/repartitioner.h"
#include "layers/delivery/cell_forwarder.h"
#include "layers/delivery/fragment_assembler.h"
#include "layers/delivery/seal_latency_tracker.h"
#include "layers/tile_protocol.h"
#include "storage/parts/part_receiver.h"

namespace trafmat {

// Assembles the owned tiles of each window from this node's parts and from deliveries, and rebuilds
// the required windows that stay incomplete. Confined to `executor`, except the getters.
class TileOwner {
 public:
  TileOwner(ServiceContext& context, const TileConfig& config, Executor executor,
            ClusterView& cluster, LayerStore& store, DeliveryCache& deliveries,
            Compactor& compactor, LayerLoader& loader, PartReceiver& parts, PartRows& part_rows,
            Distributor& distributor, std::vector<LayerStore*> caches);

  void apply_placement(const PlacementPtr& placement);

  // Stores or forwards the windows that are complete, gives up those that are overdue, and drops
  // the open ones that exceed config.open_fragment_fraction.
  Task<> store_assembled_windows();

  // As LayerSource::acquire_layers_until.
  Task<Result<std::vector<LayerPtr>>> acquire_layers(Cut cut, TileSet tiles, Priority priority,
                                                     Future<bool> cancellation);

  // Returns the open and the newest sealed window of kMaxLevel, as far as they were delivered.
  [[nodiscard]] Cut list_required_ranges() const;

  // Whether key.range is not older than those. Its feed must be among them.
  [[nodiscard]] bool is_required(const LayerKey& key) const;

  [[nodiscard]] std::uint64_t get_announced_packet_count() const { return announced_packet_count_; }
  // Whether queries wait long for a thread and a processor, so that optional work should not start.
  [[nodiscard]] bool is_busy() const;
  [[nodiscard]] bool is_rebuilding() const { return is_rebuilding_; }
  [[nodiscard]] SealLatencyTracker& get_seal_latency_tracker() { return seal_latency_tracker_; }

 private:
  Task<RpcResult<wire::TileDeliveryResponse>> handle_delivery(
      RpcRequest<wire::TileDeliveryRequest> request);
  // Whether a request for `tiles` should wait for their owner's answer, which cancels it. A standby
  // must reconstruct what the owner holds, so on a busy cluster a hedge only delays other queries.
  [[nodiscard]] bool should_defer_hedge(const TileSet& tiles);
  // `is_for_holder` selects forwarder_ instead of assembler_.
  Task<> add_part(const wire::TileFragment& notice, bool is_for_holder);
  [[nodiscard]] FragmentAssembler& get_assembler(bool is_for_holder) {
    return is_for_holder ? forwarder_.get_assembler() : assembler_;
  }
  Task<> store_owned_windows();
  // Reads a window whose fragments were dropped from this node's parts or the log.
  Task<> reload_window(LayerKey key);
  // Drops open windows of about `byte_count` bytes soon. Thread-safe.
  void reclaim_fragments(std::size_t byte_count);
  // Forgets where `feed` stands, and all that came from its log, if `generation` is new.
  void apply_generation(FeedId feed, std::uint64_t generation);
  // Records that `range`, which is empty for an announcement, was delivered.
  void record_delivery(FeedId feed, OffsetRange range);
  // As record_delivery, but rebuilds the missing windows before `range` instead of awaiting them.
  void advance_feed(FeedId feed, OffsetRange range);

  // Whether the last whole window of `key` is still on its way from the leader.
  [[nodiscard]] bool is_delivery_pending(const LayerKey& key);

  void erase_all_layers();  // Thread-safe.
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
  PartReceiver& parts_;
  PartRows& part_rows_;
  Distributor& distributor_;
  const std::vector<LayerStore*> caches_;
  Repartitioner repartitioner_{context_, config_, executor_, store_, compactor_};

  CellForwarder forwarder_{context_, config_,    executor_, cluster_,
                           store_,   compactor_, loader_,   distributor_};

  std::uint64_t placement_version_ = 0;
  Notifier placement_applied_;
  FragmentAssembler assembler_{config_.delivery_wait_timeout};
  const std::size_t max_fragment_bytes_ =
      get_memory_share(context_.memory, config_.open_fragment_fraction);
  std::atomic<bool> is_reclaiming_ = false;
  std::size_t reload_count_ = 0;
  Notifier reload_finished_;
  std::map<FeedId, std::uint64_t> delivered_ends_;
  // The begins of the windows that arrived before one of their predecessors.
  std::map<FeedId, std::set<std::uint64_t>> early_windows_;
  std::atomic<std::uint64_t> announced_packet_count_ = 0;  // The sum of delivered_ends_.
  SealLatencyTracker seal_latency_tracker_;
  Notifier delivery_received_;
  bool needs_rebuild_ = false;
  std::atomic<bool> is_rebuilding_ = false;

  prometheus::Counter& received_links_;
  prometheus::Counter& deferred_hedges_;
  prometheus::Counter& reloaded_windows_;
  prometheus::Counter& rebuilds_;
  const std::shared_ptr<void> rollback_subscription_ =
      subscribe_to_rollbacks([this] { erase_all_layers(); });
};

}  // namespace trafmat
