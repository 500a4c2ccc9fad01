#include "layers/reading/scan_client.h"

#include <gtest/gtest.h>

#include <set>

#include "control/placement/leader_assignment.h"

namespace trafmat {
namespace {

TEST(ScanClientTest, LaggingOwnersAreNotAskedFirstForScansOfParts) {
  constexpr NodeId kNodeCount = 12;
  constexpr NodeId kLaggingCount = 3;
  Placement placement;
  for (NodeId node = 0; node < kNodeCount; ++node) {
    NodeInfo& info = placement.nodes.emplace_back();
    info.id = node;
    info.load_percent = node < kLaggingCount ? kLaggingLoadPercent : info.load_percent;
  }
  for (std::size_t tile = 0; tile < kTileCount; ++tile) {
    placement.tile_owners.push_back(static_cast<NodeId>(tile % kNodeCount));
  }

  std::set<NodeId> first_nodes;
  for (FeedId feed = 0; feed < 256; ++feed) {
    first_nodes.insert(
        choose_part_scanners(placement, {feed, {0, 1 << 20}, get_all_tiles()}).at(0));
  }

  EXPECT_EQ(*first_nodes.begin(), kLaggingCount);
  EXPECT_EQ(first_nodes.size(), kNodeCount - kLaggingCount);
}

}  // namespace
}  // namespace trafmat
