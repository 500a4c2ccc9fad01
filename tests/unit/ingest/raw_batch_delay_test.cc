#include "ingest/raw_batch_delay.h"

#include <gtest/gtest.h>

#include <vector>

namespace trafmat {
namespace {

using namespace std::chrono_literals;

constexpr TimePoint kStartTime{1h};

// Returns the header count of each frame of a client that sends without awaiting responses.
std::vector<std::uint64_t> group_batches(std::uint64_t header_count, Duration interval) {
  RawBatchDelay delay;
  std::vector<std::uint64_t> frame_sizes;
  OffsetRange queued;
  TimePoint first_arrival_time = kStartTime;
  for (TimePoint now = kStartTime; now < kStartTime + 10s; now += interval) {
    delay.record_arrival(header_count, now);
    queued.end += header_count;
    const TimePoint deadline = delay.choose_deadline(queued, first_arrival_time, now);
    EXPECT_LE(deadline, first_arrival_time + RawBatchDelay::kMaxPairDelay);
    if (deadline < now + interval) {
      frame_sizes.push_back(queued.size());
      queued.begin = queued.end;
      first_arrival_time = now + interval;
    }
  }
  return frame_sizes;
}

TEST(RawBatchDelayTest, BatchesOfAFastClientFillBlocks) {
  const std::vector<std::uint64_t> frame_sizes = group_batches(1 << 17, 8ms);
  EXPECT_EQ(frame_sizes.front(), 1u << 17);
  EXPECT_EQ(frame_sizes.back(), 1u << 21);
  EXPECT_EQ(group_batches(1 << 17, 17ms).back(), 1u << 20);
}

TEST(RawBatchDelayTest, ClientWithAPipelineOfOneWindowStillFillsItAndLosesUnderOnePercent) {
  constexpr std::uint64_t kHeaderCount = 1 << 17;
  RawBatchDelay delay;
  TimePoint now = kStartTime;
  OffsetRange queued;
  while (queued.end < 8000 * kHeaderCount) {
    queued.begin = queued.end;
    const TimePoint first_arrival_time = now + 8ms;
    for (TimePoint deadline = now; deadline != TimePoint::min();) {
      if (queued.size() < 1 << 20) {
        delay.record_arrival(kHeaderCount, now += 8ms);
        queued.end += kHeaderCount;
      } else {
        now = deadline;
      }
      deadline = delay.choose_deadline(queued, first_arrival_time, now);
    }
    if (queued.end > 100 * kHeaderCount) {
      ASSERT_EQ(queued.size(), 1u << 20);
    }
  }
  EXPECT_LT(now - kStartTime, 8080 * 8ms);
}

TEST(RawBatchDelayTest, BatchesOfASlowClientAreNotDelayed) {
  EXPECT_EQ(group_batches(1000, 1ms), std::vector<std::uint64_t>(10'000, 1000));
  EXPECT_EQ(group_batches(500'000, 100ms), std::vector<std::uint64_t>(100, 500'000));
}

TEST(RawBatchDelayTest, ClientThatAwaitsEachResponseLosesUnderOnePercent) {
  constexpr std::uint64_t kHeaderCount = 100'000;
  RawBatchDelay delay;
  TimePoint now = kStartTime;
  for (std::uint64_t begin = 0; begin < 4000 * kHeaderCount; begin += kHeaderCount) {
    const TimePoint arrival_time = now;
    delay.record_arrival(kHeaderCount, now);
    for (TimePoint deadline = now; deadline != TimePoint::min();) {
      now = deadline;
      deadline = delay.choose_deadline({begin, begin + kHeaderCount}, arrival_time, now);
    }
    now += 5ms;
  }
  EXPECT_LT(now - kStartTime, 20'200ms);
}

}  // namespace
}  // namespace trafmat
