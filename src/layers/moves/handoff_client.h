#pragma once

#include <cstdint>
#include <set>
#include <vector>

#include "common/single_flight.h"
#include "control/cluster_view.h"
#include "layers/cascade/compactor.h"
#include "layers/moves/tile_moves.h"

namespace trafmat {

// Copies the layers of moved or planned tiles from the nodes that they come from, which is cheaper
// than scanning the log. Confined to the executor of `compactor`.
class HandoffClient {
 public:
  HandoffClient(ServiceContext& context, const TileConfig& config, ClusterView& cluster,
                const TileMoves& moves, LayerStore& store, Compactor& compactor);

  // Stores those parts of `keys`, which consist of split windows, that their donors hold. Stops at
  // the first failure. Returns whether any part has donors.
  // Skips a range unless `is_needed` still holds when its turn comes. While a caller `is_urgent`,
  // a slow donor counts as a failure.
  Task<bool> copy_layers(std::vector<LayerKey> keys, KeyPredicate is_needed,
                         bool is_urgent = false);

 private:
  // The subject of one request to each donor of `tiles`.
  struct Batch {
    TileSet tiles;
    Cut ranges;
    std::uint64_t packet_count = 0;

    bool operator==(const Batch&) const = default;
  };

  struct DonorLayers {
    std::vector<LayerPtr> layers;  // One per range, which is null unless the donor supplies it.
    std::set<FeedRange> oversized_ranges;
  };

  [[nodiscard]] std::vector<Batch> plan_batches(const std::vector<LayerKey>& keys,
                                                std::uint64_t max_window_size) const;
  // Returns the largest window at the start of `key` that is a layer of the cascade.
  [[nodiscard]] LayerKey get_first_window(const LayerKey& key, std::uint64_t max_window_size) const;
  // Returns the ranges that have too many links for one request.
  Task<Result<Cut>> copy_batch(Batch batch);
  Task<Result<DonorLayers>> fetch_layers(NodeId donor, TileSet tiles, const Batch& batch);

  ServiceContext& context_;
  const TileConfig& config_;
  ClusterView& cluster_;
  const TileMoves& moves_;
  LayerStore& store_;
  Compactor& compactor_;
  const std::uint64_t max_batch_packet_count_;

  SingleFlight<Batch, Result<Cut>> running_batches_;
  std::size_t urgent_copy_count_ = 0;

  prometheus::Counter& copied_links_;
};

}  // namespace trafmat
