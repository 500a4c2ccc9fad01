#include <array>

#include "layers/reading/part_rows.h"
#include "unit/layers/tile_expectations.h"

namespace trafmat {
namespace {

constexpr std::uint64_t kFrameSize = kSplitWindow / 2 + 5000;
constexpr const char* kCellReads = R"(rpc_requests_total{method="tile.read_cell"})";

// The cells are {0, 2, 4, 6} and {1, 3, 5, 7}, and the holders are 0 and 1.
class CellTilesTest : public testing::Test {
 protected:
  CellTilesTest() { cluster_.set_layout(cluster_.get_current_layout()); }

  void expect_exact_on_node(NodeId node, const Cut& cut) {
    const auto layers = cluster_.acquire_layers(node, cut, get_all_tiles());
    ASSERT_OK(layers);
    EXPECT_EQ(compute_fingerprint(*layers), cluster_.compute_expected(cut));
  }

  TileCluster cluster_{{.node_count = 8, .max_cell_count = 2}};
};

TEST_F(CellTilesTest, FrameHasOnePartPerCellAndOwnersGetWindowsWithoutTheLog) {
  EXPECT_EQ(cluster_.get_current_layout()->get_splitter()->get_part_count(), 2);
  cluster_.set_log_readable(false);
  cluster_.commit_packets(0, 4 * kFrameSize, kFrameSize);
  wait_for_owners(cluster_, 2 * kSplitWindow);
  expect_exact_on_owners(cluster_, {{0, {0, 2 * kSplitWindow}}});
}

TEST_F(CellTilesTest, DeliveryErasesTheWindowsBelowTheRetentionFloor) {
  cluster_.commit_packets(0, 4 * kFrameSize, kFrameSize);
  wait_for_owners(cluster_, 2 * kSplitWindow);
  cluster_.set_valid_floor(kSplitWindow);
  cluster_.commit_packets(0, 6 * kFrameSize, kFrameSize);
  wait_for_owners(cluster_, 3 * kSplitWindow);

  cluster_.set_log_readable(false);
  expect_exact_on_owners(cluster_, {{0, {kSplitWindow, 3 * kSplitWindow}}});
  EXPECT_EQ(cluster_.get_service(5).get_status().layer_count, 2);
}

TEST_F(CellTilesTest, SmallCutTakesOneRequestPerCellAndNoScan) {
  cluster_.commit_packets(0, 3 * kFrameSize, kFrameSize);
  wait_for_owners(cluster_, kSplitWindow);
  cluster_.set_log_readable(false);
  expect_exact_on_node(5, {{0, {kSmallestWindow, 3 * kFrameSize}}});
  EXPECT_EQ(cluster_.sum_counters(kCellReads), 2);
  EXPECT_EQ(cluster_.sum_counters(kScanRequests), 0);
}

TEST_F(CellTilesTest, WindowsOfWholeFramesAndOtherLayoutsAreAssembledWithoutTheLog) {
  Placement outdated = cluster_.get_placement();
  outdated.first_active_row = 2;
  const PartLayoutPtr other_row =
      PartLayout::parse(make_part_layout(std::make_shared<Placement>(outdated), 0)).value();
  outdated.cell_count = 0;  // As in the releases without cells.
  const std::array<PartLayoutPtr, 4> layouts = {
      cluster_.get_current_layout(), other_row, nullptr,
      PartLayout::parse(make_part_layout(std::make_shared<Placement>(outdated), 0)).value()};
  cluster_.set_log_readable(false);
  for (std::size_t index = 0; index < 12; ++index) {
    cluster_.set_layout(layouts.at(index % layouts.size()));
    cluster_.commit_packets(0, (index + 1) * 270'000);
  }
  wait_for_owners(cluster_, 3 * kSplitWindow);
  expect_exact_on_owners(cluster_, {{0, {0, 3 * kSplitWindow}}});

  cluster_.set_log_readable(true);
  expect_exact_on_node(3, {{0, {kSmallestWindow, 20 * kSmallestWindow}}});
  expect_exact_on_owners(cluster_, {{0, {kSmallestWindow, 20 * kSmallestWindow}}});
}

TEST_F(CellTilesTest, WindowThatSpansTheFailureOfItsHolderIsRebuilt) {
  cluster_.commit_packets(0, 3 * kFrameSize, kFrameSize);
  wait_for_owners(cluster_, kSplitWindow);
  cluster_.stop_node(1);
  cluster_.set_layout(cluster_.get_current_layout());
  cluster_.commit_packets(0, 6 * kFrameSize, kFrameSize);
  wait_for_owners(cluster_, 3 * kSplitWindow);
  expect_exact_on_node(2, {{0, {kSmallestWindow, 6 * kFrameSize}}});
  cluster_.set_log_readable(false);
  expect_exact_on_owners(cluster_, {{0, {0, 3 * kSplitWindow}}});
}

TEST_F(CellTilesTest, RestartedNodeLearnsTheRowOfASilentFeed) {
  cluster_.commit_packets(0, 3 * kFrameSize, kFrameSize);
  wait_for_owners(cluster_, kSplitWindow);
  cluster_.stop_node(7);
  cluster_.start_node(7);
  wait_for_owners(cluster_, kSplitWindow);
  EXPECT_EQ(cluster_.get_service(7).find_part_row({0, {0, kSplitWindow}}), 0);
}

TEST(PartRowsTest, OffsetsOutsideTheRecordedWindowsCountAsTheNearestOne) {
  PartRows rows;
  EXPECT_EQ(rows.find_row(0, {0, 10}), std::nullopt);
  rows.record_window(0, {10, 20}, 3);
  rows.record_window(0, {20, 30}, std::nullopt);
  rows.record_window(0, {40, 50}, 4);
  rows.record_window(0, {30, 40}, 5);
  EXPECT_EQ(
      rows.list_segments(0, {5, 60}),
      (std::vector<PartRows::Segment>{{{5, 20}, 3}, {{20, 40}, std::nullopt}, {{40, 60}, 4}}));
  EXPECT_EQ(rows.find_row(0, {0, 25}), 3);
}

}  // namespace
}  // namespace trafmat
