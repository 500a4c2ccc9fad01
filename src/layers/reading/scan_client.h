#pragma once

#include <vector>

#include "control/cluster_view.h"
#include "layers/cascade/layer_store.h"
#include "layers/catalog/layer_catalog.h"
#include "layers/reading/part_reader.h"
#include "storage/log/log_service.h"

namespace trafmat {

// Returns the nodes to ask for a scan of split frames, in order. Any node can gather parts, so the
// scans of a feed spread over all owners, as their tiles do. A load waits for its slowest scan, so
// lagging owners come last.
[[nodiscard]] std::vector<NodeId> choose_part_scanners(const Placement& placement,
                                                       const LayerKey& key);

// Gets layers from the LogScanner of a node that has their frames, or gathers their parts. Confined
// to one executor.
class ScanClient {
 public:
  ScanClient(WorkerPool& workers, MemoryBudget& memory, const TileConfig& config,
             ClusterView& cluster, LogService& log, const PartReader& parts,
             const LayerCatalog& catalog, LayerStore& store)
      : workers_(workers),
        memory_(memory),
        config_(config),
        cluster_(cluster),
        log_(log),
        parts_(parts),
        catalog_(catalog),
        store_(store) {}

  // `key` must be within the limits of tile_protocol.h. Every node tries the scanners of a range in
  // the same order, so one scan serves them all.
  Task<Result<LayerPtr>> fetch_layer(LayerKey key, Priority priority);

 private:
  // Returns `key` with the tiles that all nodes together are expected to request for its range.
  [[nodiscard]] LayerKey get_shared_key(const LayerKey& key) const;
  [[nodiscard]] bool is_rebuild(const LayerKey& key, const TileSet& shared_tiles) const;
  Task<Result<std::vector<NodeId>>> find_scanners(const LayerKey& key, bool prefers_leader);
  Task<Result<LayerPtr>> request_scan(NodeId node, LayerKey key, TileSet shared_tiles,
                                      Priority priority);

  WorkerPool& workers_;
  MemoryBudget& memory_;
  const TileConfig& config_;
  ClusterView& cluster_;
  LogService& log_;
  const PartReader& parts_;
  const LayerCatalog& catalog_;
  LayerStore& store_;
};

}  // namespace trafmat
