#include "rpc/send_window.h"

#include <gmock/gmock.h>

#include <vector>

namespace trafmat {
namespace {

using namespace std::chrono_literals;

constexpr double kLinkBytesPerSecond = 250e6 / 8;
constexpr std::size_t kTcpWindowBytes = 1 << 20;

// Connections that always have data share a link with an unlimited queue.
struct SimulatedLink {
  explicit SimulatedLink(std::size_t connection_count) : windows(connection_count) {}

  void run_for(Duration duration) {
    constexpr Duration kStep = 5ms;
    max_queue_delay = {};
    for (const Duration end_time = now + duration; now < end_time; now += kStep) {
      in_flight_bytes = 0;
      for (const SendWindow& window : windows) {
        in_flight_bytes += get_in_flight_bytes(window);
      }
      const Duration transfer_time =
          std::chrono::duration_cast<Duration>(std::chrono::duration<double>(
              static_cast<double>(in_flight_bytes) / kLinkBytesPerSecond));
      // TCP reports a smoothed time.
      round_trip_time += (std::max(path_time, transfer_time) - round_trip_time) / 16;
      max_queue_delay = std::max(max_queue_delay, transfer_time - path_time);
      for (SendWindow& window : windows) {
        window.add_sample({now, round_trip_time, 2ms, get_in_flight_bytes(window)});
      }
    }
  }

  static std::size_t get_in_flight_bytes(const SendWindow& window) {
    return std::min(window.get_limit_bytes().value_or(SIZE_MAX), kTcpWindowBytes);
  }

  std::vector<SendWindow> windows;
  Duration now = 1h + 1s;
  Duration path_time = 2ms;
  Duration round_trip_time = path_time;
  Duration max_queue_delay{};
  std::size_t in_flight_bytes = 0;
};

TEST(SendWindowTest, QueueStaysShortAndLinkStaysBusyForAnyNumberOfConnections) {
  for (const std::size_t connection_count : {4, 32, 96}) {
    SimulatedLink link(connection_count);
    link.run_for(6s);
    link.run_for(60s);
    EXPECT_LT(link.max_queue_delay, 4 * SendWindow::kTargetDelay) << connection_count;
    EXPECT_GT(link.in_flight_bytes, kLinkBytesPerSecond * to_seconds(link.path_time));
  }
}

TEST(SendWindowTest, LinkWithoutAQueueIsNotLimited) {
  SimulatedLink link(1);
  link.run_for(10s);
  EXPECT_EQ(link.windows[0].get_limit_bytes(), std::nullopt);
}

TEST(SendWindowTest, LongerPathIsNotTakenForAQueueForLong) {
  SimulatedLink link(1);
  link.run_for(10s);
  link.path_time = 150ms;
  link.run_for(10s);
  EXPECT_EQ(link.in_flight_bytes, kTcpWindowBytes);
}

}  // namespace
}  // namespace trafmat
