#pragma once

#include "common/result.h"
#include "control/placement/placement.h"
#include "protocol/cluster.pb.h"

// Conversions between a Placement and its protobuf form. Decoding returns kCorrupt for values that
// violate the invariants in placement.h.
namespace trafmat {

[[nodiscard]] wire::PlacementNode encode_node_info(const NodeInfo& node);
Result<NodeInfo> decode_node_info(const wire::PlacementNode& message);

[[nodiscard]] wire::ClusterPlacement encode_placement(const Placement& placement);
Result<Placement> decode_placement(const wire::ClusterPlacement& message);

}  // namespace trafmat
