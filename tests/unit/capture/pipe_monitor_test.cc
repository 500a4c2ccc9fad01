#include "capture/files/pipe_monitor.h"

#include <gtest/gtest.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <fstream>
#include <string>
#include <thread>

#include "capture/files/byte_source.h"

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

bool is_sleeping(pid_t thread_id) {
  std::string line;
  std::getline(std::ifstream(fmt::format("/proc/self/task/{}/stat", thread_id)), line);
  return line.find(") S ") != std::string::npos;
}

TEST(DescriptorSourceTest, DelayBeforeAnEmptySocketIsNoBlockedTime) {
  std::array<int, 2> descriptors{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, descriptors.data()), 0);
  const FileDescriptor writer(descriptors[1]);
  const StopFlag stop = false;
  const auto source = make_descriptor_source(FileDescriptor(descriptors[0]), stop);
  std::atomic<bool> is_reading = false;
  const std::jthread thread([&, reader_id = gettid(), block = std::string(4096, 'x')] {
    while (!is_reading || !is_sleeping(reader_id)) {
      std::this_thread::yield();
    }
    EXPECT_TRUE(write_all(writer.get(), as_byte_span(block)).ok());
  });
  std::this_thread::sleep_for(2 * PipeMonitor::kMinBlockedDuration);  // The reader is busy.
  std::array<std::uint8_t, 8192> bytes{};

  const TimePoint begin = Clock::now();
  is_reading = true;
  EXPECT_TRUE(source->read_bytes(bytes).ok());

  // Only a delay within that call can have blocked the writer.
  EXPECT_LE(std::chrono::microseconds(source->get_statistics().blocked_microseconds),
            Clock::now() - begin);
}

}  // namespace
}  // namespace trafmat
