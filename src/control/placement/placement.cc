#include "control/placement/placement.h"

#include <algorithm>
#include <cmath>
#include <functional>

#include "control/placement/leader_assignment.h"

namespace trafmat {
namespace {

constexpr std::size_t kMaxReplicaCount = 3;

template <typename Entries>
auto* find_by_id(Entries& entries, std::uint32_t id) {
  const auto entry = std::ranges::lower_bound(entries, id, {}, &Entries::value_type::id);
  return entry != entries.end() && entry->id == id ? &*entry : nullptr;
}

template <typename Predicate>
std::vector<NodeId> select_node_ids(const std::vector<NodeInfo>& nodes, Predicate predicate) {
  std::vector<NodeId> ids;
  for (const NodeInfo& node : nodes) {
    if (std::invoke(predicate, node)) {
      ids.push_back(node.id);
    }
  }
  return ids;
}

TileSet select_tiles(const std::vector<NodeId>& nodes_by_tile, NodeId id) {
  TileSet tiles;
  for (std::size_t tile = 0; tile < nodes_by_tile.size(); ++tile) {
    tiles[tile] = nodes_by_tile[tile] == id;
  }
  return tiles;
}

}  // namespace

double NodeInfo::compute_rendezvous_cost(std::uint64_t hash) const {
  if (is_overloaded) {
    return HUGE_VAL;
  }
  // An exponential variate whose rate is the capacity.
  constexpr double kLaggingFactor = 16;
  return (is_lagging(*this) ? kLaggingFactor : 1) *
         -std::log(std::ldexp(static_cast<double>(hash | 1), -64)) /
         static_cast<double>(get_capacity());
}

const NodeInfo* Placement::find_node(NodeId id) const { return find_by_id(nodes, id); }
NodeInfo* Placement::find_node(NodeId id) { return find_by_id(nodes, id); }
const FeedInfo* Placement::find_feed(FeedId id) const { return find_by_id(feeds, id); }
FeedInfo* Placement::find_feed(FeedId id) { return find_by_id(feeds, id); }

bool Placement::is_node_up(NodeId id) const {
  const NodeInfo* node = find_node(id);
  return node != nullptr && node->is_up;
}

bool Placement::is_node_overloaded(NodeId id) const {
  const NodeInfo* node = find_node(id);
  return node != nullptr && node->is_overloaded;
}

bool Placement::is_process_up(NodeId id, Incarnation incarnation) const {
  return is_node_up(id) && find_node(id)->incarnation == incarnation;
}

std::vector<NodeId> Placement::get_up_nodes() const {
  return select_node_ids(nodes, &NodeInfo::is_up);
}

std::vector<NodeId> Placement::get_eligible_nodes() const {
  return select_node_ids(nodes, &NodeInfo::is_eligible);
}

std::uint64_t Placement::get_min_memory_budget() const {
  std::uint64_t byte_count = UINT64_MAX;
  for (const NodeInfo& node : nodes) {
    if (node.memory_budget_bytes != 0) {
      byte_count = std::min(byte_count, node.memory_budget_bytes);
    }
  }
  return byte_count;
}

std::strong_ordering Placement::compare_up_nodes_with_half() const {
  return std::ranges::count_if(nodes, &NodeInfo::is_up) <=>
         std::ranges::count_if(
             nodes, [](const NodeInfo& node) { return !node.is_up && !node.is_draining; });
}

NodeId Placement::get_log_leader(LogId log) const {
  if (!is_feed_log(log)) {
    return publisher;
  }
  const FeedInfo* feed = find_feed(log);
  return feed != nullptr ? feed->leader : kNoNode;
}

std::size_t Placement::get_replica_count() const {
  return std::min(kMaxReplicaCount, nodes.size());
}

TileSet Placement::get_planned_tiles(NodeId id) const {
  TileSet tiles;
  for (const auto& [tile, receiver] : planned_tiles) {
    tiles[tile] = receiver == id;
  }
  return tiles;
}

TileSet Placement::get_owned_tiles(NodeId id) const { return select_tiles(tile_owners, id); }
TileSet Placement::get_standby_tiles(NodeId id) const { return select_tiles(tile_standbys, id); }

std::map<NodeId, TileSet> Placement::split_by_standby(const TileSet& tiles) const {
  std::map<NodeId, TileSet> tiles_by_standby;
  for (std::size_t tile = 0; tile < kTileCount; ++tile) {
    if (tiles[tile]) {
      tiles_by_standby[tile_standbys.empty() ? kNoNode : tile_standbys[tile]].set(tile);
    }
  }
  return tiles_by_standby;
}

std::map<NodeId, TileSet> Placement::get_tiles_by_owner() const {
  std::map<NodeId, TileSet> tiles_by_owner;
  for (std::size_t tile = 0; tile < tile_owners.size(); ++tile) {
    tiles_by_owner[tile_owners[tile]].set(tile);
  }
  return tiles_by_owner;
}

}  // namespace trafmat
