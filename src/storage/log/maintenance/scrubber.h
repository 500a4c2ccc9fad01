#pragma once

#include <cstdint>
#include <set>

#include "storage/log/log_config.h"
#include "storage/log/maintenance/rate_limiter.h"
#include "storage/log/replica/replica_service.h"
#include "storage/log/replica/transfer_memory.h"

namespace trafmat {

// Reads this node's copies in the background, so that the Replica learns of corruption, and asks
// leaders to audit the node when a copy is corrupt or may be obsolete. Confined to the executor of
// `replica`.
class Scrubber {
 public:
  Scrubber(const LogConfig& config, ClusterView& cluster, ReplicaService& replica,
           const TransferMemory& transfer_memory)
      : interval_(config.scrub_interval),
        limiter_(config.scrub_bytes_per_second, config.rate_factor),
        cluster_(cluster),
        replica_(replica),
        transfer_memory_(transfer_memory) {}

  void start(const Executor& executor);

  [[nodiscard]] std::uint64_t get_scrubbed_bytes() const { return scrubbed_bytes_; }

 private:
  Task<> scrub_periodically();
  Task<> verify_corrupt_copies_periodically();
  Task<> probe_disk_periodically();
  // Returns whether the file's header, its footer and the records in `sequences` are intact.
  Task<bool> scrub_copy(SegmentId id, OffsetRange sequences);
  Task<> request_audits_periodically();

  Duration interval_;
  RateLimiter limiter_;
  ClusterView& cluster_;
  ReplicaService& replica_;
  const TransferMemory& transfer_memory_;
  std::set<LogId> unaudited_logs_;
  std::uint64_t scrubbed_bytes_ = 0;
};

}  // namespace trafmat
