#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "control/placement/placement_codec.h"
#include "support/seeds.h"
#include "unit/control/formed_placement.h"

namespace trafmat {
namespace {

// Makes any change that an operator, the failure detector or the load controller can make.
void apply_any_change(Placement& placement, std::mt19937_64& random) {
  NodeInfo& node = placement.nodes[random() % placement.nodes.size()];
  FeedInfo& feed = placement.feeds[random() % placement.feeds.size()];
  switch (random() % 10) {
    case 0:
      std::ignore = apply_node_draining(placement, node.id, !node.is_draining);
      break;
    case 1:
      node.is_up = false;
      std::ignore = apply_node_removal(placement, node.id);
      break;
    case 2:
      std::ignore = random() % 2 == 0 ? apply_feed_addition(placement, random() % 64)
                                      : apply_feed_retirement(placement, feed.id);
      break;
    case 3:
      node.is_up = false;
      break;
    case 4:
      node.reaches_etcd = !node.reaches_etcd;
      break;
    case 5:
      node.capacity_percent = 10 + (random() % 150);
      node.is_overloaded = node.capacity_percent < 50;
      break;
    case 6:
    case 7:
      feed.weight = 1 + (random() % 800);
      break;
    default:
      apply_node_join(placement,
                      {.id = static_cast<NodeId>(random() % (placement.nodes.size() + 1)),
                       .incarnation = 1,
                       .weight = static_cast<std::uint32_t>(50 + (random() % 200))});
  }
}

bool has_only_up_role_holders(const Placement& placement) {
  const auto is_up = std::bind_front(&Placement::is_node_up, &placement);
  return placement.get_up_nodes().empty() ||
         (is_up(placement.publisher) && std::ranges::all_of(placement.tile_owners, is_up) &&
          std::ranges::all_of(placement.feeds, is_up, &FeedInfo::leader));
}

// Returns whether roles stop moving once the planned moves are applied a few times.
bool reaches_fixed_point(Placement placement) {
  for (int round = 0; round < 8; ++round) {
    const Placement previous = placement;
    apply_planned_moves(placement);
    assign_roles(placement);
    if (placement == previous) {
      return placement.planned_tiles.empty();
    }
  }
  return false;
}

TEST(PlacementRandomTest, RolesStayOnUpNodesAndStopMoving) {
  for (const std::uint64_t seed : list_seeds(300)) {
    std::mt19937_64 random(seed);
    const std::vector<std::uint32_t> weights(1 + (random() % (seed % 4 == 0 ? 40 : 10)), 100);
    Placement placement = create_formed_placement(weights, 1 + (random() % 32));
    for (int step = 0; step < 16; ++step) {
      if (random() % 2 == 0) {
        apply_planned_moves(placement);
      }
      apply_any_change(placement, random);
      assign_roles(placement);
      EXPECT_TRUE(has_only_up_role_holders(placement)) << "seed=" << seed << " step=" << step;
    }
    EXPECT_TRUE(reaches_fixed_point(placement)) << "seed=" << seed;
    const Result<Placement> decoded = decode_placement(encode_placement(placement));
    EXPECT_TRUE(decoded.ok() && *decoded == placement) << "seed=" << seed;
  }
}

}  // namespace
}  // namespace trafmat
