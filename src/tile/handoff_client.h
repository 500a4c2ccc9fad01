#pragma once

#include <cstdint>
#include <vector>

#include "cluster/cluster_view.h"
#include "tile/compactor.h"
#include "tile/tile_moves.h"

namespace trafmat {

// Copies the layers of moved or planned tiles from the nodes that they come from, which is cheaper
// than scanning the log. Confined to the executor of `compactor`.
class HandoffClient {
 public:
  HandoffClient(ServiceContext& context, const TileConfig& config, ClusterView& cluster,
                const TileMoves& moves, Compactor& compactor);

  // Stores those parts of `keys`, which consist of split windows, that their donors hold. Stops at
  // the first failure. Returns whether it stored any.
  Task<bool> copy_layers(std::vector<LayerKey> keys, Priority priority);

 private:
  // The subject of one request to each donor of `tiles`.
  struct Batch {
    TileSet tiles;
    Cut ranges;
    std::uint64_t packet_count = 0;
  };

  [[nodiscard]] std::vector<Batch> plan_batches(const std::vector<LayerKey>& keys) const;
  // Returns the largest window at the start of `key` that is a layer of the cascade and fits a
  // batch.
  [[nodiscard]] LayerKey get_first_window(const LayerKey& key) const;
  // Returns the number of layers stored.
  Task<Result<std::size_t>> copy_batch(Batch batch, Priority priority);
  // Returns the layer of each range, or null where `donor` does not hold it.
  Task<Result<std::vector<LayerPtr>>> fetch_layers(NodeId donor, TileSet tiles, Cut ranges,
                                                   Priority priority);

  ServiceContext& context_;
  const TileConfig& config_;
  ClusterView& cluster_;
  const TileMoves& moves_;
  Compactor& compactor_;
  const std::uint64_t max_batch_packet_count_;

  prometheus::Counter& copied_links_;
};

}  // namespace trafmat
