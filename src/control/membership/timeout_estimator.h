#pragma once

#include <deque>
#include <map>

#include "common/clock.h"
#include "control/cluster_config.h"
#include "control/placement/placement.h"

namespace trafmat {

// Decides how long a peer may be silent. That is failure_timeout in a cluster with spare
// processors, and more while there is evidence that running nodes answer late:
//
// - this process was recently not scheduled;
// - the peer has repeatedly answered late;
// - several nodes that were marked down turned out to be running;
// - in a cluster with cells, nodes have recently been marked down at several separate times.
//
// A single failure produces none of it, and so is detected without delay. Performs no I/O. Not
// thread-safe.
class TimeoutEstimator {
 public:
  explicit TimeoutEstimator(const ClusterConfig& config)
      : base_timeout_(config.failure_timeout), interval_(config.heartbeat_interval) {}

  // Call once per heartbeat interval. `delay` is how late that call is, and is not part of `now`.
  void advance_time(Duration now, Duration delay);

  void record_answer(NodeId successor, Duration round_trip_time);
  void remove_successor(NodeId node) { successors_.erase(node); }
  void record_placement(const Placement& previous, const Placement& current);

  // Returns a multiple of the heartbeat interval more than failure_timeout. A node that is no
  // successor gets the longest timeout of those.
  [[nodiscard]] Duration get_timeout(NodeId node) const;

 private:
  struct Successor {
    std::deque<Duration> round_trip_times;
    Duration delay{};  // By how much several of them exceed the lowest.
  };

  struct MarkDown {
    Duration time{};
    Incarnation incarnation = 0;
  };

  void update_backoff();
  // Returns the number of separate times, without a current one, in recent_mark_downs_.
  [[nodiscard]] int count_mark_down_batches() const;

  const Duration base_timeout_;
  const Duration interval_;
  Duration now_{};
  Duration own_extension_{};
  std::map<NodeId, Successor> successors_;
  std::map<NodeId, MarkDown> mark_downs_;  // Those that can still be refuted.
  // With cells: the recent ones, except those of nodes that have restarted since.
  std::map<NodeId, MarkDown> recent_mark_downs_;
  // When each recently refuted mark-down happened, and the node's failure domain.
  std::map<NodeId, std::pair<Duration, NodeId>> refutations_;
  int backoff_factor_ = 1;
};

}  // namespace trafmat
