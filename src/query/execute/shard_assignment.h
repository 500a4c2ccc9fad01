#pragma once

#include <cstddef>
#include <vector>

#include "common/cut.h"
#include "common/tile_set.h"
#include "control/placement/placement.h"
#include "query/execute/evaluator.h"

namespace trafmat {

// Node nodes[i] evaluates tiles[i]. The nodes are distinct, and the sets partition all tiles.
struct ShardAssignment {
  std::vector<NodeId> nodes;
  std::vector<TileSet> tiles;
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

}  // namespace trafmat
