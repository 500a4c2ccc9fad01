#include "control/membership/heartbeat_delays.h"

#include <algorithm>
#include <chrono>
#include <vector>

namespace trafmat {
namespace {

constexpr Duration kAveragingTime = std::chrono::seconds(3);
// Above TCP's retransmission timeout. Limits the weight of a single pause.
constexpr Duration kMaxHeartbeatDelay = std::chrono::milliseconds(250);

}  // namespace

void HeartbeatDelays::record_heartbeat(NodeId peer, TimePoint start_time, TimePoint end_time) {
  std::deque<Heartbeat>& heartbeats = heartbeats_[peer];
  heartbeats.push_back({end_time, end_time - start_time});
  while (end_time - heartbeats.front().end_time > kAveragingTime) {
    heartbeats.pop_front();
  }
}

double HeartbeatDelays::get_delay_seconds(NodeId peer, TimePoint now) const {
  std::vector<Duration> times;
  if (const auto entry = heartbeats_.find(peer); entry != heartbeats_.end()) {
    for (const Heartbeat& heartbeat : entry->second) {
      if (now - heartbeat.end_time <= kAveragingTime) {
        times.push_back(heartbeat.round_trip_time);
      }
    }
  }
  if (times.empty()) {
    return 0;
  }
  const Duration min_time = std::ranges::min(times);
  Duration total_delay{};
  for (const Duration time : times) {
    total_delay += std::min(time - min_time, kMaxHeartbeatDelay);
  }
  return to_seconds(total_delay / std::ssize(times));
}

}  // namespace trafmat
