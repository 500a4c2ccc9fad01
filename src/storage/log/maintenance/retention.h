#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <utility>
#include <vector>

#include "storage/log/leader/leader_context.h"
#include "storage/log/metadata/segment_chain.h"

namespace trafmat {

struct RetentionFloor {
  std::uint64_t valid = 0;
  std::uint64_t sequence = 0;

  bool operator==(const RetentionFloor&) const = default;
};

[[nodiscard]] inline RetentionFloor get_floor(const LogHead& head) {
  return {head.valid_floor, head.sequence_floor};
}

struct RetentionInput {
  const std::deque<StoredSegment>& closed_segments;
  std::uint64_t stored_bytes = 0;  // Open segments included.
  RetentionLimits limits;
  UnixMicros now = 0;
};

// Returns the lowest floor that satisfies the limits, but at most the start of the newest level-27
// window that ends at or before `valid_end`. The segment with the last packet below the floor is
// kept, because it defines the first window's sequence_begin. So is the newest closed segment, from
// which rebuilding etcd continues if no disk has marked the floor yet.
[[nodiscard]] RetentionFloor compute_feed_floor(const RetentionInput& input,
                                                std::uint64_t valid_end);

// For a log without windows. The newest closed segment is kept, so the last record always is.
[[nodiscard]] RetentionFloor compute_publisher_floor(const RetentionInput& input);

// Marks `floor` on the disk of `node`, so that rebuilding etcd can tell expired segments
// from missing ones, and then removes the node's copies of `segments`.
void expire_copies(LeaderContext& context, ScopedEnvironment& environment, NodeId node,
                   RetentionFloor floor, std::vector<SegmentId> segments);

// Applies the retention limits of one log: records each new floor in etcd, then deletes copies.
class RetentionEnforcer {
 public:
  // `on_advanced` is called as soon as the chain shows a new floor.
  RetentionEnforcer(LeaderContext& context, SegmentChain& chain, std::function<void()> on_advanced)
      : context_(context),
        environment_(context.environment),
        chain_(chain),
        on_advanced_(std::move(on_advanced)) {}

  // Call it periodically with the committed extent of the log.
  void enforce_limits(std::uint64_t valid_end, std::uint64_t stored_bytes);

 private:
  // Returns the level-27 boundary that the log had reached LogConfig::retention_delay ago.
  std::uint64_t delay_valid_end(std::uint64_t valid_end);
  void record_floor(RetentionFloor floor);

  LeaderContext& context_;
  ScopedEnvironment environment_;
  SegmentChain& chain_;
  std::function<void()> on_advanced_;
  std::deque<std::pair<TimePoint, std::uint64_t>> seal_times_;
  std::uint64_t delayed_valid_end_ = 0;
  bool is_recording_ = false;
};

}  // namespace trafmat
