#include "control/placement/placement_changes.h"

#include <algorithm>
#include <utility>

#include "control/placement/standby_assignment.h"

namespace trafmat {

Placement create_initial_placement(std::uint32_t node_count, std::uint32_t feed_count) {
  Placement placement{.version = 1};
  for (NodeId id = 0; id < node_count; ++id) {
    placement.nodes.push_back({.id = id});
  }
  for (FeedId id = 0; id < feed_count; ++id) {
    placement.feeds.push_back({.id = id});
  }
  return placement;
}

void apply_node_join(Placement& placement, NodeInfo node) {
  node.is_up = true;
  const auto position = std::ranges::lower_bound(placement.nodes, node.id, {}, &NodeInfo::id);
  if (position != placement.nodes.end() && position->id == node.id) {
    node.is_draining = position->is_draining;
    node.capacity_percent = position->capacity_percent;
    node.is_overloaded = position->is_overloaded;
    node.slot = position->slot;
    *position = std::move(node);
  } else {
    placement.nodes.insert(position, std::move(node));
  }
  if (std::ranges::all_of(placement.nodes, &NodeInfo::is_up)) {
    placement.tile_owners.resize(kTileCount, kNoNode);
  }
}

void apply_startup_timeout(Placement& placement) {
  if (placement.compare_up_nodes_with_half() > 0) {
    placement.tile_owners.resize(kTileCount, kNoNode);
  }
}

void apply_planned_moves(Placement& placement) {
  placement.tile_standbys.resize(placement.tile_owners.size(), kNoNode);
  for (const auto& [tile, receiver] : std::exchange(placement.planned_tiles, {})) {
    const NodeId donor = std::exchange(placement.tile_owners[tile], receiver);
    // Both have the layers already, but a slow donor should not get further work.
    if (NodeId& standby = placement.tile_standbys[tile];
        standby == receiver || standby == kNoNode ||
        placement.find_node(donor)->capacity_percent >= kMinFullCapacityPercent) {
      standby = donor;
    }
  }
}

Status apply_node_draining(Placement& placement, NodeId id, bool is_draining) {
  NodeInfo* node = placement.find_node(id);
  if (node == nullptr) {
    return make_error(ErrorCode::kNotFound, "node={} does not exist", id);
  }
  const std::size_t remaining_count = std::ranges::count_if(
      placement.nodes,
      [id](const NodeInfo& other) { return other.id != id && !other.is_draining; });
  if (is_draining && remaining_count < placement.get_replica_count()) {
    return make_error(ErrorCode::kConflict,
                      "draining node={} would leave {} nodes for {} replicas; add a node first", id,
                      remaining_count, placement.get_replica_count());
  }
  node->is_draining = is_draining;
  return {};
}

Status apply_node_removal(Placement& placement, NodeId id) {
  const NodeInfo* node = placement.find_node(id);
  if (node != nullptr && (node->is_up || !node->is_draining)) {
    return make_error(ErrorCode::kConflict, "node={} must be drained and stopped before removal",
                      id);
  }
  std::erase_if(placement.nodes, [id](const NodeInfo& entry) { return entry.id == id; });
  return {};
}

Status apply_feed_addition(Placement& placement, FeedId id) {
  if (id >= kMaxFeedCount) {
    return make_error(ErrorCode::kInvalidArgument, "feed={} must be less than {}", id,
                      kMaxFeedCount);
  }
  const FeedInfo* feed = placement.find_feed(id);
  if (feed == nullptr) {
    placement.feeds.insert(std::ranges::lower_bound(placement.feeds, id, {}, &FeedInfo::id),
                           {.id = id, .is_initial = false});
  } else if (feed->is_retired) {
    return make_error(ErrorCode::kConflict, "feed={} is retired, and its id cannot be reused", id);
  }
  return {};
}

Status apply_feed_retirement(Placement& placement, FeedId id) {
  FeedInfo* feed = placement.find_feed(id);
  if (feed == nullptr) {
    return make_error(ErrorCode::kNotFound, "feed={} does not exist", id);
  }
  feed->is_retired = true;
  return {};
}

Status apply_feature_version_raise(Placement& placement, FeatureVersion version) {
  if (version < placement.feature_version) {
    return make_error(ErrorCode::kConflict, "feature_version={} cannot be lowered to {}",
                      placement.feature_version, version);
  }
  std::vector<const NodeInfo*> lacking_nodes;
  for (const NodeInfo& node : placement.nodes) {
    if (!node.feature_versions.contains_version(version)) {
      lacking_nodes.push_back(&node);
    }
  }
  if (version > placement.feature_version && !lacking_nodes.empty()) {
    const NodeInfo& first = *lacking_nodes.front();
    const FeatureVersionRange range = first.feature_versions;
    return make_error(
        ErrorCode::kConflict,
        "feature_version={} is not supported by {} of {} nodes: node={} {}. Start each with a "
        "release that supports it, or remove it",
        version, lacking_nodes.size(), placement.nodes.size(), first.id,
        range.is_known() ? fmt::format("supports [{}, {}]", range.minimum, range.maximum)
                         : "has not joined yet");
  }
  placement.feature_version = version;
  return {};
}

}  // namespace trafmat
