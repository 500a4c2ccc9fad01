#include "layers/reading/scan_demand.h"

#include <gtest/gtest.h>

namespace trafmat {
namespace {

TEST(ScanDemandTest, RebuildTilesAreTheUnionOfRecentRequests) {
  ScanDemand demand;
  const TimePoint start_time;
  const Duration step = ScanDemand::kRebuildTimeout / 2;
  demand.record_rebuild(0b0011, start_time);
  demand.record_rebuild(0b0110, start_time + step);
  EXPECT_EQ(demand.choose_scan_tiles({}, start_time + step), TileSet(0b0111));
  EXPECT_EQ(demand.choose_scan_tiles({}, start_time + 2 * step), TileSet(0b0110));
  EXPECT_TRUE(demand.choose_scan_tiles({}, start_time + 3 * step).none());
}

TEST(ScanDemandTest, MostTilesAreRoundedUpToAll) {
  ScanDemand demand;
  const TileSet upper_half = get_all_tiles() << kTileCount / 2;
  demand.record_rebuild(upper_half, {});
  EXPECT_EQ(demand.choose_scan_tiles({}, {}), upper_half);
  EXPECT_TRUE(demand.choose_scan_tiles(0b0001, {}).all());
}

TEST(ScanDemandTest, ScanIsCompleteOnceEachOfItsTilesWasServed) {
  ScanDemand demand;
  const LayerKey scan{0, get_window_range(22, 0), 0b0111};
  EXPECT_FALSE(demand.record_served_tiles(scan, 0b0011));
  EXPECT_FALSE(demand.record_served_tiles(scan, 0b0011));
  EXPECT_FALSE(demand.record_served_tiles({1, scan.range, scan.tiles}, 0b0100));
  EXPECT_TRUE(demand.record_served_tiles(scan, 0b0100));
  EXPECT_FALSE(demand.record_served_tiles(scan, 0b0100));
}

TEST(ScanDemandTest, RebuildLastsWhileItsRequestIsQueued) {
  ScanDemand demand;
  const TimePoint end_time = TimePoint() + 10 * ScanDemand::kRebuildTimeout;
  demand.begin_request(0b0110);
  demand.begin_request(0b0110);
  demand.end_request(0b0110, {});
  EXPECT_EQ(demand.choose_scan_tiles(0b0001, end_time), TileSet(0b0111));
  demand.end_request(0b0110, end_time);
  EXPECT_EQ(demand.choose_scan_tiles({}, end_time), TileSet(0b0110));
  EXPECT_TRUE(demand.choose_scan_tiles({}, end_time + ScanDemand::kRebuildTimeout).none());
}

}  // namespace
}  // namespace trafmat
