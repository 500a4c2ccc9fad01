#include "tile/placement_history.h"

#include <gtest/gtest.h>

namespace trafmat {
namespace {

TEST(PlacementHistoryTest, CutsGoToThePreviousOwnersOnlyWhileThoseHoldThem) {
  constexpr Duration kTimeout = std::chrono::seconds(10);
  const TimePoint now;
  PlacementHistory history(kTimeout);
  Placement placement{.nodes = {{.id = 0, .is_up = true}, {.id = 1, .is_up = true}}};
  const auto record_owner = [&](NodeId owner, std::uint64_t valid_end) {
    placement.tile_owners.assign(kTileCount, owner);
    history.record_placement(std::make_shared<const Placement>(placement), {{0, {0, valid_end}}},
                             now);
  };
  record_owner(0, 0);
  record_owner(1, 100);
  record_owner(0, 200);
  EXPECT_EQ(history.find_placement({{0, {50, 100}}}, now)->tile_owners[0], 0U);
  EXPECT_EQ(history.find_placement({{0, {50, 150}}}, now)->tile_owners[0], 1U);
  EXPECT_EQ(history.find_placement({{0, {50, 250}}}, now), nullptr);
  EXPECT_EQ(history.find_placement({{0, {50, 100}}, {1, {0, 1}}}, now), nullptr);
  EXPECT_EQ(history.find_placement({{0, {50, 100}}}, now + kTimeout), nullptr);

  placement.nodes[1].is_up = false;
  record_owner(0, 300);
  EXPECT_EQ(history.find_placement({{0, {50, 150}}}, now), nullptr);
}

}  // namespace
}  // namespace trafmat
