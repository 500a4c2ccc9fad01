#pragma once

#include "cluster/cluster_view.h"
#include "tile/handoff_client.h"
#include "tile/layer_store.h"

namespace trafmat {

// Copies the required layers of the tiles that are planned for this node, while their owners keep
// serving them, and then lets the tiles move. Confined to `executor`.
class MovePreparer {
 public:
  MovePreparer(Executor executor, ClusterView& cluster, LayerStore& store, HandoffClient& handoffs);

  void apply_placement(const Placement& placement);

 private:
  Task<> prepare_planned_tiles();
  Task<> copy_required_layers(TileSet tiles);

  const Executor executor_;
  ClusterView& cluster_;
  LayerStore& store_;
  HandoffClient& handoffs_;

  TileSet planned_tiles_;
  bool is_running_ = false;
};

}  // namespace trafmat
