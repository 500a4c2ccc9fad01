#include "layers/moves/placement_history.h"

#include <gtest/gtest.h>

#include <set>

namespace trafmat {
namespace {

// Tiles 0 and 1 move from nodes 0 and 1 to node 2 at offset 100, and to node 3 at offset 200.
class PlacementHistoryTest : public testing::Test {
 protected:
  using Owners = std::vector<NodeId>;
  static constexpr Duration kTimeout = std::chrono::seconds(10);

  PlacementHistoryTest() {
    for (NodeId id = 0; id < 4; ++id) {
      placement_.nodes.push_back({.id = id, .is_up = true});
    }
    record_owners({0, 1}, 0);
    record_owners({2, 2}, 100);
    record_owners({3, 3}, 200);
  }

  void record_owners(Owners owners, std::uint64_t valid_end) {
    placement_.tile_owners = std::move(owners);
    history_.record_placement(std::make_shared<const Placement>(placement_), {{0, {0, valid_end}}},
                              {});
  }

  [[nodiscard]] Owners find_owners(const Cut& cut, Duration delay = {},
                                   bool is_required = false) const {
    const PlacementPtr placement =
        history_.find_placement(placement_, cut, is_required, TimePoint() + delay);
    return placement ? placement->tile_owners : Owners();
  }

  const Cut first_cut_ = {{0, {50, 100}}};
  Placement placement_;
  PlacementHistory history_{kTimeout};
};

TEST_F(PlacementHistoryTest, CutsGoToTheOwnersOfTheirLastDelivery) {
  EXPECT_EQ(find_owners(first_cut_), Owners({0, 1}));
  EXPECT_EQ(find_owners({{0, {50, 150}}}), Owners({2, 2}));
  EXPECT_EQ(find_owners({{0, {50, 250}}}), Owners());
  EXPECT_EQ(find_owners({{0, {50, 100}}, {1, {0, 1}}}), Owners());
}

TEST_F(PlacementHistoryTest, OnlyRequiredWindowsGoToTheCurrentOwnersAfterTheTimeout) {
  EXPECT_EQ(find_owners(first_cut_, {}, /*is_required=*/true), Owners({0, 1}));
  EXPECT_EQ(find_owners(first_cut_, kTimeout, /*is_required=*/true), Owners());
  EXPECT_EQ(find_owners(first_cut_, 1000 * kTimeout), Owners({0, 1}));
}

TEST_F(PlacementHistoryTest, TilesOfAnUnusableOwnerGoToTheirCurrentOwnerUntilItReturns) {
  const auto update_node = [&](const NodeInfo& node) {
    placement_.nodes[1] = node;
    record_owners({3, 3}, 300);
  };
  update_node({.id = 1, .is_up = false});
  EXPECT_EQ(find_owners(first_cut_), Owners({0, 3}));
  update_node({.id = 1, .is_up = true, .is_overloaded = true});
  EXPECT_EQ(find_owners(first_cut_, {}, /*is_required=*/true), Owners({0, 3}));
  EXPECT_EQ(find_owners(first_cut_), Owners({0, 1}));
  update_node({.id = 1, .incarnation = 7, .is_up = true, .is_draining = true});
  EXPECT_EQ(find_owners(first_cut_), Owners({0, 1}));
  EXPECT_EQ(find_owners(first_cut_, kTimeout), Owners({0, 3}));
}

TEST_F(PlacementHistoryTest, MoveThatIsNotRecordedYetLeavesTheTilesWithTheirOwners) {
  placement_.tile_owners = {0, 1};
  ++placement_.version;
  EXPECT_EQ(find_owners({{0, {50, 250}}}), Owners({3, 3}));
  placement_.nodes[3].is_up = false;
  EXPECT_EQ(find_owners({{0, {0, get_window_size(kMaxLevel)}}}), Owners({0, 1}));
}

TEST_F(PlacementHistoryTest, OneSubstituteReadsTheLostTilesOfASmallCut) {
  const std::uint64_t end = get_window_size(kMaxLevel);
  placement_.nodes[3].is_up = false;
  record_owners({0, 1}, end);
  EXPECT_EQ(find_owners({{0, {0, end}}}), Owners({0, 1}));
  std::set<Owners> choices;
  for (std::uint64_t index = 0; index < 64; ++index) {
    choices.insert(find_owners({{0, get_window_range(kMinLevel, index)}}));
  }
  EXPECT_EQ(choices, (std::set<Owners>{{0, 0}, {1, 1}}));
}

}  // namespace
}  // namespace trafmat
