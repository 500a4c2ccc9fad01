#include "collector/ledger/exporter_ranges.h"

#include <gtest/gtest.h>

namespace trafmat {
namespace {

DatagramPosition make_datagram(std::uint32_t time_ms, std::uint32_t sequence,
                               std::uint64_t exporter = 1) {
  return {exporter, std::uint64_t{time_ms} << 32 | sequence};
}

TEST(ExporterRangesTest, RangeIncludesLateDatagramsAndCrossesTheWraparound) {
  ExporterRanges ranges;
  ranges.add_datagram(make_datagram(UINT32_MAX - 5, 11));
  ranges.add_datagram(make_datagram(5, 20));
  ranges.add_datagram(make_datagram(UINT32_MAX - 5, 10));

  EXPECT_FALSE(ranges.contains(make_datagram(UINT32_MAX - 5, 9)));
  EXPECT_TRUE(ranges.contains(make_datagram(UINT32_MAX - 5, 10)));
  EXPECT_TRUE(ranges.contains(make_datagram(0, 15)));
  EXPECT_TRUE(ranges.contains(make_datagram(5, 20)));
  EXPECT_FALSE(ranges.contains(make_datagram(5, 21)));
  EXPECT_FALSE(ranges.contains(make_datagram(0, 15, /*exporter=*/2)));
}

TEST(ExporterRangesTest, RestartOfAnExporterReplacesItsRange) {
  ExporterRanges ranges;
  ranges.add_datagram(make_datagram(1000, 1));
  ranges.add_datagram(make_datagram(900'000, 500));
  ranges.add_datagram(make_datagram(2000, 1));

  EXPECT_TRUE(ranges.contains(make_datagram(2000, 1)));
  EXPECT_FALSE(ranges.contains(make_datagram(3000, 2)));
}

TEST(ExporterRangesTest, RangesIntersectOnlyIfOneExporterHasACommonPosition) {
  ExporterRanges older;
  older.add_datagram(make_datagram(1, 1));
  older.add_datagram(make_datagram(5, 5));
  ExporterRanges newer;
  newer.add_datagram(make_datagram(6, 6));
  newer.add_datagram(make_datagram(3, 3, /*exporter=*/2));
  EXPECT_FALSE(older.intersects(newer));

  older.add_datagram(make_datagram(7, 7));

  EXPECT_TRUE(older.intersects(newer));
  EXPECT_TRUE(newer.intersects(older));
}

}  // namespace
}  // namespace trafmat
