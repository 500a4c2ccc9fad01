#include <gtest/gtest.h>

#include "storage/log/log_config.h"
#include "storage/log/maintenance/maintenance_pacer.h"
#include "storage/log/maintenance/rate_limiter.h"

namespace trafmat {
namespace {

TEST(LongRetentionTest, ThirtyDaysAtTheFullRateNeedFewSegments) {
  constexpr std::uint64_t kFeedCount = 64;
  constexpr std::uint64_t kFeedBytes = 1'840'000'000ULL * 30 * 86'400 / kFeedCount;
  const LogConfig config;
  EXPECT_EQ(choose_max_stored_bytes(config, std::uint64_t{16} << 30), config.segment_bytes);
  std::uint64_t segment_count = 0;
  for (std::uint64_t log_bytes = 0; log_bytes < kFeedBytes; segment_count += kFeedCount) {
    log_bytes += choose_max_stored_bytes(config, log_bytes);
  }
  EXPECT_LT(segment_count, 170'000U);
}

TEST(LongRetentionTest, RatesFollowTheStoredBytesAndTheSpareCapacity) {
  constexpr std::uint64_t kStoredBytes = 10 * MaintenancePacer::kBaseBytes;
  const auto factor = std::make_shared<std::atomic<double>>(1);
  MaintenancePacer pacer;
  EXPECT_EQ(pacer.update_factor(MaintenancePacer::kBaseBytes, false), 1);
  for (int index = 0; index < 100; ++index) {
    *factor = pacer.update_factor(kStoredBytes, false);
  }
  EXPECT_EQ(*factor, 10);
  RateLimiter limiter(1000, factor);
  const TimePoint now = TimePoint() + std::chrono::hours(1);
  std::ignore = limiter.charge_bytes(10'000, now);
  EXPECT_EQ(limiter.charge_bytes(10'000, now), std::chrono::seconds(1));
  EXPECT_EQ(pacer.update_factor(kStoredBytes, true), 5);
  for (int index = 0; index < 10; ++index) {
    *factor = pacer.update_factor(kStoredBytes, true);
  }
  EXPECT_EQ(*factor, 1);
}

}  // namespace
}  // namespace trafmat
