#pragma once

#include <memory>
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
  void apply_placement(PlacementPtr placement);

  [[nodiscard]] bool is_active() const { return cells_.has_value(); }

  // Sends whatever other nodes hold of `fragment` to them.
  void add_fragment(Fragment fragment);
  // As add_fragment, for one of a part on this node.
  void add_part(Fragment fragment);

  // For announcements, rollbacks and the release of memory.
  [[nodiscard]] FragmentAssembler& get_assembler() { return assembler_; }

  // Queues the windows that are complete or overdue for their owners.
  Task<> forward_windows();

  // Waits while the queued windows are late or too large, which slows the feeds' leaders.
  Task<> wait_for_credit(TimePoint deadline);

 private:
  struct Owners {
    std::vector<NodeId> nodes;
    TileSplitter splitter;  // One part per node.
  };

  [[nodiscard]] bool is_holder(FeedId feed) const;
  Task<Status> forward_output();
  [[nodiscard]] static std::vector<Delivery> split_window(const AssembledWindow& window,
                                                          const Layer& sum, const Owners& owners);
  // Reads the layer of a window whose fragments were dropped. Returns whether it succeeded.
  Task<bool> reload_window(AssembledWindow& window);

  ServiceContext& context_;
  const TileConfig& config_;
  const NodeId node_;
  const bool keeps_layers_;
  LayerStore& store_;
  Compactor& compactor_;
  LayerLoader& loader_;
  Distributor& distributor_;
  DeliveryQueues queues_;
  FragmentAssembler assembler_{config_.delivery_wait_timeout};
  WeightedSemaphore running_passes_{1};  // An announcement must not overtake a window.

  std::optional<Cells> cells_;
  std::size_t cell_ = 0;
  TileSet tiles_;
  std::shared_ptr<const Owners> owners_;
  std::vector<NodeId> receivers_;  // The members that must know where the feeds stand.
};

}  // namespace trafmat
