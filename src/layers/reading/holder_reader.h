#pragma once

#include <functional>
#include <vector>

#include "common/future.h"
#include "common/weighted_semaphore.h"
#include "control/cluster_view.h"
#include "control/placement/cells.h"
#include "layers/cascade/compactor.h"
#include "layers/cascade/layer_key.h"
#include "layers/reading/part_rows.h"
#include "layers/tile_protocol.h"

namespace trafmat {

// Reads the tiles of whole cells from the nodes that hold their parts, with one request per holder
// for all its feeds, and answers such requests. Thread-safe; it answers on `executor`.
class HolderReader {
 public:
  using Layers = Result<std::vector<LayerPtr>>;
  // As LayerSource::acquire_layers_until, without asking a holder.
  using LocalReader = std::function<Task<Layers>(Cut, TileSet, Priority, Future<bool>)>;

  HolderReader(ServiceContext& context, const TileConfig& config, const Executor& executor,
               ClusterView& cluster, const PartRows& rows, Compactor& compactor,
               LocalReader read_locally);

  // As LayerSource::acquire_layers_until.
  Task<Layers> acquire_layers(Cut cut, TileSet tiles, Priority priority, Future<bool> cancellation);

 private:
  // Appends the reads that together give `tiles`, which are all in `cell`, of `cut`.
  void append_cell_reads(const Cells& cells, std::size_t cell, const Cut& cut, const TileSet& tiles,
                         Priority priority, const Future<bool>& cancellation,
                         std::vector<Task<Layers>>& reads);
  Task<Layers> read_from_holders(std::vector<NodeId> holders, Cut cut, TileSet tiles,
                                 Priority priority);
  Task<Result<LayerPtr>> read_from_holder(NodeId holder, Cut cut, TileSet tiles, Priority priority);
  Task<RpcResult<wire::TileScanResponse>> handle_read(wire::CellReadRequest request);

  ServiceContext& context_;
  const TileConfig& config_;
  ClusterView& cluster_;
  const PartRows& rows_;
  Compactor& compactor_;
  const LocalReader read_locally_;
  const std::uint64_t max_request_packet_count_;
  WeightedSemaphore unpinned_packets_;  // Of the requests whose layers cannot spill yet.
};

}  // namespace trafmat
