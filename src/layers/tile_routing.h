#pragma once

#include <map>
#include <vector>

#include "control/placement/placement.h"
#include "layers/cascade/layer_key.h"
#include "layers/delivery/delivery_queues.h"
#include "matrix/tile_split.h"

namespace trafmat {

// The current and planned tile owners of one placement. Immutable.
class TileRouting {
 public:
  explicit TileRouting(PlacementPtr placement);

  [[nodiscard]] const Placement& get_placement() const { return *placement_; }

  // Returns the nodes that own tiles or are planned to.
  [[nodiscard]] std::vector<NodeId> list_receivers() const;

  // Returns the receivers that are new, have restarted or own further tiles since `previous`.
  [[nodiscard]] std::vector<NodeId> list_changed_receivers(const TileRouting& previous) const;

  // These return the fragments of `layer`, in O(links + nodes) time. key.range must lie in one
  // window of kSplitLevel.
  [[nodiscard]] std::vector<Delivery> split_for_receivers(const LayerKey& key,
                                                          const LayerPtr& layer) const;
  [[nodiscard]] std::vector<Delivery> split_for_other_owners(const LayerKey& key,
                                                             const LayerPtr& layer,
                                                             NodeId holder) const;

 private:
  // Disjoint tile sets, each of one node.
  struct Assignment {
    explicit Assignment(std::map<NodeId, TileSet> tiles);

    [[nodiscard]] TileSet get_tiles(NodeId node) const;
    void append_fragments(const LayerKey& key, const Layer& layer, NodeId excluded_node,
                          std::vector<Delivery>& deliveries) const;

    std::map<NodeId, TileSet> tiles_by_node;
    TileSplitter splitter;
  };

  PlacementPtr placement_;
  Assignment owned_;
  Assignment planned_;
};

}  // namespace trafmat
