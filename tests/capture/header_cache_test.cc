#include "capture/decoding/header_cache.h"

#include <gmock/gmock.h>

namespace trafmat {
namespace {

// Returns one header per call, with sources 1 to 3.
struct CountingSource final : HeaderSource {
  Result<std::span<const PacketHeader>> read_headers() override {
    header = {++call_count, 0, 0};
    return std::span<const PacketHeader>(&header, call_count <= 3 ? 1 : 0);
  }

  InputStatistics get_statistics() override { return {.is_truncated = call_count > 3}; }

  std::uint32_t call_count = 0;
  PacketHeader header{};
};

TEST(HeaderCacheTest, RepeatsHeadersAndFinalStatistics) {
  CountingSource source;
  const StopFlag stop = false;
  const auto cache = cache_headers(source, 3 * sizeof(PacketHeader), stop).value();
  ASSERT_NE(cache, nullptr);
  for (const std::uint32_t address : {1, 2, 3}) {
    const auto headers = cache->read_headers().value();
    ASSERT_EQ(headers.size(), 1U);
    EXPECT_EQ(headers.front(), (PacketHeader{address, 0, 0}));
  }
  EXPECT_TRUE(cache->read_headers().value().empty());
  EXPECT_TRUE(cache->get_statistics().is_truncated);
}

TEST(HeaderCacheTest, EndsOnStop) {
  CountingSource source;
  StopFlag stop = false;
  const auto cache = cache_headers(source, UINT64_MAX, stop).value();
  stop = true;
  EXPECT_TRUE(cache->read_headers().value().empty());
}

TEST(HeaderCacheTest, SourceThatExceedsTheLimitIsStillReadToItsEnd) {
  CountingSource source;
  const StopFlag stop = false;
  EXPECT_EQ(cache_headers(source, sizeof(PacketHeader), stop).value(), nullptr);
  EXPECT_EQ(source.call_count, 4U);
}

}  // namespace
}  // namespace trafmat
