#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "control/placement/cells.h"
#include "layers/cascade/layer_key.h"
#include "layers/delivery/delivery_queues.h"
#include "matrix/tile_split.h"

namespace trafmat {

// The first receivers of each feed's fragments under one placement: the tile owners or, with cells,
// the feed's holders. Immutable.
class TileRouting {
 public:
  explicit TileRouting(PlacementPtr placement);

  [[nodiscard]] const Placement& get_placement() const { return *placement_; }

  // Returns the receivers for the nodes that own tiles or are planned to, and so must know where
  // `feed` stands.
  [[nodiscard]] std::vector<NodeId> list_receivers(FeedId feed) const;

  // Returns those for the nodes that are new, have restarted or own further tiles since `previous`,
  // and those that replace a holder that has failed.
  [[nodiscard]] std::vector<NodeId> list_changed_receivers(const TileRouting& previous,
                                                           FeedId feed) const;

  // Returns the fragments of `layer` for the receivers other than `excluded_node`, in O(links +
  // nodes) time. key.range must lie in one window of kSplitLevel.
  [[nodiscard]] std::vector<Delivery> split_layer(const LayerKey& key, LayerPtr layer,
                                                  NodeId excluded_node = kNoNode,
                                                  std::optional<std::uint32_t> part_row = {}) const;

 private:
  [[nodiscard]] TileSet get_owned_tiles(NodeId node) const;
  [[nodiscard]] NodeId get_receiver(NodeId owner, FeedId feed) const;

  PlacementPtr placement_;
  std::optional<Cells> cells_;
  std::map<NodeId, TileSet> tiles_by_owner_;
  // As tiles_by_owner_, but with the tiles of each cell under one of its members.
  std::map<NodeId, TileSet> tiles_by_cell_;
  TileSplitter splitter_;    // For tiles_by_cell_.
  std::set<NodeId> owners_;  // Current and planned.
};

}  // namespace trafmat
