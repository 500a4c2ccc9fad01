#pragma once

#include <mutex>
#include <vector>

#include "common/future.h"
#include "control/membership/clock_samples.h"
#include "control/membership/member_context.h"
#include "protocol/clock.pb.h"

namespace trafmat {

// Returns up to eight running nodes whose clocks `node_id` reads. They are evenly spaced in the
// order of zones and hosts, so each of those supplies its share of the clocks, rounded up at most.
[[nodiscard]] std::vector<NodeId> select_clock_peers(const Placement& placement, NodeId node_id);

// The median of the wall clocks of this node and of select_clock_peers(), so that no single host
// decides a stored time. Below feature version 5 it is this node's wall clock. Thread-safe.
class ClusterClock {
 public:
  explicit ClusterClock(const MemberContext& context);

  void start();

  [[nodiscard]] UnixMicros get_time();

  // False after a step of this node's wall clock until the peers have confirmed it or were all
  // asked. Also false, for at most 3 s after the first call, until a majority of clocks has agreed.
  [[nodiscard]] bool is_confirmed();
  // Whether get_time() is that of a majority of the clocks.
  [[nodiscard]] bool has_agreement();

  // The latest time of a publisher's record, which the polls spread to all nodes. It is later than
  // get_time() after most clocks were ahead.
  [[nodiscard]] UnixMicros get_max_published_time();
  void record_published_time(UnixMicros time);

 private:
  Task<RpcResult<wire::ReadClockResponse>> read_clock();
  Task<> schedule_polls();
  Task<> poll_peers(ClockOffset own_offset);
  Task<Status> poll_peer(NodeId node);
  // Also starts a poll if the wall clock has stepped. Requires mutex_.
  ClockOffset observe_own_offset();

  const MemberContext& context_;
  Notifier poll_requested_;

  std::mutex mutex_;
  ClockSamples samples_;
  UnixMicros max_published_time_ = 0;
  // This node's offset at the start of the newest poll, and of the last finished one.
  ClockOffset polling_offset_ = 0;
  ClockOffset polled_offset_ = 0;
  TimePoint agreement_deadline_ = TimePoint::max();
};

}  // namespace trafmat
