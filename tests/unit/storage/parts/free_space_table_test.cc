#include "storage/parts/free_space_table.h"

#include <gmock/gmock.h>

namespace trafmat {
namespace {

using testing::ElementsAre;

constexpr FreeSpace kEmpty{1000, false};

class FreeSpaceTableTest : public testing::Test {
 protected:
  // Returns the weights of nodes that have a weight of 100 and have reported `spaces`.
  std::vector<std::size_t> get_weights(const std::vector<FreeSpace>& spaces, Duration age = {}) {
    PartLayout layout;
    for (NodeId node = 0; node < spaces.size(); ++node) {
      layout.nodes.push_back({.id = node, .weight = 100});
      table_.record_report(node, spaces[node], {});
    }
    const PartLayoutPtr adjusted =
        table_.adjust_weights(std::make_shared<const PartLayout>(layout), TimePoint() + age);
    std::vector<std::size_t> weights(spaces.size());
    std::ranges::transform(adjusted->nodes, weights.begin(), &PartNode::weight);
    return weights;
  }

  FreeSpaceTable table_;
};

TEST_F(FreeSpaceTableTest, EquallyFullDisksKeepTheirWeights) {
  EXPECT_THAT(get_weights({{6}, {7}, {9}, {10}, {11}, {12}}), testing::Each(100));
}

TEST_F(FreeSpaceTableTest, SmallDiskGetsLessParityAndNearlyFullDiskNoPart) {
  EXPECT_THAT(get_weights({{125, false}, {100, true}, kEmpty, kEmpty, kEmpty, kEmpty, kEmpty}),
              ElementsAre(25, 0, 100, 100, 100, 100, 100));
}

TEST_F(FreeSpaceTableTest, OnlyFullDisksReduceTheNodesBelowFive) {
  EXPECT_THAT(get_weights({{125}, {100}, kEmpty, kEmpty, kEmpty, kEmpty}),
              ElementsAre(25, 0, 100, 100, 100, 100));
  EXPECT_THAT(get_weights({{0}, {0}, {0}, {0}, {5}, kEmpty}), ElementsAre(0, 0, 0, 0, 100, 100));
}

TEST_F(FreeSpaceTableTest, NodeGetsPartsAgainOnceItsReportHasExpired) {
  EXPECT_THAT(get_weights({{0}, kEmpty, kEmpty}, FreeSpaceTable::kReportLifetime),
              testing::Each(100));
}

}  // namespace
}  // namespace trafmat
