#include "storage/log/leader/node_selector.h"

#include <gmock/gmock.h>

namespace trafmat {
namespace {

TEST(NodeSelectorTest, OverloadedNodesAreReadAfterOtherUpNodes) {
  const Placement placement{.nodes = {{.id = 0},
                                      {.id = 1, .is_up = true, .is_overloaded = true},
                                      {.id = 2, .is_up = true, .is_overloaded = true},
                                      {.id = 3, .is_up = true},
                                      {.id = 4, .is_up = true}}};
  std::vector<NodeId> nodes = {0, 1, 2, 3, 4};
  sort_by_proximity(nodes, 4, placement);
  EXPECT_THAT(nodes, testing::ElementsAre(4, 3, 1, 2, 0));
}

}  // namespace
}  // namespace trafmat
