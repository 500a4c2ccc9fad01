#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <utility>

#include "storage/log/leader/replicator.h"
#include "storage/log/log_types.h"
#include "storage/log/maintenance/loss_finder.h"
#include "storage/log/recovery/chain_survey.h"
#include "storage/log/replica/segment_transfer.h"

namespace trafmat {

// Keeps each closed segment of a log at g complete copies in different failure domains, on nodes
// that are not draining. It repairs one segment at a time, those with the fewest copies first. A
// copy is unlisted only once g others are complete, and deleted only after etcd has recorded that.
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
  void record_accepted_losses();
  void record_lost_records(SegmentId id, std::vector<LostRecords> records);
  // Ends the loss of `segment` if `nodes` can read its lost records.
  void verify_whole_copies(const StoredSegment& segment, std::vector<NodeId> nodes);
  void set_copy_transferred(SegmentId id, Member target, const SegmentExtent& extent);
  void schedule_pass(Duration delay);
  void start_pass();
  void repair_next_segment();
  [[nodiscard]] bool try_admit_transfer(const StoredSegment& segment);
  void start_transfer(const StoredSegment& segment, NodeId target);
  // The node `added` has received `added_extent`.
  void record_copies(SegmentId id, std::optional<Member> added = std::nullopt,
                     const SegmentExtent& added_extent = {});

  LeaderContext& context_;
  ScopedEnvironment environment_;
  SegmentChain& chain_;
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
  std::unique_ptr<LossFinder> loss_finder_;    // Of the acceptance.
  std::unique_ptr<LossFinder> loss_verifier_;  // In place of transfer_.
  std::set<SegmentId> examined_segments_;      // By the acceptance of this epoch.
  bool has_ended_loss_ = false;
  bool is_recording_losses_ = false;
  bool is_repairing_ = false;
  bool is_pass_scheduled_ = false;
  bool is_queue_outdated_ = false;
};

}  // namespace trafmat
