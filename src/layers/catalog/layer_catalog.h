#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <mutex>
#include <optional>
#include <vector>

#include "common/clock.h"
#include "control/placement/placement.h"
#include "layers/cascade/layer_key.h"

namespace trafmat {

enum class HolderRole : std::uint8_t {
  kOwner,
  kFormerOwner,  // It has the layers of every level from before the tiles moved.
  kStandby,      // Current or former. It has only what an owner has sent.
};

struct LayerHolder {
  NodeId node = kNoNode;
  HolderRole role = HolderRole::kOwner;
  TileSet tiles;

  bool operator==(const LayerHolder&) const = default;
};

// Whether one node should evaluate `tiles` of `cut` in place of their holder. The standbys hold no
// layers of so short ranges, so each of them would request its own scan of every feed, or its part
// of the same sums from the holder's mirror.
[[nodiscard]] bool prefers_single_substitute(const Cut& cut, const TileSet& tiles,
                                             bool has_mirror = false);

// Tells which nodes probably hold a layer, from the placements that this process has seen. A wrong
// answer costs a request or a scan, never exactness. Performs no I/O. Thread-safe.
class LayerCatalog {
 public:
  // Ranges that are delivered this soon after a change may still have gone to the former holders.
  static constexpr Duration kTransitionTime = std::chrono::seconds(2);

  explicit LayerCatalog(bool has_mirrors = false) : has_mirrors_(has_mirrors) {}

  // In both, the ranges of `delivered` end where the feeds stand. Call the second periodically.
  void record_placement(const PlacementPtr& placement, const Cut& delivered, TimePoint now);
  void record_positions(const Cut& delivered, TimePoint now);

  // Returns the responsive holders of some of key.tiles, by role and then newest first. Their tiles
  // are subsets of key.tiles, and may overlap.
  [[nodiscard]] std::vector<LayerHolder> find_holders(const LayerKey& key) const;

  // Returns the tiles that all nodes together are expected to lack in key.range if `node` lacks
  // key.tiles: those that have moved since, or those of the owners for which `node` is a standby.
  // Returns all tiles if neither explains it.
  [[nodiscard]] TileSet find_missing_tiles(NodeId node, const LayerKey& key) const;

  // Returns the mirror that should get a data part of `tiles`, or kNoNode.
  [[nodiscard]] NodeId find_part_mirror(const TileSet& tiles) const;
  // Divides among their responsive mirrors those of key.tiles that were in the parts of other nodes
  // than `reader` when key.range began.
  [[nodiscard]] std::map<NodeId, TileSet> find_mirrors(NodeId reader, const LayerKey& key) const;

  // Returns `current` with the nodes that owned the tiles when the last of `cut` was delivered, as
  // far as they still hold them, or null if the current owners should evaluate it. Changes before
  // `min_time` do not count. If prefers_single_substitute(), the tiles that have lost their holder
  // go to its mirror, or else to one other node.
  [[nodiscard]] PlacementPtr find_cut_holders(const Placement& current, const Cut& cut,
                                              TimePoint min_time) const;

 private:
  struct FormerHolder {
    LayerHolder holder;
    Incarnation incarnation = 0;
    NodeId mirror = kNoNode;
  };

  // The roles that one placement has ended.
  struct Change {
    TimePoint time;
    std::vector<FormerHolder> holders;
    Cut delivered;                       // At `time`.
    std::optional<Cut> later_delivered;  // After kTransitionTime.

    // Whether the former holders may have some of `key`.
    [[nodiscard]] bool is_after(const LayerKey& key) const;
    // Whether they have all of `cut`.
    [[nodiscard]] bool is_after(const Cut& cut) const;
  };

  const bool has_mirrors_;

  mutable std::mutex mutex_;
  PlacementPtr placement_ = std::make_shared<const Placement>();
  std::map<NodeId, TileSet> tiles_by_owner_;
  std::map<NodeId, TileSet> tiles_by_standby_;
  std::map<NodeId, NodeId> mirrors_;
  std::deque<Change> changes_;  // Newest first.
};

}  // namespace trafmat
