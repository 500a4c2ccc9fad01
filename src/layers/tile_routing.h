#pragma once

#include <map>
#include <set>
#include <vector>

#include "control/placement/placement.h"
#include "layers/cascade/layer_key.h"
#include "layers/delivery/delivery_queues.h"
#include "matrix/tile_split.h"

namespace trafmat {

// The tile owners of one placement. Immutable.
class TileRouting {
 public:
  explicit TileRouting(PlacementPtr placement);

  [[nodiscard]] const Placement& get_placement() const { return *placement_; }

  // Returns the nodes that own tiles or are planned to, and so must know where the feeds stand.
  [[nodiscard]] std::vector<NodeId> list_receivers() const;

  // Returns the receivers that are new, have restarted or own further tiles since `previous`.
  [[nodiscard]] std::vector<NodeId> list_changed_receivers(const TileRouting& previous) const;

  // Returns the fragments of `layer` for the owners other than `excluded_node`, in O(links + nodes)
  // time. key.range must lie in one window of kSplitLevel.
  [[nodiscard]] std::vector<Delivery> split_layer(const LayerKey& key, const Layer& layer,
                                                  NodeId excluded_node = kNoNode) const;

 private:
  [[nodiscard]] TileSet get_owned_tiles(NodeId node) const;

  PlacementPtr placement_;
  std::map<NodeId, TileSet> tiles_by_owner_;
  TileSplitter splitter_;
  std::set<NodeId> receivers_;
};

}  // namespace trafmat
