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
  kComplete,     // Has placeholders for exactly the lost records, and all other records.
  kDamaged,      // Any other copy, or none, on a node that answers.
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
  // the node has restarted since, the copy counts as damaged. It has placeholders for
  // `lost_records`.
  void set_copy_complete(SegmentId segment, Member member, bool is_complete,
                         std::vector<LostRecords> lost_records = {});

  // Removes the copies of `examined_members` that `segment` does not list. They must have no lost
  // record, and the listed ones must be complete.
  void remove_examined_copies(const StoredSegment& segment,
                              const std::vector<Member>& examined_members);

  // No copy of `segment` is removed, because one may be about to be listed.
  void set_segment_in_repair(std::optional<SegmentId> segment) { segment_in_repair_ = segment; }

  [[nodiscard]] std::vector<NodeId> find_copies(const StoredSegment& segment,
                                                CopyHealth health) const;

  // Returns the nodes of `segment` that have a complete copy and are not draining: the first one of
  // each failure domain.
  [[nodiscard]] std::vector<NodeId> find_permanent_copies(const StoredSegment& segment) const;

  // Whether `node` has refused its last audit, as it does while its disk is stalled.
  [[nodiscard]] bool has_refused_audit(NodeId node) const;

  // Returns the listed nodes whose damaged copy of `segment` has any record.
  [[nodiscard]] std::vector<NodeId> find_partial_copies(const StoredSegment& segment) const;

  // Returns the nodes, also unlisted ones, whose audited copy may have lost records of `segment`.
  // Only a LossFinder can tell, so this object removes no such copy by itself.
  [[nodiscard]] std::vector<NodeId> find_unexamined_copies(const StoredSegment& segment) const;

  // Returns the nodes that are up, and whose copies are about to be audited.
  [[nodiscard]] std::vector<NodeId> list_unaudited_nodes() const;

  // Whether `segment` lists exactly g copies, all of them permanent, and has no unexamined one.
  [[nodiscard]] bool is_settled(const StoredSegment& segment) const;

 private:
  // A listed copy that lacks a record.
  struct PartialCopy {
    bool has_records = false;
    std::vector<LostRecords> lost_records;  // Set only if it has all other records.
  };

  struct NodeState {
    std::optional<TimePoint> unconfirmed_since;
    std::map<SegmentId, PartialCopy> partial_copies;
    std::set<SegmentId> unexamined_segments;  // Of its unlisted copies.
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
  std::optional<SegmentId> segment_in_repair_;
  std::size_t running_audit_count_ = 0;
};

}  // namespace trafmat
