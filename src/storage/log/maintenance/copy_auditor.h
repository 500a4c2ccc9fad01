#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "storage/log/leader/leader_context.h"
#include "storage/log/leader/leadership_probe.h"
#include "storage/log/metadata/segment_chain.h"

namespace trafmat {

enum class CopyHealth : std::uint8_t {
  kComplete,     // Has all of StoredSegment::get_remaining_extent(), which is not empty.
  kDamaged,      // Missing, short or corrupt, on a node that answers.
  kUnconfirmed,  // The node has not answered for less than LogConfig::repair_delay.
  kLost,
};

// Compares the copies that nodes report with the closed segments of a log. It tracks the health of
// the listed copies, finalizes complete ones, and removes those that nothing refers to. A node is
// audited when the epoch starts, when it restarts or rejoins, and on request.
class CopyAuditor {
 public:
  // `on_change` is called whenever the health of some copy may have changed.
  CopyAuditor(LeaderContext& context, const SegmentChain& chain, LeadershipProbe& probe,
              std::function<void()> on_change);

  void request_audit(NodeId node);
  void handle_placement_change(const Placement& previous);

  // Records what the writer or a transfer has learned about a copy from the process `member`. If
  // the node has restarted since, the copy counts as damaged.
  void set_copy_complete(SegmentId segment, Member member, bool is_complete);

  // As set_copy_complete, for a transfer of only the `remaining` extent of a segment.
  void set_remaining_copy(SegmentId segment, Member member, const SegmentExtent& remaining);

  // No copy of `segment` is removed, because one may be about to be listed.
  void set_segment_in_repair(std::optional<SegmentId> segment) { segment_in_repair_ = segment; }

  [[nodiscard]] std::vector<NodeId> find_copies(const StoredSegment& segment,
                                                CopyHealth health) const;

  // Returns the nodes of `segment` that have a complete copy and are not draining: the first one of
  // each failure domain.
  [[nodiscard]] std::vector<NodeId> find_permanent_copies(const StoredSegment& segment) const;

  // Whether `node` has refused its last audit, as it does while its disk is stalled.
  [[nodiscard]] bool has_refused_audit(NodeId node) const;

  // Returns the longest extent that the audits found in the damaged copies of `segment`.
  [[nodiscard]] SegmentExtent find_longest_damaged_copy(const StoredSegment& segment) const;

  // Returns the nodes that report all records of `segment`, even the lost ones. After a restart,
  // that includes copies whose corrupt records nobody has read yet.
  [[nodiscard]] std::vector<NodeId> find_whole_copies(const StoredSegment& segment) const;

  // Returns the nodes whose copy reaches the end of the remaining extent, even with corrupt
  // records.
  [[nodiscard]] std::vector<NodeId> find_full_length_copies(const StoredSegment& segment) const;

  // Returns, once, an unlisted node that reports all records of a segment with a loss.
  [[nodiscard]] std::optional<NodeId> take_returned_copy(SegmentId segment);

  // Whether `segment` lists exactly g copies, all of them permanent, and no loss to verify.
  [[nodiscard]] bool is_settled(const StoredSegment& segment) const;

 private:
  struct DamagedCopy {
    SegmentExtent extent;
    bool is_corrupt = false;
  };

  struct NodeState {
    std::optional<TimePoint> unconfirmed_since;
    std::map<SegmentId, DamagedCopy> damaged;  // Those that are not whole.
    bool has_refused_audit = false;
    bool is_audit_due = false;
    bool is_invalidated = false;  // Since the last audit started.
    bool is_auditing = false;
  };

  // The copies that one process has of the segments in [first, end).
  struct Listing {
    Member member;
    SegmentId first;
    std::optional<SegmentId> end;  // Absent in the last listing of an audit.
    std::vector<CopyState> copies;
  };

  [[nodiscard]] CopyHealth get_health(const StoredSegment& segment, NodeId node) const;
  void invalidate_node(NodeId node);
  void start_audits();
  void audit_batch(NodeId node, SegmentId first, bool should_repeat);
  void finish_audit(NodeId node, bool should_repeat);
  void reconcile_listed_copies(const Listing& listing);
  // Returns whether a copy had to be kept for now.
  bool remove_unlisted_copies(const Listing& listing);

  LeaderContext& context_;
  ScopedEnvironment environment_;
  const SegmentChain& chain_;
  LeadershipProbe& probe_;
  std::function<void()> on_change_;
  std::map<NodeId, NodeState> nodes_;
  std::map<SegmentId, NodeId> returned_copies_;
  std::optional<SegmentId> segment_in_repair_;
  std::size_t running_audit_count_ = 0;
};

}  // namespace trafmat
