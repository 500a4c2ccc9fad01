#include "control/placement/placement_codec.h"

#include <algorithm>
#include <functional>

namespace trafmat {
namespace {

template <typename Entry>
bool has_increasing_ids(const std::vector<Entry>& entries) {
  return std::ranges::adjacent_find(entries, std::greater_equal(), &Entry::id) == entries.end();
}

void encode_standby_runs(const std::vector<NodeId>& standbys, wire::ClusterPlacement& message) {
  for (auto begin = standbys.begin(); begin != standbys.end();) {
    const auto end = std::find_if(begin, standbys.end(), [&](NodeId id) { return id != *begin; });
    message.add_standby_runs(end - begin);
    message.add_standby_runs(*begin + 1);
    begin = end;
  }
}

Result<std::vector<NodeId>> decode_standby_runs(const wire::ClusterPlacement& message) {
  std::vector<NodeId> standbys;
  int index = 0;
  for (; index + 1 < message.standby_runs_size() &&
         message.standby_runs(index) <= kTileCount - standbys.size();
       index += 2) {
    standbys.insert(standbys.end(), message.standby_runs(index),
                    message.standby_runs(index + 1) - 1);
  }
  if (index != message.standby_runs_size() || (index > 0 && standbys.size() != kTileCount)) {
    return make_error(ErrorCode::kCorrupt,
                      "standby_runs of placement version={} do not have tile_count={}",
                      message.version(), kTileCount);
  }
  return standbys;
}

}  // namespace

wire::PlacementNode encode_node_info(const NodeInfo& node) {
  wire::PlacementNode message;
  message.set_id(node.id);
  message.set_rpc_address(node.rpc_address);
  message.set_http_address(node.http_address);
  message.set_incarnation(node.incarnation);
  message.set_is_up(node.is_up);
  message.set_is_draining(node.is_draining);
  message.set_reaches_etcd(node.reaches_etcd);
  message.set_weight(node.weight);
  message.set_capacity_percent(node.capacity_percent);
  message.set_load_percent(node.load_percent);
  message.set_is_overloaded(node.is_overloaded);
  message.set_zone(node.zone);
  message.set_max_cell_count(node.max_cell_count);
  message.set_min_feature_version(node.feature_versions.minimum);
  message.set_max_feature_version(node.feature_versions.maximum);
  message.set_memory_budget_bytes(node.memory_budget_bytes);
  if (node.slot != kNoSlot) {
    message.set_slot(node.slot);
  }
  return message;
}

Result<NodeInfo> decode_node_info(const wire::PlacementNode& message) {
  if (message.id() >= kMaxNodeCount || message.weight() == 0 || message.capacity_percent() == 0) {
    return make_error(ErrorCode::kCorrupt,
                      "invalid placement entry: node={}, weight={}, capacity_percent={}",
                      message.id(), message.weight(), message.capacity_percent());
  }
  return NodeInfo{
      .id = message.id(),
      .rpc_address = message.rpc_address(),
      .http_address = message.http_address(),
      .incarnation = message.incarnation(),
      .is_up = message.is_up(),
      .is_draining = message.is_draining(),
      .reaches_etcd = message.reaches_etcd(),
      .weight = message.weight(),
      .capacity_percent = message.capacity_percent(),
      .load_percent = message.load_percent(),
      .is_overloaded = message.is_overloaded(),
      .zone = message.zone(),
      .max_cell_count = message.max_cell_count(),
      .slot = message.has_slot() ? message.slot() : kNoSlot,
      .feature_versions = {message.min_feature_version(), message.max_feature_version()},
      .memory_budget_bytes = message.memory_budget_bytes()};
}

wire::ClusterPlacement encode_placement(const Placement& placement) {
  wire::ClusterPlacement message;
  message.set_version(placement.version);
  for (const NodeInfo& node : placement.nodes) {
    *message.add_nodes() = encode_node_info(node);
  }
  for (const FeedInfo& feed : placement.feeds) {
    wire::PlacementFeed& entry = *message.add_feeds();
    entry.set_id(feed.id);
    entry.set_leader(feed.leader);
    entry.set_is_retired(feed.is_retired);
    entry.set_is_initial(feed.is_initial);
    entry.set_weight(feed.weight);
    entry.set_is_pinned(feed.is_pinned);
  }
  message.set_publisher(placement.publisher);
  message.mutable_tile_owners()->Add(placement.tile_owners.begin(), placement.tile_owners.end());
  message.mutable_displaced_tiles()->insert(placement.displaced_tiles.begin(),
                                            placement.displaced_tiles.end());
  message.mutable_planned_tiles()->insert(placement.planned_tiles.begin(),
                                          placement.planned_tiles.end());
  encode_standby_runs(placement.tile_standbys, message);
  message.set_writer(placement.writer);
  message.set_cell_count(placement.cell_count);
  message.set_active_row_count(placement.active_row_count);
  message.set_first_active_row(placement.first_active_row);
  message.set_feature_version(placement.feature_version);
  return message;
}

Result<Placement> decode_placement(const wire::ClusterPlacement& message) {
  Placement placement{
      .version = message.version(),
      .publisher = message.publisher(),
      .tile_owners = {message.tile_owners().begin(), message.tile_owners().end()},
      .displaced_tiles = {message.displaced_tiles().begin(), message.displaced_tiles().end()},
      .planned_tiles = {message.planned_tiles().begin(), message.planned_tiles().end()},
      .writer = message.writer(),
      .cell_count = message.cell_count(),
      .active_row_count = message.active_row_count(),
      .first_active_row = message.first_active_row(),
      .feature_version = std::max(message.feature_version(), kFirstFeatureVersion)};
  TRAFMAT_ASSIGN(placement.tile_standbys, decode_standby_runs(message));
  for (const wire::PlacementNode& node : message.nodes()) {
    TRAFMAT_ASSIGN(placement.nodes.emplace_back(), decode_node_info(node));
  }
  for (const wire::PlacementFeed& feed : message.feeds()) {
    placement.feeds.push_back({feed.id(), feed.leader(), feed.is_retired(), feed.is_initial(),
                               feed.weight(), feed.is_pinned()});
  }
  if (!has_increasing_ids(placement.nodes) || !has_increasing_ids(placement.feeds) ||
      placement.cell_count > kMaxNodeCount ||
      (placement.is_formed() && placement.tile_owners.size() != kTileCount) ||
      placement.displaced_tiles.lower_bound(kTileCount) != placement.displaced_tiles.end() ||
      placement.planned_tiles.lower_bound(placement.tile_owners.size()) !=
          placement.planned_tiles.end()) {
    return make_error(ErrorCode::kCorrupt, "placement version={} has unsorted ids or invalid tiles",
                      placement.version);
  }
  return placement;
}

}  // namespace trafmat
