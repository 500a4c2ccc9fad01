#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <optional>
#include <set>
#include <vector>

#include "storage/log/maintenance/copy_auditor.h"

namespace trafmat {

// The health of all closed segments of a log. LogStatus defines the counts and node sets.
struct ChainHealth {
  std::uint64_t degraded_segment_count = 0;
  std::uint64_t unavailable_segment_count = 0;
  std::uint64_t repair_pending_bytes = 0;
  std::set<NodeId> storing_nodes;
  std::set<NodeId> critical_nodes;
  std::vector<LostRecords> lost_records;  // Newest first, and not adjacent.
  // The segments that need repair, newest first, with 1, 2, more and no complete copies. The last
  // class is least urgent, because its transfers probably fail.
  std::array<std::vector<SegmentId>, 4> unsettled_segments;
};

// Keeps a ChainHealth current. It scans LogConfig::segment_batch_size segments at a time, so the
// result is always exact for a shorter chain, and lags by at most two scans for a longer one.
class ChainSurvey {
 public:
  // `on_scanned` is called after each scan, possibly inside refresh_health().
  ChainSurvey(LeaderContext& context, const SegmentChain& chain, const CopyAuditor& auditor,
              std::function<void()> on_scanned);

  // Call it after each change to the chain or to the health of a copy.
  void refresh_health();

  // Includes `segment` in the result at once: a scan in progress has already passed its position.
  void add_closed_segment(const StoredSegment& segment);

  // Absent until the first scan ends.
  [[nodiscard]] const std::optional<ChainHealth>& get_health() const { return health_; }

 private:
  // Continues with the segments that begin below `sequence_end`.
  void scan_batch(std::uint64_t sequence_end);
  void add_segment(const StoredSegment& segment, ChainHealth& health) const;

  LeaderContext& context_;
  ScopedEnvironment environment_;
  const SegmentChain& chain_;
  const CopyAuditor& auditor_;
  std::function<void()> on_scanned_;
  std::optional<ChainHealth> health_;
  std::optional<ChainHealth> partial_health_;  // Set during a scan.
  bool is_rescan_due_ = false;
};

}  // namespace trafmat
