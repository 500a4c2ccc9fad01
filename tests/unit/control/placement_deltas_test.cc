#include "control/placement/placement_deltas.h"

#include <gmock/gmock.h>

#include <random>

#include "control/placement/placement_changes.h"
#include "control/placement/placement_codec.h"
#include "control/placement/role_assignment.h"
#include "support/test_utilities.h"

namespace trafmat {
namespace {

Placement make_large_placement() {
  std::mt19937_64 random(1);
  Placement placement = create_initial_placement(400, 64);
  for (NodeId id = 0; id < 400; ++id) {
    apply_node_join(placement, {.id = id,
                                .rpc_address = fmt::format("host-{}.example:7501", id),
                                .http_address = fmt::format("host-{}.example:7500", id),
                                .incarnation = random()});
  }
  assign_roles(placement);
  return placement;
}

Placement mark_down(Placement placement, NodeId node) {
  placement.find_node(node)->is_up = false;
  assign_roles(placement);
  ++placement.version;
  return placement;
}

TEST(PlacementDeltasTest, DeltaOfOneFailureIsUnderAFiftiethOfThePlacement) {
  Placement placement = make_large_placement();
  PlacementDeltas sender(placement);
  PlacementDeltas receiver(placement);
  for (NodeId node = 0; node < 400; node += 10) {
    placement = mark_down(placement, node);
    sender.add_placement(placement);
    const wire::PlacementDelta& delta = sender.encode_delta(placement.version - 1);
    EXPECT_LT(50 * delta.ByteSizeLong(), encode_placement(placement).ByteSizeLong());
    const Result<Placement> decoded = receiver.decode_delta(delta);
    ASSERT_OK(decoded);
    ASSERT_EQ(*decoded, placement);
    receiver.add_placement(*decoded);
  }
}

TEST(PlacementDeltasTest, ReceiverCatchesUpFromAnyEarlierVersion) {
  const Placement first = make_large_placement();
  const PlacementDeltas receiver(first);
  PlacementDeltas sender(first);
  Placement placement = first;
  for (NodeId node = 0; node < 20; ++node) {
    placement = mark_down(placement, node);
    sender.add_placement(placement);
    EXPECT_EQ(receiver.decode_delta(sender.encode_delta(first.version)).value(), placement);
  }
  EXPECT_EQ(sender.encode_delta(first.version).base_version(), 0U);
}

TEST(PlacementDeltasTest, MissingOrDifferentBaseAndDamagedFrameAreRefused) {
  const Placement first = make_large_placement();
  const Placement second = mark_down(first, 1);
  PlacementDeltas sender(second);
  sender.add_placement(mark_down(second, 2));
  wire::PlacementDelta delta = sender.encode_delta(second.version);
  EXPECT_EQ(PlacementDeltas(first).decode_delta(delta).error().code, ErrorCode::kNotFound);
  EXPECT_EQ(PlacementDeltas(mark_down(first, 3)).decode_delta(delta).error().code,
            ErrorCode::kCorrupt);
  delta.mutable_frame()->resize(3);
  EXPECT_EQ(sender.decode_delta(delta).error().code, ErrorCode::kCorrupt);
}

}  // namespace
}  // namespace trafmat
