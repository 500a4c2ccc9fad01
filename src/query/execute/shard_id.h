#pragma once

#include <compare>
#include <cstdint>

#include "common/identifiers.h"
#include "common/tile_set.h"
#include "protocol/evaluate.pb.h"

namespace trafmat {

// Identifies a shard within one evaluation. A node can hold several, its own and those of nodes
// that it replaces, but is never asked twice for one tile.
struct ShardId {
  NodeId node = 0;
  std::uint32_t first_tile = 0;

  auto operator<=>(const ShardId&) const = default;
};

[[nodiscard]] inline ShardId make_shard_id(NodeId node, const TileSet& tiles) {
  ShardId id{node};
  while (id.first_tile < kTileCount && !tiles[id.first_tile]) {
    ++id.first_tile;
  }
  return id;
}

[[nodiscard]] inline wire::EvaluationShardId to_wire(ShardId id) {
  wire::EvaluationShardId message;
  message.set_node(id.node);
  message.set_first_tile(id.first_tile);
  return message;
}

[[nodiscard]] inline ShardId from_wire(const wire::EvaluationShardId& message) {
  return {message.node(), message.first_tile()};
}

}  // namespace trafmat
