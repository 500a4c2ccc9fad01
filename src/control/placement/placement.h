#pragma once

#include <compare>
#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "common/identifiers.h"
#include "common/tile_set.h"
#include "rpc/feature_version.h"

namespace trafmat {

// The holder of a role that is not assigned.
inline constexpr NodeId kNoNode = 0xFFFFFFFF;

// Identifies one run of a node's process: random, unordered and never 0.
using Incarnation = std::uint64_t;

inline constexpr std::uint32_t kDefaultNodeWeight = 100;
inline constexpr std::uint32_t kDefaultFeedWeight = 100;
inline constexpr std::uint32_t kDefaultMaxCellCount = 32;
inline constexpr std::uint32_t kNoSlot = 0xFFFFFFFF;

struct NodeInfo {
  NodeId id = 0;
  std::string rpc_address;  // Empty, like the next two fields, until the node first joins.
  std::string http_address;
  Incarnation incarnation = 0;
  bool is_up = false;
  // A draining node serves what it stores but gets no roles or new replicas. Its replicas should
  // be copied to other nodes.
  bool is_draining = false;
  // False while the node's peers reach etcd and it does not. It then leads no log.
  bool reaches_etcd = true;
  std::uint32_t weight = kDefaultNodeWeight;  // The configured capacity, at least 1.
  std::uint32_t capacity_percent = 100;       // Scales `weight` by the observed load. At least 1.
  // Its recent utilization in percent of the mean. It selects the nodes that take further roles.
  std::uint32_t load_percent = 100;
  // It delayed the cluster, and for a while gets work only if no other node can take it.
  bool is_overloaded = false;
  std::string zone;  // As configured. Empty means the node's host.
  // As configured, or 0 until the node joins. The cluster uses the lowest value.
  std::uint32_t max_cell_count = 0;
  // Its cell is slot % cell_count, and its row slot / cell_count. It never changes.
  std::uint32_t slot = kNoSlot;
  // Those that its latest process supports. Unknown until it joins, also after a recovery.
  FeatureVersionRange feature_versions;
  // The limit of its MemoryBudget. 0 until it joins, and after a change by a node of 0.4.0.
  std::uint64_t memory_budget_bytes = 0;

  // Both are empty until the node first joins.
  [[nodiscard]] std::string_view get_host() const {
    return std::string_view(rpc_address).substr(0, rpc_address.rfind(':'));
  }
  [[nodiscard]] std::string_view get_zone() const { return zone.empty() ? get_host() : zone; }

  [[nodiscard]] std::uint64_t get_capacity() const {
    return std::uint64_t{weight} * capacity_percent;
  }

  // Whether the node may be given tiles and new replicas.
  [[nodiscard]] bool is_eligible() const { return is_up && !is_draining; }

  // Weighted rendezvous hashing: work goes to the node with the lowest cost. `hash` combines the
  // work's identity and the node's id. The cost is infinite for an overloaded node.
  [[nodiscard]] double compute_rendezvous_cost(std::uint64_t hash) const;

  bool operator==(const NodeInfo&) const = default;
};

struct FeedInfo {
  FeedId id = 0;
  NodeId leader = kNoNode;
  bool is_retired = false;  // Accepts no more batches, permanently. Its log keeps a leader.
  bool is_initial = true;   // False if the feed was added to a running cluster.
  std::uint32_t weight = kDefaultFeedWeight;  // Its byte rate in percent of the mean, at least 1.
  // A node that could not reach the log's members handed it to `leader`. It does not move for
  // balance until all nodes are up.
  bool is_pinned = false;

  bool operator==(const FeedInfo&) const = default;
};

// The members of a cluster and their roles. Nodes can briefly hold different versions, so it is a
// hint for liveness and never a basis for safety.
//
// A new cluster assigns no role until it is formed: all configured nodes have joined, or a
// majority has and the others are overdue. From then on every role has a holder.
struct Placement {
  std::uint64_t version = 0;    // Increases with every change.
  std::vector<NodeInfo> nodes;  // All configured nodes, up or down, sorted by id.
  std::vector<FeedInfo> feeds;  // Sorted by id. A feed is never removed.
  NodeId publisher = kNoNode;
  std::vector<NodeId> tile_owners;  // Indexed by tile; empty until the cluster is formed.
  // Indexed by tile: the node that keeps a copy of its layers and would replace its owner, or
  // kNoNode. Empty until the roles are assigned.
  std::vector<NodeId> tile_standbys;
  // Tile -> the node that owned it before going down or becoming overloaded. It returns with that
  // node.
  std::map<std::uint32_t, NodeId> displaced_tiles;
  // Tile -> the node that is collecting its layers, and will then own it.
  std::map<std::uint32_t, NodeId> planned_tiles;
  NodeId writer = kNoNode;  // The node that committed this version.
  // 0 while every node is a cell of its own. See cells.h.
  std::uint32_t cell_count = 0;
  // The feeds are divided among this many consecutive rows, or among all if it is 0.
  std::uint32_t active_row_count = 0;
  std::uint32_t first_active_row = 0;
  // Never decreases, and every node supports it. A node may use its features as soon as it sees it.
  FeatureVersion feature_version = kFirstFeatureVersion;

  [[nodiscard]] bool has_cells() const { return cell_count != 0; }
  // 0 without cells, and for a node that has no slot.
  [[nodiscard]] std::uint32_t get_cell(NodeId id) const {
    const NodeInfo* const node = find_node(id);
    return !has_cells() || node == nullptr || node->slot == kNoSlot ? 0 : node->slot % cell_count;
  }
  // Whether `tiles` are as many as most of a cell's, and are not all owned by `node`.
  [[nodiscard]] bool spans_cell(const TileSet& tiles, NodeId node) const {
    return 2 * tiles.count() * cell_count > kTileCount && (tiles & ~get_owned_tiles(node)).any();
  }

  [[nodiscard]] bool is_formed() const { return !tile_owners.empty(); }

  // Return null for an unknown id.
  [[nodiscard]] const NodeInfo* find_node(NodeId id) const;
  [[nodiscard]] NodeInfo* find_node(NodeId id);
  [[nodiscard]] const FeedInfo* find_feed(FeedId id) const;
  [[nodiscard]] FeedInfo* find_feed(FeedId id);

  [[nodiscard]] bool is_node_up(NodeId id) const;
  [[nodiscard]] bool is_node_overloaded(NodeId id) const;
  // Whether the node is up and not overloaded, so that waiting for it is worthwhile.
  [[nodiscard]] bool is_node_responsive(NodeId id) const {
    return is_node_up(id) && !is_node_overloaded(id);
  }
  [[nodiscard]] bool is_process_up(NodeId id, Incarnation incarnation) const;
  [[nodiscard]] std::vector<NodeId> get_up_nodes() const;
  [[nodiscard]] std::vector<NodeId> get_eligible_nodes() const;
  // Returns the lowest known memory_budget_bytes, also of nodes that are down, or UINT64_MAX.
  [[nodiscard]] std::uint64_t get_min_memory_budget() const;
  // Compares the up nodes with the other nodes, without those that are both draining and down.
  [[nodiscard]] std::strong_ordering compare_up_nodes_with_half() const;

  // Returns the leader of a feed's log or of kPublisherLog, or kNoNode.
  [[nodiscard]] NodeId get_log_leader(LogId log) const;

  // The number of copies of a closed segment or an audit record: min(3, configured nodes).
  [[nodiscard]] std::size_t get_replica_count() const;
  // Nothing is acknowledged before it is durable in this many failure domains.
  [[nodiscard]] std::size_t get_min_write_quorum() const { return get_replica_count() > 1 ? 2 : 1; }

  // These take O(kTileCount) time.
  [[nodiscard]] TileSet get_planned_tiles(NodeId id) const;
  [[nodiscard]] TileSet get_owned_tiles(NodeId id) const;
  [[nodiscard]] std::map<NodeId, TileSet> get_tiles_by_owner() const;
  [[nodiscard]] TileSet get_standby_tiles(NodeId id) const;
  // Divides `tiles` among their standbys. The key of those that have none is kNoNode.
  [[nodiscard]] std::map<NodeId, TileSet> split_by_standby(const TileSet& tiles) const;

  bool operator==(const Placement&) const = default;
};

using PlacementPtr = std::shared_ptr<const Placement>;

}  // namespace trafmat
