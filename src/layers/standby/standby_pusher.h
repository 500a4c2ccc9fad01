#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "control/cluster_view.h"
#include "layers/catalog/layer_transfer.h"
#include "layers/tile_owner.h"

namespace trafmat {

// Sends each finished layer of the owned tiles once to their standbys and planned owners, as
// background work. A receiver that is late or lacks memory is skipped, and its StandbyFollower
// fetches what it has missed. Confined to one executor.
class StandbyPusher {
 public:
  StandbyPusher(ServiceContext& context, const TileConfig& config, ClusterView& cluster,
                LayerStore& store, const Compactor& compactor, const TileOwner& owner,
                LayerTransfer& transfer);

  void apply_placement(const Placement& placement);

  // Never returns.
  Task<> run_rounds();

 private:
  struct Feed {
    std::uint64_t generation = 0;
    std::uint64_t pushed_end = 0;
    std::optional<TimePoint> pending_time;  // Since when windows after pushed_end have existed.
    // Of the last window that has_flat_window() examined.
    std::uint64_t checked_end = 0;
    bool is_flat = false;
  };

  // Nodes with disjoint tiles.
  using Receivers = std::map<NodeId, TileSet>;

  // Returns when layers that have been pending since `pending_time` are pushed, however small.
  [[nodiscard]] TimePoint get_push_time(TimePoint pending_time) const;
  // Returns the end of the layers of `feed` that are due, which may be state.pushed_end.
  [[nodiscard]] std::uint64_t find_due_end(FeedId feed, std::uint64_t valid_end, Feed& state);
  // Whether the newly finished `window` has a layer that no merge will replace.
  [[nodiscard]] bool has_flat_window(const LayerKey& window, Feed& state);
  // Returns layers of a bounded size, and advances their feeds.
  [[nodiscard]] std::vector<LayerPiece> take_due_pieces();
  Task<> encode_pieces(const std::vector<LayerPiece>& pieces, Receivers receivers,
                       std::map<NodeId, LayerBatch>& batches);
  Task<bool> push_batch(NodeId node, LayerBatch batch);

  ServiceContext& context_;
  const TileConfig& config_;
  ClusterView& cluster_;
  LayerStore& store_;
  const Compactor& compactor_;
  const TileOwner& owner_;
  LayerTransfer& transfer_;

  Duration round_interval_;
  TileSet owned_tiles_;
  Receivers standbys_;
  Receivers planned_owners_;
  std::map<FeedId, Feed> feeds_;
  FeedId next_feed_ = 0;                        // Where the next round starts.
  std::map<NodeId, TimePoint> skip_end_times_;  // TimePoint::max() while a push is in flight.

  prometheus::Counter& pushed_bytes_;
  prometheus::Counter& skipped_pushes_;
};

}  // namespace trafmat
