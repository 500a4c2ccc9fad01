#include "tile/load_shedder.h"

#include <gtest/gtest.h>

namespace trafmat {
namespace {

using namespace std::chrono_literals;

constexpr NodePressure kPeerPressure{.delivery_seconds = 0.03, .cpu_utilization = 0.7};

double run_intervals(LoadShedder& shedder, int interval_count, Duration round_trip_time,
                     double cpu_utilization, std::size_t byte_count = 10 << 20) {
  for (int interval = 0; interval < interval_count; ++interval) {
    shedder.record_delivery(byte_count, round_trip_time, kPeerPressure);
    shedder.update_share(cpu_utilization);
  }
  return shedder.get_share();
}

TEST(LoadShedderTest, NodeAsLoadedAsItsPeersOrNearlyIdleShedsNothing) {
  LoadShedder shedder(0.9);
  EXPECT_EQ(run_intervals(shedder, 20, 35ms, 0.72), 0);
  EXPECT_EQ(run_intervals(shedder, 20, 500ms, 1.0, 1000), 0);
  EXPECT_FALSE(shedder.should_shed());
}

TEST(LoadShedderTest, SlowNetworkOrProcessorShedsQuicklyAndRecoversSlowly) {
  for (const auto& [round_trip_time, cpu_utilization] : {std::pair(200ms, 0.7), {30ms, 0.9}}) {
    LoadShedder shedder(0.9);
    EXPECT_DOUBLE_EQ(run_intervals(shedder, 8, round_trip_time, cpu_utilization), 0.9);
    EXPECT_GT(run_intervals(shedder, 20, 30ms, 0.7), 0.5);
    EXPECT_EQ(run_intervals(shedder, 100, 30ms, 0.7), 0);
  }
}

TEST(LoadShedderTest, ProcessorShedsFasterNearSaturation) {
  LoadShedder busy_shedder(0.9);
  LoadShedder saturated_shedder(0.9);
  EXPECT_EQ(run_intervals(busy_shedder, 20, 30ms, 0.7), 0);
  EXPECT_EQ(run_intervals(saturated_shedder, 20, 30ms, 0.7), 0);
  EXPECT_LT(run_intervals(busy_shedder, 8, 30ms, 0.8), 0.25);
  EXPECT_DOUBLE_EQ(run_intervals(saturated_shedder, 6, 30ms, 0.9), 0.9);
}

}  // namespace
}  // namespace trafmat
