#include "collector/writer/frame_sizer.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <vector>

namespace trafmat {
namespace {

using namespace std::chrono_literals;
using testing::Each;

constexpr std::uint64_t kBatchSize = 8192;
constexpr double kBackboneBytesPerHeader = 0.75;

// Submits a feed in bursts of 20 ms for 20 s. Returns the packet counts of the frames after the
// first second, rounded to multiples of 2^17.
std::vector<std::uint64_t> list_frame_sizes(double packets_per_second, double bytes_per_header,
                                            const FeedWriterConfig& config = {
                                                .max_buffered_headers = UINT64_MAX}) {
  FrameSizer sizer(config);
  std::vector<std::uint64_t> sizes;
  const TimePoint start_time = TimePoint() + 1h;
  TimePoint open_time;
  OffsetRange frame;
  for (TimePoint now = start_time; now < start_time + 20s; now += 20ms) {
    const auto close_frame = [&] {
      sizer.record_encoding(frame.size(), frame.size() * bytes_per_header);
      if (now > start_time + 1s) {
        sizes.push_back(align_to_window(frame.size() + get_window_size(16), 17));
      }
      frame.begin = frame.end;
    };
    if (!frame.empty() && now > open_time + config.max_batch_delay) {
      close_frame();
    }
    while (frame.end + kBatchSize <= packets_per_second * to_seconds(now - start_time)) {
      if (frame.empty()) {
        sizer.open_frame(frame.begin, open_time = now);
      }
      frame.end += kBatchSize;
      if (sizer.ends_frame({frame.end - kBatchSize, frame.end}, now)) {
        close_frame();
      }
    }
  }
  EXPECT_GT(sizes.size(), 50);
  return sizes;
}

TEST(FrameSizerTest, EndsAtTheHighestBoundaryWithinTheDelay) {
  EXPECT_THAT(list_frame_sizes(6e6, kBackboneBytesPerHeader), Each(1 << 20));
  EXPECT_THAT(list_frame_sizes(12.5e6, kBackboneBytesPerHeader), Each(1 << 21));
  EXPECT_THAT(list_frame_sizes(20e6, kBackboneBytesPerHeader), Each(1 << 22));
  EXPECT_THAT(list_frame_sizes(100e6, kBackboneBytesPerHeader), Each(1 << 22));
}

TEST(FrameSizerTest, LimitsTheBytesOfAFrame) {
  EXPECT_THAT(list_frame_sizes(31e6, /*bytes_per_header=*/4.7), Each(1 << 21));
}

TEST(FrameSizerTest, KeepsAFrameWithinTheWindowOfASmallNode) {
  FrameSizer sizer({});
  const TimePoint now = TimePoint() + 1h;
  sizer.set_max_frame_bytes(8 << 20);
  sizer.record_encoding(/*header_count=*/1000, /*byte_count=*/20'000);
  sizer.open_frame(0, now);
  EXPECT_FALSE(sizer.ends_frame({0, 1 << 17}, now));
  EXPECT_TRUE(sizer.ends_frame({1 << 17, 1 << 18}, now));

  sizer.record_encoding(/*header_count=*/1000, /*byte_count=*/750);
  EXPECT_FALSE(sizer.ends_frame({0, 1 << 20}, now));
}

TEST(FrameSizerTest, LeavesBufferSpaceForSeveralFrames) {
  EXPECT_THAT(list_frame_sizes(31e6, kBackboneBytesPerHeader, {.max_buffered_headers = 1 << 24}),
              Each(1 << 21));
}

TEST(FrameSizerTest, EndsAtEveryBoundaryOfFrameLevel) {
  FrameSizer sizer({.frame_level = 2});
  const TimePoint now = TimePoint() + 1h;
  sizer.open_frame(0, now);
  EXPECT_FALSE(sizer.ends_frame({0, 0}, now));
  EXPECT_FALSE(sizer.ends_frame({0, 3}, now));
  EXPECT_TRUE(sizer.ends_frame({3, 4}, now));
  EXPECT_FALSE(sizer.ends_frame({4, 7}, now));
}

}  // namespace
}  // namespace trafmat
