#include "cluster/node_weight.h"

#include <gtest/gtest.h>

#include "cluster/placement.h"

namespace trafmat {
namespace {

TEST(NodeWeightTest, WeightIsPositiveWithoutThroughput) { EXPECT_EQ(measure_node_weight(0), 1U); }

TEST(NodeWeightTest, OneThreadIsNotMistakenForALargeMachine) {
  const std::uint32_t weight = measure_node_weight(1);
  RecordProperty("weight", static_cast<int>(weight));
  EXPECT_LT(weight, 20 * kDefaultNodeWeight);
}

}  // namespace
}  // namespace trafmat
