#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <set>
#include <vector>

#include "control/cluster_view.h"
#include "layers/cascade/rebuilder.h"
#include "layers/delivery/cell_forwarder.h"
#include "layers/delivery/seal_latency_tracker.h"
#include "layers/tile_protocol.h"
#include "storage/parts/part_receiver.h"

namespace trafmat {

// The fragments of one delivery request that belong to one group of feeds, in their order.
struct ReceivedFragments {
  std::vector<const wire::TileFragment*> fragments;
  Attachments encoded_layers;  // One for each fragment that has tiles.
  bool is_within_cell = false;
  TimePoint arrival_time;
};

// Assembles the owned tiles of the windows of one group of feeds from this node's parts and from
// deliveries, and requests a rebuild of those that stay incomplete. Confined to `executor`, the
// group's loop.
class WindowReceiver {
 public:
  // What all groups share. Each is thread-safe.
  struct Services {
    ServiceContext& context;
    ClusterView& cluster;
    LayerStore& store;
    std::vector<LayerStore*> caches;  // One that supplies another precedes it.
    DeliveryCache& deliveries;
    Compactor& compactor;
    LayerLoader& loader;
    PartReceiver& parts;
    PartRows& part_rows;
    Distributor& distributor;
    FeedPositions& positions;
    Rebuilder& rebuilder;
    SealLatencyTracker& seal_latency_tracker;
  };

  // The memory fractions of `config` are those of this group. Registers a reclaimer.
  WindowReceiver(const Services& services, TileConfig config, Executor executor);

  void apply_placement(const PlacementPtr& placement);

  // Returns when the sender may continue, which is late while this node is short of memory.
  Task<Status> receive_fragments(ReceivedFragments received);

  // Stores or forwards the windows that are complete, gives up those that are overdue, and drops
  // the open ones that exceed config.open_fragment_fraction.
  Task<> store_assembled_windows();

 private:
  // `is_for_holder` selects forwarder_ instead of assembler_.
  Task<> add_part(const wire::TileFragment& notice, bool is_for_holder, CacheStamp stamp);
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
  // Erases the cached windows below a new retention floor.
  void apply_valid_floor(const wire::TileFragment& fragment);
  // Records that `range`, which is empty for an announcement, was delivered.
  void record_delivery(FeedId feed, OffsetRange range);
  // Calls advance_feed once no missing window before `range` has arrived for a timeout.
  Task<> await_earlier_windows(FeedId feed, OffsetRange range);
  // As record_delivery, but rebuilds the missing windows before `range` instead of awaiting them.
  void advance_feed(FeedId feed, OffsetRange range);

  const Services services_;
  ServiceContext& context_ = services_.context;
  LayerStore& store_ = services_.store;
  const TileConfig config_;
  const Executor executor_;

  CellForwarder forwarder_;
  TileSet owned_tiles_;
  FragmentAssembler assembler_{config_.delivery_wait_timeout};
  const std::size_t max_fragment_bytes_ =
      get_memory_share(context_.memory, config_.open_fragment_fraction);
  std::atomic<bool> is_reclaiming_ = false;
  std::size_t reload_count_ = 0;
  Notifier reload_finished_;
  // The begins of the windows that arrived before one of their predecessors.
  std::map<FeedId, std::set<std::uint64_t>> early_windows_;
  std::map<FeedId, std::uint64_t> valid_floors_;

  prometheus::Counter& received_links_;
  prometheus::Counter& reloaded_windows_;
};

}  // namespace trafmat
