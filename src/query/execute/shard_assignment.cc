#include "query/execute/shard_assignment.h"

#include <algorithm>
#include <map>

#include "control/placement/cells.h"

namespace trafmat {
namespace {

// A shard that is read from the log may fill a quarter of the memory, at 12 bytes per link and up
// to one link per packet.
constexpr std::size_t kMemoryBytesPerPacket = 48;
// Beyond this many owners, reading the log would save CPU time but take too long.
constexpr std::size_t kMaxCountedOwners = 16;

void rotate_to_node(std::vector<NodeId>& sorted_nodes, NodeId first_node) {
  std::ranges::rotate(sorted_nodes, std::ranges::lower_bound(sorted_nodes, first_node));
}

ShardAssignment assign_to_owners(const Placement& placement, NodeId coordinator) {
  const std::map<NodeId, TileSet> tiles_by_owner = placement.get_tiles_by_owner();
  ShardAssignment assignment;
  for (const auto& [node, tiles] : tiles_by_owner) {
    assignment.nodes.push_back(node);
  }
  rotate_to_node(assignment.nodes, coordinator);
  for (const NodeId node : assignment.nodes) {
    assignment.tiles.push_back(tiles_by_owner.at(node));
  }
  return assignment;
}

ShardAssignment assign_evenly(std::vector<NodeId> nodes, NodeId coordinator,
                              std::size_t shard_count) {
  std::erase(nodes, coordinator);
  rotate_to_node(nodes, coordinator);
  nodes.insert(nodes.begin(), coordinator);
  nodes.resize(std::min(nodes.size(), shard_count));
  std::vector<TileSet> tiles(nodes.size());
  for (std::size_t tile = 0; tile < kTileCount; ++tile) {
    tiles[tile * nodes.size() / kTileCount].set(tile);
  }
  return {std::move(nodes), std::move(tiles)};
}

std::uint64_t count_tiled_packets(const Cut& cut, const EvaluatorConfig& config) {
  std::uint64_t packet_count = 0;
  for (const FeedRange& entry : cut) {
    packet_count += entry.range.size() >= config.min_tiled_range_packets ? entry.range.size() : 0;
  }
  return packet_count;
}

std::uint64_t get_max_shard_packets(const EvaluatorConfig& config, std::size_t memory_limit_bytes,
                                    std::uint32_t worker_count) {
  return std::min(memory_limit_bytes / kMemoryBytesPerPacket,
                  worker_count * config.log_packets_per_worker) +
         1;
}

}  // namespace

ShardAssignment assign_to_holders(const Cut& cut, std::vector<std::uint32_t> part_rows,
                                  const PlacementPtr& placement, NodeId coordinator,
                                  const EvaluatorConfig& config, std::size_t memory_limit_bytes,
                                  std::uint32_t worker_count, bool keeps_layers) {
  if (!placement->has_cells() || part_rows.empty() || 2 * part_rows.size() < cut.size()) {
    return {};
  }
  std::ranges::sort(part_rows);
  part_rows.erase(std::ranges::unique(part_rows).begin(), part_rows.end());
  const std::size_t node_count = placement->nodes.size();
  const std::size_t holder_count = std::min(node_count, placement->cell_count * part_rows.size());
  const std::uint64_t packet_count = count_packets(cut);
  const Cells cells(placement);
  // The substitute for a holder lacks its earlier layers and parts, whereas the owners have layers.
  for (std::size_t cell = 0; cell < cells.get_cell_count() && keeps_layers; ++cell) {
    keeps_layers = std::ranges::all_of(
        part_rows, [&](std::uint32_t row) { return cells.is_row_available(cell, row); });
  }
  const std::uint64_t factor = keeps_layers ? config.kept_layer_factor : 1;
  // The holders of one row then evaluate their own layers, and send none.
  const bool is_local = keeps_layers && part_rows.size() == 1;
  if ((!is_local && count_tiled_packets(cut, config) >
                        factor * (node_count - holder_count) * config.max_held_packets_per_owner) ||
      packet_count / placement->cell_count >=
          factor * get_max_shard_packets(config, memory_limit_bytes, worker_count)) {
    return {};
  }
  if (part_rows.size() == 1 && packet_count <= config.max_collected_packets) {
    return {{coordinator}, {get_all_tiles()}};
  }
  const std::vector<TileSet> cell_tiles = cells.list_cell_tiles();
  const std::uint32_t row = part_rows[coordinator % part_rows.size()];
  ShardAssignment assignment;
  for (std::size_t offset = 0; offset < cell_tiles.size(); ++offset) {
    const std::size_t cell = (cells.get_cell(coordinator) + offset) % cell_tiles.size();
    if (cell_tiles[cell].any()) {
      assignment.nodes.push_back(cells.list_holders(cell, row, cut.front().feed, 1).at(0));
      assignment.tiles.push_back(cell_tiles[cell]);
    }
  }
  return assignment;
}

ShardAssignment assign_shards(const Cut& cut, std::size_t split_range_count,
                              const Placement& placement, NodeId coordinator,
                              const EvaluatorConfig& config, std::size_t memory_limit_bytes,
                              std::uint32_t worker_count) {
  std::vector<NodeId> nodes = placement.get_eligible_nodes();
  // Owners take a message each for a range of whole frames, and one node as many for a split range.
  const bool is_mostly_split = split_range_count > 0 && 2 * split_range_count >= cut.size();
  if (placement.is_formed() && (is_mostly_split || count_tiled_packets(cut, config) >
                                                       std::min(nodes.size(), kMaxCountedOwners) *
                                                           config.min_owner_packets)) {
    return assign_to_owners(placement, coordinator);
  }
  const std::size_t max_shard_packets =
      get_max_shard_packets(config, memory_limit_bytes, worker_count);
  std::erase_if(nodes, [&](NodeId node) { return placement.is_node_overloaded(node); });
  return assign_evenly(std::move(nodes), coordinator, count_packets(cut) / max_shard_packets + 1);
}

std::map<NodeId, TileSet> choose_substitutes(const Placement& placement, const TileSet& tiles,
                                             std::span<const NodeId> asked_nodes,
                                             const std::function<PeerState(NodeId)>& get_state) {
  std::map<NodeId, PeerState> states;
  const auto get_rank = [&](NodeId node) {
    const auto [entry, is_new] = states.try_emplace(node, PeerState::kFailed);
    if (is_new && placement.is_node_up(node) && std::ranges::count(asked_nodes, node) == 0) {
      entry->second = get_state(node);
    }
    return entry->second;
  };
  std::map<NodeId, TileSet> substitutes;
  TileSet remaining_tiles = tiles;
  const bool is_cell = placement.spans_cell(tiles, asked_nodes.front());
  for (std::size_t tile = 0; !is_cell && tile < placement.tile_standbys.size(); ++tile) {
    if (!tiles[tile]) {
      continue;
    }
    const NodeId node =
        std::ranges::min(placement.tile_owners[tile], placement.tile_standbys[tile], {}, get_rank);
    if (get_rank(node) != PeerState::kFailed) {
      substitutes[node].set(tile);
      remaining_tiles.reset(tile);
    }
  }
  if (remaining_tiles.any()) {
    // All coordinators choose the same node, which caches what it has read.
    std::vector<NodeId> nodes = placement.get_eligible_nodes();
    rotate_to_node(nodes, asked_nodes.back());
    const auto node = std::ranges::min_element(nodes, {}, [&](NodeId id) {
      return std::pair(get_rank(id),
                       placement.get_cell(id) != placement.get_cell(asked_nodes.back()));
    });
    if (node == nodes.end() || get_rank(*node) == PeerState::kFailed) {
      return {};
    }
    substitutes[*node] |= remaining_tiles;
  }
  return substitutes;
}

}  // namespace trafmat
