#include "control/placement/placement_changes.h"
#include "control/placement/placement_codec.h"
#include "control/placement/placement_deltas.h"
#include "control/placement/role_assignment.h"
#include "fuzz/fuzz_target.h"

// An input is read as a placement, and as a delta from a placement of three nodes.
namespace trafmat {
namespace {

Placement make_placement(std::uint32_t node_count) {
  Placement placement = create_initial_placement(node_count, 2);
  for (NodeId id = 0; id < node_count; ++id) {
    apply_node_join(placement, {.id = id,
                                .rpc_address = fmt::format("192.0.2.{}:1", id),
                                .incarnation = 1,
                                .max_cell_count = 2});
  }
  assign_roles(placement);
  placement.version = node_count;
  return placement;
}

}  // namespace

std::vector<std::string> make_seed_inputs() {
  PlacementDeltas deltas(make_placement(3));
  deltas.add_placement(make_placement(5));
  return {encode_placement(create_initial_placement(1, 1)).SerializeAsString(),
          encode_placement(make_placement(5)).SerializeAsString(),
          deltas.encode_delta(3).SerializeAsString(), deltas.encode_delta(0).SerializeAsString()};
}

void test_input(ByteSpan input) {
  const google::protobuf::LogSilencer log_silencer;
  static const Placement kBase = make_placement(3);
  static const PlacementDeltas kReceiver(kBase);
  const auto size = static_cast<int>(input.size());
  if (wire::PlacementDelta delta; delta.ParseFromArray(input.data(), size)) {
    const Result<Placement> placement = kReceiver.decode_delta(delta);
    TRAFMAT_CHECK(placement.ok() || placement.error().code == ErrorCode::kCorrupt ||
                  placement.error().code == ErrorCode::kNotFound);
  }
  wire::ClusterPlacement message;
  if (!message.ParseFromArray(input.data(), size)) {
    return;
  }
  const Result<Placement> placement = decode_placement(message);
  if (!placement || placement->version <= kBase.version) {
    return;
  }
  PlacementDeltas sender = kReceiver;
  sender.add_placement(*placement);
  TRAFMAT_CHECK(kReceiver.decode_delta(sender.encode_delta(kBase.version)).value() == *placement);
  for (const NodeInfo& node : placement->nodes) {
    TRAFMAT_CHECK(placement->get_cell(node.id) < std::max(placement->cell_count, 1U));
    std::ignore = placement->split_by_standby(placement->get_owned_tiles(node.id));
  }
}

}  // namespace trafmat
