#pragma once

#include <algorithm>
#include <atomic>
#include <chrono>
#include <cstddef>
#include <cstdint>
#include <memory>

#include "common/clock.h"

namespace trafmat {

// Data is deleted once it exceeds either limit. Zero means no limit.
struct RetentionLimits {
  std::uint64_t max_bytes = 0;  // Of one copy of one log.
  std::chrono::milliseconds max_age{0};
};

struct LogConfig {
  RetentionLimits feed_retention;
  RetentionLimits publisher_retention;
  RetentionLimits rollup_retention;
  // The newest sealed level-27 window stays for this long after its successor seals, because
  // `at=now` may still resolve to it.
  Duration retention_delay = std::chrono::seconds(6);

  std::uint64_t segment_bytes = std::uint64_t{256} << 20;
  // That of this node's store. Takeovers may copy segments into the reserve of a full disk.
  std::uint64_t disk_reserve_bytes = std::uint64_t{1} << 30;
  // Per log: the limit on uncommitted bytes, and on committed bytes that are kept for a lagging
  // member. LogService lowers it to 1/16 of the memory limit.
  std::size_t max_pending_bytes = std::size_t{256} << 20;
  // Per node: the cache of committed records. Also at most 1/8 of the memory limit.
  std::size_t max_cache_bytes = std::size_t{1} << 30;

  // The members of an open segment whose write quorum is three. With 3, ingest writes a quarter
  // less but waits for every slow follower. With 5, two slow followers cause no delay, and whole
  // frames cost a quarter more. See journal/log-members.md.
  std::uint32_t member_count = 4;

  // A member that is this far behind the commit point is replaced.
  Duration slow_member_timeout = std::chrono::seconds(1);
  // A node that failed a request joins no new replica group for this long, unless it restarts.
  Duration exclusion_period = std::chrono::seconds(5);
  // Copies on a node that is down are replaced after this long.
  Duration repair_delay = std::chrono::seconds(10);
  std::uint64_t repair_bytes_per_second = std::uint64_t{64} << 20;  // Per node.
  std::uint64_t scrub_bytes_per_second = std::uint64_t{16} << 20;   // Per node.
  // Multiplies both rates. The node's MaintenancePacer sets it.
  std::shared_ptr<std::atomic<double>> rate_factor = std::make_shared<std::atomic<double>>(1);
  // Per node: concurrent repairs, or half of those of last copies. LogService lowers it to fit
  // memory.
  std::size_t max_transfer_count = 4;
  // The pause between scrub passes. The first pass starts with the process.
  Duration scrub_interval = std::chrono::minutes(10);
  // The number of segments that one step of loading, auditing or scanning a chain handles.
  std::size_t segment_batch_size = 512;
};

// Returns the size, with the parts that it names, at which a segment ends in a log of `log_bytes`.
// Each segment is a key in etcd, so those of a long log name more parts, while their manifests
// stay small enough for a takeover to copy (journal/long-retention.md).
[[nodiscard]] inline std::uint64_t choose_max_stored_bytes(const LogConfig& config,
                                                           std::uint64_t log_bytes) {
  constexpr std::uint64_t kMinSegmentCount = 64;
  constexpr std::uint64_t kMaxSizeFactor = 128;
  const std::uint64_t factor = log_bytes / kMinSegmentCount / config.segment_bytes;
  return config.segment_bytes * std::clamp<std::uint64_t>(factor, 1, kMaxSizeFactor);
}

}  // namespace trafmat
