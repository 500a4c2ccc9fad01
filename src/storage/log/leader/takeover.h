#pragma once

#include <cstddef>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "storage/log/leader/leader_context.h"
#include "storage/log/leader/segment_creation.h"
#include "storage/log/replica/segment_transfer.h"

namespace trafmat {

// The members' responses to the fence of one segment; nullopt for a member without a copy.
using FenceResponses = std::map<NodeId, std::optional<CopyState>>;

// The incarnation rule: whether `responses` include every committed record of `segment` and prove
// that no more can commit. That takes an original copy in every possible write quorum, or a
// response from every member and an intact copy in every possible write quorum. A partly restored
// copy is not intact: it may lack records that its node acknowledged. A corrupt one counts if its
// end is known.
//
// A copy that is not original may come from an old disk. A quorum of three outlasts that and one
// silent member, so after `has_timed_out` the second case needs one response less.
[[nodiscard]] bool is_fence_complete(const OpenSegment& segment, const FenceResponses& responses,
                                     bool has_timed_out = false);

struct RecoveredTail {
  std::vector<StoredSegment> segments;  // The final contents of those that were open.
  RecordMetadata last_record;           // Of the whole log.
  OpenSegment next_segment;             // Index 0 of the new epoch.
  bool may_lack_records = false;        // Committed records may have followed last_record.
};

// Ends the earlier epochs of a log: fences their open segments, adopts the longest tail, makes
// it durable on a quorum, and meanwhile creates the next segment. The caller claims the epoch in
// etcd and records the result there.
class Takeover {
 public:
  using Callback = std::function<void(Result<RecoveredTail>)>;

  // Starts to create the first segment of `epoch`, which does not disturb the current leader.
  // `done` may destroy this object. It gets kConflict if a disk is ahead of `head`.
  Takeover(LeaderContext& context, LogHead head, Epoch epoch, Callback done);

  // Call it once the claim of `epoch` has replaced `head` in etcd.
  void fence_segments();

  // Whether it has failed in a way that a forced takeover would not.
  [[nodiscard]] bool awaits_lost_copies() const { return awaits_lost_copies_; }
  // At least the commit_end of `head`.
  [[nodiscard]] std::uint64_t get_commit_end() const { return head_.commit_end; }

 private:
  void survey_disks();
  void survey_disk(NodeId node);
  void finish_survey();
  void report_disk_conflict(NodeId node, const Error& error);
  void fence_members();
  void fence_member(SegmentId segment, Member member);
  [[nodiscard]] const OpenSegment* find_unfenced_segment() const;
  // Succeeds if the fences are complete without them.
  bool try_discard_corrupt_copies();
  void handle_timeout();
  void finish_fence();
  void load_published_end();
  void adopt_tail();
  void adopt_segment(const OpenSegment& segment);
  void replicate_segment(std::size_t index);
  [[nodiscard]] WriteQuorum get_required_copies(const OpenSegment& segment,
                                                std::uint64_t sequence_end) const;
  // Copies the segment to one more node, or continues with the next segment if a quorum has it.
  void start_transfer(std::size_t index);
  // Whether the copies that reach the end of `segment`, corrupt or not, form a write quorum.
  [[nodiscard]] bool is_stored_by_quorum(const StoredSegment& segment) const;
  void handle_unreadable_tail(std::size_t index, const Error& error);
  [[nodiscard]] bool has_running_transfer() const;
  void abandon_transfers(const Status& status);
  void finish_step(const Status& status);

  LeaderContext& context_;
  ScopedEnvironment environment_;
  LogHead head_;
  bool is_forced_;
  bool awaits_lost_copies_ = false;
  std::size_t surveyed_count_ = 0;
  std::size_t answered_count_ = 0;
  Callback done_;
  std::map<SegmentId, FenceResponses> responses_;
  std::vector<NodeId> ignored_nodes_;  // Only they had a tail, which could not be read.
  Error unreadable_tail_error_;
  RecoveredTail tail_;
  // Of one segment, by target. Null once it has ended.
  std::map<NodeId, std::unique_ptr<SegmentTransfer>> transfers_;
  std::string transfer_errors_;      // Of the first of `transfers_`, each preceded by "; ".
  bool is_hedge_scheduled_ = false;  // Since the segment last gained a complete copy.
  std::unique_ptr<SegmentCreation> creation_;
  int running_step_count_ = 2;  // Replication of the tail, and creation of the next segment.
  Status status_;
};

}  // namespace trafmat
