#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "common/weighted_semaphore.h"
#include "layers/cascade/layer_loader.h"
#include "layers/delivery/distributor.h"
#include "layers/delivery/fragment_assembler.h"

namespace trafmat {

// In a cluster with cells, assembles the cell's tiles of the windows of the feeds that this node
// holds, and divides each window among the cell's owners. It also keeps the windows as a cache,
// whose cascade answers cuts without those owners. Confined to `executor`.
class CellForwarder {
 public:
  CellForwarder(ServiceContext& context, const TileConfig& config, Executor executor,
                ClusterView& cluster, LayerStore& store, Compactor& compactor, LayerLoader& loader,
                Distributor& distributor);

  // Sends the open fragments of the feeds that it no longer holds to their holders.
  void apply_placement(const PlacementPtr& placement);

  [[nodiscard]] bool is_active() const { return cells_.has_value(); }

  // Sends whatever other nodes hold of `fragment` to them.
  void add_fragment(Fragment fragment);
  // As add_fragment, for one of a part on this node.
  void add_part(Fragment fragment);

  // The windows of `feed` that follow pass it on to the owners.
  void set_valid_floor(FeedId feed, std::uint64_t valid_floor) {
    valid_floors_[feed] = valid_floor;
  }

  // For announcements, rollbacks and the release of memory.
  [[nodiscard]] FragmentAssembler& get_assembler() { return assembler_; }

  // Queues the windows that are complete or overdue for their owners.
  Task<> forward_windows();

  // Waits while the queued windows are late or too large, or many are being reloaded, which slows
  // the feeds' leaders.
  Task<> wait_for_credit(TimePoint deadline);

 private:
  using Generations = std::map<FeedId, std::uint64_t>;

  struct Owners {
    std::vector<NodeId> nodes;
    TileSplitter splitter;  // One part per node.
  };

  [[nodiscard]] bool is_holder(FeedId feed) const;
  Task<Status> forward_output();
  // The terms of `windows` have layers. `generations` has their feeds.
  Task<> send_windows(std::vector<AssembledWindow> windows, Generations generations);
  [[nodiscard]] static std::vector<Delivery> split_window(const AssembledWindow& window,
                                                          const Layer& sum, const Owners& owners);
  // Reads a window whose fragments were dropped or have not arrived, once for all owners.
  Task<> reload_window(LayerKey key, std::uint64_t generation);
  // Tells the owners that windows below `valid_end` may never arrive.
  Task<> announce_position(FeedId feed, std::uint64_t valid_end, std::uint64_t generation);
  // Returns the row of the parts before `valid_end`, which owners that have restarted do not know.
  Task<PartRows::Row> find_last_row(FeedId feed, std::uint64_t valid_end);

  ServiceContext& context_;
  const TileConfig& config_;
  const NodeId node_;
  const bool keeps_layers_;
  LayerStore& store_;
  Compactor& compactor_;
  LayerLoader& loader_;
  PartReader& parts_ = loader_.get_part_reader();
  Distributor& distributor_;
  DeliveryQueues queues_;
  FragmentAssembler assembler_{config_.delivery_wait_timeout};
  WeightedSemaphore running_passes_{1};  // An announcement must not overtake a window.

  std::size_t reload_count_ = 0;
  std::map<FeedId, std::uint64_t> valid_floors_;
  std::optional<Cells> cells_;
  std::size_t cell_ = 0;
  TileSet tiles_;
  std::shared_ptr<const Owners> owners_;
  std::vector<NodeId> receivers_;  // The members that must know where the feeds stand.
};

}  // namespace trafmat
