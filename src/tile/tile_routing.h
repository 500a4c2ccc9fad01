#pragma once

#include <map>
#include <vector>

#include "cluster/placement.h"
#include "matrix/tile_split.h"
#include "tile/delivery_queues.h"
#include "tile/layer_key.h"

namespace trafmat {

// The current and planned tile owners of one placement. Immutable.
class TileRouting {
 public:
  explicit TileRouting(PlacementPtr placement);

  [[nodiscard]] const Placement& get_placement() const { return *placement_; }

  // Returns the nodes that own tiles or are planned to.
  [[nodiscard]] std::vector<NodeId> list_receivers() const;

  // Returns the receivers that `previous` did not send all the tiles that they now own.
  [[nodiscard]] std::vector<NodeId> list_changed_receivers(const TileRouting& previous) const;

  // Returns the fragments of `layer` for every receiver but `excluded_node`. key.range must lie in
  // one window of kSplitLevel. Takes O(links + nodes) time.
  [[nodiscard]] std::vector<Delivery> split_layer(const LayerKey& key, const LayerPtr& layer,
                                                  NodeId excluded_node) const;

 private:
  // Disjoint tile sets, each of one node.
  struct Assignment {
    explicit Assignment(std::map<NodeId, TileSet> tiles);

    [[nodiscard]] TileSet get_tiles(NodeId node) const;

    std::map<NodeId, TileSet> tiles_by_node;
    TileSplitter splitter;
  };

  PlacementPtr placement_;
  Assignment owned_;
  Assignment planned_;
};

}  // namespace trafmat
