#pragma once

#include <cstddef>
#include <functional>
#include <map>
#include <span>
#include <vector>

#include "common/cut.h"
#include "common/peer_health.h"
#include "common/tile_set.h"
#include "control/placement/placement.h"
#include "query/execute/evaluator.h"

namespace trafmat {

// Node nodes[i] evaluates tiles[i]. The nodes are distinct, and the sets partition all tiles.
struct ShardAssignment {
  std::vector<NodeId> nodes;
  std::vector<TileSet> tiles;
  // The nodes are owners, and their standbys and mirrors have the cut without reading the log.
  bool is_mirrored = false;
  bool is_fully_mirrored = false;  // If is_mirrored: the mirrors need no standbys.
};

// Assigns a cut to the tile owners if it is large, or if at least half of its ranges are stored as
// parts. Any other is read from the log by as few nodes with `memory_limit_bytes` and
// `worker_count` as can hold it and evaluate it promptly. The nodes are in cyclic id order from
// `coordinator`, so that different coordinators prefer different reducers.
[[nodiscard]] ShardAssignment assign_shards(const Cut& cut, std::size_t split_range_count,
                                            const Placement& placement, NodeId coordinator,
                                            const EvaluatorConfig& config,
                                            std::size_t memory_limit_bytes,
                                            std::uint32_t worker_count = UINT32_MAX);

// With cells, assigns a cut that is mostly split to one holder per cell, or to `coordinator` if it
// is small. Returns no nodes for any other cut, and for one that the owners evaluate at less cost.
// `part_rows` has the row of each of its split ranges.
[[nodiscard]] ShardAssignment assign_to_holders(const Cut& cut,
                                                std::vector<std::uint32_t> part_rows,
                                                const PlacementPtr& placement, NodeId coordinator,
                                                const EvaluatorConfig& config,
                                                std::size_t memory_limit_bytes,
                                                std::uint32_t worker_count, bool keeps_layers);

// Divides `tiles` among nodes other than the non-empty `asked_nodes`. A tile goes to its owner or
// its standby, whichever is healthier. If both are asked or have failed, it goes to the next node
// in id order, which reads it from the log. The shard of a whole cell goes to one node, preferably
// of the same cell. Returns nothing if no node remains.
[[nodiscard]] std::map<NodeId, TileSet> choose_substitutes(
    const Placement& placement, const TileSet& tiles, std::span<const NodeId> asked_nodes,
    const std::function<PeerState(NodeId)>& get_state);

}  // namespace trafmat
