#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "storage/log/leader/replicator.h"
#include "storage/log/log_types.h"
#include "storage/log/maintenance/loss_finder.h"
#include "storage/log/recovery/chain_survey.h"
#include "storage/log/replica/segment_transfer.h"

namespace trafmat {

// Keeps each closed segment of a log at g complete copies in different failure domains, on nodes
// that are not draining. It repairs one segment at a time, those with the fewest copies first. A
// copy is unlisted only once g others are complete, and deleted only after etcd has recorded that.
//
// A segment's lost records are those that an operator has accepted, minus those that any copy has
// intact. Directly before a copy of such a segment is replaced or deleted, a LossFinder therefore
// searches it for them, and etcd records what it finds.
class Repairer {
 public:
  Repairer(LeaderContext& context, SegmentChain& chain, LeadershipProbe& probe);

  [[nodiscard]] CopyAuditor& get_auditor() { return auditor_; }

  [[nodiscard]] const std::optional<ChainHealth>& get_health() const {
    return survey_.get_health();
  }

  // Returns whether lost records have become readable since the last call.
  [[nodiscard]] bool take_ended_loss() { return std::exchange(has_ended_loss_, false); }

  // Call it as soon as the chain lists `segment` as closed.
  void add_closed_segment(const SegmentProgress& segment);

  // Call it as soon as retention has shortened the chain.
  void refresh_health() { survey_.refresh_health(); }

  // Adds the health of the closed segments to `status`, unless it is not known yet.
  [[nodiscard]] bool try_add_status(LogStatus& status) const;

 private:
  [[nodiscard]] std::optional<NodeId> select_target(const StoredSegment& segment) const;

  void handle_scan();
  // Returns whether it has started a step, which ends with repair_next_segment().
  [[nodiscard]] bool try_continue_acceptance();
  void accept_segment_loss(const StoredSegment& segment);
  // Searches the unexamined copies and that of `target` for lost records, and then repairs.
  void examine_copies(const StoredSegment& segment, std::optional<NodeId> target);
  void find_losses(StoredSegment source, LossFinder::Callback done);
  // Returns whether `result` changes `segment`. If so, ends with repair_next_segment().
  [[nodiscard]] bool try_record_losses(const StoredSegment& segment,
                                       const LossSearchResult& result);
  void extend_backoff(SegmentId id);
  void schedule_pass(Duration delay);
  void start_pass();
  void repair_next_segment();
  [[nodiscard]] bool try_admit_transfer(const StoredSegment& segment);
  void start_transfer(const StoredSegment& segment, NodeId target,
                      PlaceholderOptions placeholder_options = {});
  void record_copies(SegmentId id, std::optional<Member> added = std::nullopt);

  LeaderContext& context_;
  ScopedEnvironment environment_;
  SegmentChain& chain_;
  LeadershipProbe& probe_;
  CopyAuditor auditor_;
  ChainSurvey survey_;
  std::deque<SegmentId> queue_;
  std::unique_ptr<SegmentTransfer> transfer_;
  ConcurrencyLimit::Permit permit_;  // Of transfer_.
  std::uint64_t repaired_bytes_ = 0;
  std::map<NodeId, TimePoint> transfer_failure_times_;  // The last one of each target.
  // The segments of which no copy had some record intact at the last attempt.
  struct Backoff {
    Duration delay{};
    TimePoint end_time;
  };
  std::map<SegmentId, Backoff> unreadable_segments_;
  std::unique_ptr<LossFinder> loss_finder_;  // In place of transfer_.
  std::vector<Member> examined_members_;     // Of the segment in repair.
  // Until then, the acceptance of this epoch waits for nodes that are up but do not answer.
  TimePoint acceptance_deadline_;
  std::map<SegmentId, TimePoint> next_acceptance_times_;  // The maximum once it is examined.
  bool has_ended_loss_ = false;
  bool is_repairing_ = false;
  bool is_pass_scheduled_ = false;
  bool is_queue_outdated_ = false;
};

}  // namespace trafmat
