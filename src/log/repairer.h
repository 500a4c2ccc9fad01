#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <optional>

#include "log/copy_auditor.h"
#include "log/log_types.h"
#include "log/replicator.h"
#include "log/segment_transfer.h"

namespace trafmat {

// Keeps each closed segment of a log at g complete copies on nodes that are not draining, one
// segment at a time, those with the fewest copies first. A copy is unlisted only once g others are
// complete, and deleted only after etcd has recorded that.
class Repairer {
 public:
  Repairer(LeaderContext& context, SegmentChain& chain, LeadershipProbe& probe);

  [[nodiscard]] CopyAuditor& get_auditor() { return auditor_; }

  // Call it as soon as the chain lists `segment` as closed.
  void add_closed_segment(const SegmentProgress& segment);

  // Adds the closed segments to the counts and node lists of `status`.
  void add_status(LogStatus& status) const;

 private:
  [[nodiscard]] bool is_settled(const StoredSegment& segment) const;
  [[nodiscard]] std::vector<NodeId> find_copies(const StoredSegment& segment,
                                                CopyHealth health) const;
  [[nodiscard]] std::optional<NodeId> select_target(const StoredSegment& segment) const;

  void schedule_scan(Duration delay);
  void scan_segments();
  void repair_next_segment();
  void start_transfer(const StoredSegment& segment, NodeId target);
  void record_copies(SegmentId id, std::optional<NodeId> added_node);

  LeaderContext& context_;
  ScopedEnvironment environment_;
  SegmentChain& chain_;
  CopyAuditor auditor_;
  std::deque<SegmentId> queue_;
  std::unique_ptr<SegmentTransfer> transfer_;
  std::uint64_t repaired_bytes_ = 0;
  bool is_repairing_ = false;
  bool is_scan_scheduled_ = false;
};

}  // namespace trafmat
