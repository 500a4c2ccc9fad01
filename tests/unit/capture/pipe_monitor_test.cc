#include "capture/files/pipe_monitor.h"

#include <gtest/gtest.h>

namespace trafmat {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kCapacity = std::size_t{1} << 20;

class PipeMonitorTest : public testing::Test {
 protected:
  // The reader works for `delay`, polls for `poll_duration`, and then finds `byte_count` bytes.
  void read_pipe(Duration delay, Duration poll_duration, std::size_t byte_count) {
    const TimePoint begin = now + delay;
    now = begin + poll_duration;
    monitor.record_poll(begin, now, 100ms, byte_count != 0);
    if (byte_count != 0) {
      monitor.record_read(byte_count, now);
    }
  }

  TimePoint now;
  PipeMonitor monitor{kCapacity, now};
};

TEST_F(PipeMonitorTest, DelayIsBlockedTimeOnlyIfThePipeIsFull) {
  read_pipe(5s, {}, 1000);
  EXPECT_EQ(monitor.get_blocked_duration(), 0s);
  read_pipe(5s, {}, kCapacity / 2);
  EXPECT_EQ(monitor.get_blocked_duration(), 5s);
}

TEST_F(PipeMonitorTest, PollThatExceedsItsTimeoutIsADelay) {
  read_pipe({}, 6100ms, kCapacity);
  EXPECT_EQ(monitor.get_blocked_duration(), 6s);
}

TEST_F(PipeMonitorTest, BurstAfterAnIdlePeriodIsNoDelay) {
  read_pipe(5s, 100ms, 0);
  read_pipe({}, 90ms, kCapacity);
  read_pipe(1ms, {}, kCapacity / 2);
  read_pipe(1ms, {}, 1000);
  EXPECT_EQ(monitor.get_blocked_duration(), 0s);
}

TEST_F(PipeMonitorTest, ShortDelaysOfAStarvedReaderAddUp) {
  for (int index = 0; index < 100; ++index) {
    read_pipe(10ms, {}, kCapacity);
  }
  EXPECT_EQ(monitor.get_blocked_duration(), 1s);
}

}  // namespace
}  // namespace trafmat
