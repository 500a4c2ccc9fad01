#include "feed_protocol/raw_frame.h"

#include <random>

#include "support/test_utilities.h"

namespace trafmat {
namespace {

TEST(RawFrameTest, LargeBuildWaitsForMemoryInsteadOfExceedingTheBudget) {
  constexpr std::size_t kLimitBytes = std::size_t{16} << 20;
  ServiceContext context(1, 1, kLimitBytes);
  MemoryReservation cache = context.memory.force_reserve(kLimitBytes);
  std::size_t max_used_bytes = 0;
  context.memory.add_reclaimer([&](std::size_t /*byte_count*/) {
    max_used_bytes = std::max(max_used_bytes, context.memory.get_used_bytes());
    cache = {};
  });
  const FrameBuilder builder{AnonymizationKey{}};
  const auto batch = SharedBytes::from_string(std::string(sizeof(PacketHeader) << 17, '\0'));
  EXPECT_OK(context.runtime.run_blocking(
      build_raw_frame(context, builder, PartLayout::parse({}).value(), {}, {batch})));
  EXPECT_EQ(max_used_bytes, kLimitBytes);
}

TEST(RawFrameTest, LargeFrameIsChargedUntilItIsFreed) {
  ServiceContext context(1, 1, std::size_t{1} << 20);
  const FrameBuilder builder{AnonymizationKey{}};
  std::string headers(sizeof(PacketHeader) << 14, '\0');
  std::mt19937_64 random(1);
  for (std::size_t offset = 0; offset < headers.size(); offset += sizeof(PacketHeader)) {
    store_unaligned(reinterpret_cast<std::uint8_t*>(&headers[offset]), random());
  }
  std::vector<SharedBytes> frame =
      context.runtime
          .run_blocking(build_raw_frame(context, builder, PartLayout::parse({}).value(), {},
                                        {SharedBytes::from_string(headers)}))
          .value();
  EXPECT_EQ(context.memory.get_used_bytes(), frame.front().size());
  frame.clear();
  EXPECT_TRUE(wait_until([&] { return context.memory.get_used_bytes() == 0; }));
}

}  // namespace
}  // namespace trafmat
