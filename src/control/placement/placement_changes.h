#pragma once

#include "common/result.h"
#include "control/placement/placement.h"

// Idempotent changes to the members and feeds of a Placement. They perform no I/O and leave roles
// to assign_roles(). A change that returns an Error has no effect.
namespace trafmat {

[[nodiscard]] Placement create_initial_placement(std::uint32_t node_count,
                                                 std::uint32_t feed_count);

// Adds `node`, or replaces the entry with its id, and marks it up. Keeps is_draining and
// capacity_percent. Forms the cluster if all nodes are then up.
void apply_node_join(Placement& placement, NodeInfo node);

// Forms the cluster if a majority of its nodes is up. Stopped draining nodes do not count.
void apply_startup_timeout(Placement& placement);

// Makes the receiver of each planned tile its owner.
void apply_planned_moves(Placement& placement);

Status apply_node_draining(Placement& placement, NodeId id, bool is_draining);
Status apply_node_removal(Placement& placement, NodeId id);
Status apply_feed_addition(Placement& placement, FeedId id);
Status apply_feed_retirement(Placement& placement, FeedId id);

// Returns kConflict if `version` is lower than the current one, or if it is higher and any node,
// up or down, is not known to support it.
Status apply_feature_version_raise(Placement& placement, FeatureVersion version);

}  // namespace trafmat
