#pragma once

#include <algorithm>
#include <chrono>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "storage/log/leader/leader_environment.h"
#include "storage/log/leader/node_selector.h"
#include "storage/log/leader/space_tracker.h"
#include "storage/log/log_config.h"
#include "storage/log/maintenance/rate_limiter.h"

namespace trafmat {

// For requests that a replica answers from memory.
inline constexpr Duration kControlTimeout = std::chrono::seconds(1);
// For requests that wait for a disk. It is long because a retry adds load to a slow disk, and the
// failure detector ends calls to a dead node sooner.
inline constexpr Duration kDiskTimeout = std::chrono::seconds(10);
inline constexpr Duration kRetryDelay = std::chrono::milliseconds(100);

// Returns the timeout of a request that carries `byte_count` bytes, after `timeout_count` earlier
// attempts have timed out. On a slow link, a retry also waits for the bytes of those attempts.
[[nodiscard]] inline Duration get_transfer_timeout(std::uint64_t byte_count, int timeout_count) {
  constexpr int kMaxDoublingCount = 10;
  constexpr Duration kMaxTimeout = std::chrono::minutes(10);
  const Duration transfer_time = std::chrono::microseconds(timeout_count == 0 ? 0 : byte_count);
  return std::min(kMaxTimeout, kDiskTimeout + (transfer_time *
                                               (1 << std::min(timeout_count, kMaxDoublingCount))));
}

using StatusCallback = std::function<void(Status)>;

[[nodiscard]] inline bool contains_node(const std::vector<NodeId>& nodes, NodeId node) {
  return std::find(nodes.begin(), nodes.end(), node) != nodes.end();
}

// The state that the parts of one Leader share.
struct LeaderContext {
  LogId log;
  Member self;
  LogConfig config;
  LeaderEnvironment& environment;
  RateLimiter& repair_limiter;  // Shared by the leaders on a node.
  NodeSelector selector;
  RequestStamp stamp;  // Its epoch is 0 until the takeover claims one.
  SpaceTracker space_tracker{config.segment_bytes};
  // The copies whose second file did not fit, and their disks' free_bytes before that attempt.
  std::map<std::pair<SegmentId, NodeId>, std::uint64_t> refused_replacements;
  TimePoint start_time = environment.get_time();
  std::string takeover_steps;  // When each step ended, in seconds after start_time.

  void record_step(std::string_view name) {
    takeover_steps +=
        fmt::format(" {}={:.3f}", name, to_seconds(environment.get_time() - start_time));
  }

  [[nodiscard]] Epoch get_epoch() const { return stamp.epoch; }
  [[nodiscard]] const Placement& get_placement() const { return selector.get_placement(); }
  [[nodiscard]] const FailureDomains& get_domains() const { return selector.get_domains(); }
  // The copies of a closed segment.
  [[nodiscard]] std::size_t get_group_size() const { return get_placement().get_replica_count(); }
  [[nodiscard]] WriteQuorum get_min_quorum() const {
    return {get_placement().get_min_write_quorum()};
  }
  // The members that a new segment with `quorum` gets if enough nodes are preferred.
  [[nodiscard]] std::size_t get_member_count(WriteQuorum quorum) const {
    return quorum == get_min_quorum() ? get_group_size() : config.member_count;
  }
  [[nodiscard]] std::size_t count_up_domains() const {
    return get_domains().count_domains(get_placement().get_up_nodes());
  }
  [[nodiscard]] bool is_preferred(NodeId node) const {
    return selector.is_preferred(node, environment.get_time());
  }
  [[nodiscard]] std::vector<NodeId> rank_nodes(SegmentId segment) const {
    return selector.rank_nodes(segment, environment.get_time());
  }

  [[nodiscard]] RetentionLimits get_retention_limits() const {
    if (is_feed_log(log)) {
      return config.feed_retention;
    }
    if (log == kLabelLog) {
      static constexpr RetentionLimits kNoLimits;
      return kNoLimits;
    }
    return log == kPublisherLog ? config.publisher_retention : config.rollup_retention;
  }

  void exclude_node(NodeId node) {
    selector.exclude_node(node, environment.get_time() + config.exclusion_period);
  }

  RequestStamp issue_stamp() {
    ++stamp.counter;
    return stamp;
  }

  // These ignore the outcome: the next audit of `node` repeats a request that failed.
  void close_copy(NodeId node, SegmentId segment, OffsetRange sequences) {
    environment.call_replica(
        node, {.operation = ReplicaOperation::kClose, .segment = segment, .sequences = sequences},
        kDiskTimeout, [](const auto&) {});
  }
  void remove_copy(Member member, SegmentId segment) {
    // Claimants of one epoch create the same segment, and only the winner owns it.
    if (get_epoch() == 0) {
      return;
    }
    environment.call_replica(member.node,
                             {.operation = ReplicaOperation::kRemove,
                              .segment = segment,
                              .incarnation = member.incarnation,
                              .stamp = issue_stamp()},
                             kDiskTimeout, [](const auto&) {});
  }
  void remove_copies(const OpenSegment& segment) {
    for (const Member& member : segment.members) {
      remove_copy(member, segment.id);
    }
  }
  void remove_copy(NodeId node, SegmentId segment) {
    if (const NodeInfo* info = get_placement().find_node(node); info != nullptr && info->is_up) {
      remove_copy({node, info->incarnation}, segment);
    }
  }
};

}  // namespace trafmat
