#pragma once

#include <deque>
#include <map>

#include "common/clock.h"
#include "common/identifiers.h"

namespace trafmat {

// Measures the time that recent heartbeats spent in network queues or waiting for retransmission.
// A path's constant latency does not count. Performs no I/O. Not thread-safe.
class HeartbeatDelays {
 public:
  void record_heartbeat(NodeId peer, TimePoint start_time, TimePoint end_time);

  // Returns by how much the mean round-trip time to `peer` exceeds the lowest, over the heartbeats
  // that ended in the 3 s before `now`.
  [[nodiscard]] double get_delay_seconds(NodeId peer, TimePoint now) const;

 private:
  struct Heartbeat {
    TimePoint end_time;
    Duration round_trip_time;
  };

  std::map<NodeId, std::deque<Heartbeat>> heartbeats_;
};

}  // namespace trafmat
