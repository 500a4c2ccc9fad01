#pragma once

#include "control/cluster_view.h"
#include "layers/cascade/layer_store.h"
#include "layers/moves/handoff_client.h"
#include "layers/tile_owner.h"

namespace trafmat {

// Lets the tiles that are planned for this node move once it has copied their required layers from
// the owners. It keeps copying new windows until they move. Confined to `executor`.
class MovePreparer {
 public:
  MovePreparer(Executor executor, ClusterView& cluster, LayerStore& store, const TileOwner& owner,
               HandoffClient& handoffs);

  void apply_placement(const Placement& placement);

 private:
  Task<> prepare_planned_tiles();
  // Runs until `tiles` have moved or the plan has changed.
  Task<> collect_open_windows(TileSet tiles);

  const Executor executor_;
  ClusterView& cluster_;
  LayerStore& store_;
  const TileOwner& owner_;
  HandoffClient& handoffs_;

  TileSet planned_tiles_;
  bool is_running_ = false;
};

}  // namespace trafmat
