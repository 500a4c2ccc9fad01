#pragma once

#include <cstddef>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "storage/log/leader/leader_context.h"
#include "storage/log/leader/leadership_probe.h"
#include "storage/log/leader/replicator.h"
#include "storage/log/leader/segment_roller.h"
#include "storage/log/leader/takeover.h"
#include "storage/log/log_types.h"
#include "storage/log/maintenance/repairer.h"
#include "storage/log/maintenance/retention.h"
#include "storage/log/metadata/segment_chain.h"

namespace trafmat {

// Leads one log for one epoch: claims the epoch, takes over, then replicates records, rolls
// segments, repairs copies and applies retention until it is fenced or destroyed.
//
// Performs no I/O: equal calls and callbacks produce equal requests to the environment. It may be
// destroyed at any time, except inside a callback other than on_stopped. Not thread-safe.
class Leader {
 public:
  struct Callbacks {
    std::function<void()> on_ready;  // The takeover is recorded, and is_ready() holds.
    std::function<void(const LogRecord&)> on_commit;
    std::function<void()> on_change;  // Optional: get_tail() or check_quorum() may have changed.
    // The takeover failed or the epoch ended. Destroy this Leader; a new one can try again.
    std::function<void(const Error&)> on_stopped;
  };

  // A claim after `max_forced_claim_time` discards a request for a forced takeover, and one
  // after `max_accepting_claim_time` a request to accept losses.
  Leader(LogId log, Member self, const LogConfig& config, PlacementPtr placement,
         LeaderEnvironment& environment, RateLimiter& repair_limiter, Callbacks callbacks,
         TimePoint max_forced_claim_time = TimePoint::max(),
         TimePoint max_accepting_claim_time = TimePoint::max());
  // Fails the pending confirm_leadership calls.
  ~Leader();

  void set_placement(PlacementPtr placement);

  [[nodiscard]] bool is_ready() const { return probe_ != nullptr && !is_stopped_; }

  // Whether the takeover of this Leader has failed for lack of copies.
  [[nodiscard]] bool awaits_lost_copies() const { return awaits_lost_copies_; }

  // The members of the open segments if the takeover has failed for lack of copies, else empty.
  [[nodiscard]] std::vector<NodeId> get_awaited_nodes() const;

  // See SegmentChain. TimePoint::min() if the head is unknown.
  [[nodiscard]] TimePoint get_time_without_request() const {
    return chain_ ? chain_->get_time_without_request() : TimePoint::min();
  }

  // The remaining methods require is_ready().

  void append_records(std::vector<LogRecord> records);
  void confirm_leadership(StatusCallback done) { probe_->confirm_leadership(std::move(done)); }
  // Fails with kUnavailable until the whole chain is loaded.
  Status request_audit(NodeId node);

  [[nodiscard]] const std::string& get_takeover_steps() const { return context_.takeover_steps; }
  [[nodiscard]] LogTail get_tail() const;
  [[nodiscard]] LogStatus get_status() const;
  [[nodiscard]] std::uint64_t get_stored_commit_end() const {
    return chain_->get_head().commit_end;
  }

  // Ends the epoch, with a later call of on_stopped.
  void stop_leading(const Error& reason);
  // Ends the epoch if an operator asks to accept a loss, which takes a takeover. Call it
  // periodically while data is unreadable.
  void check_acceptance_request();

  // get_part_losses() returns `losses` once etcd has them.
  void store_part_losses(PartLosses losses);
  [[nodiscard]] const PartLosses& get_part_losses() const { return chain_->get_head().part_losses; }

  // Fails, with kDiskFull or kUnavailable, while uncommitted records cannot reach a quorum.
  Status check_quorum() const;

  // Returns the first `limit` segments with committed records that `query` selects. Fails with
  // kExpired below the floor, kUnavailable beyond the tail or in a part of the chain that is not
  // loaded yet, and kNotFound before the first record.
  Result<std::vector<StoredSegment>> find_segments(const SegmentReadRequest& query,
                                                   std::size_t limit) const;

  // Returns the valid offsets of the accepted losses of the segments that intersect `valid`.
  [[nodiscard]] std::vector<OffsetRange> find_lost_ranges(OffsetRange valid) const;
  // Returns whether lost records have become readable since the last call.
  [[nodiscard]] bool take_ended_loss() { return repairer_ && repairer_->take_ended_loss(); }

  // Returns the committed valid offsets of the first `limit` segments that name parts and intersect
  // `valid`. Fails with kUnavailable until the whole chain is loaded.
  Result<std::vector<OffsetRange>> find_part_segments(OffsetRange valid, std::size_t limit) const;

 private:
  void claim_epoch(VersionedHead head);
  void record_failed_takeover(const Error& reason, bool awaits_lost_copies,
                              std::uint64_t commit_end);
  void start_writing(const RecoveredTail& tail);
  void continue_startup();
  Status check_chain_loaded() const;
  [[nodiscard]] std::vector<LostRecords> list_lost_records() const;
  // For a segment header. Absent until the closed segments have been surveyed.
  [[nodiscard]] std::optional<std::vector<OffsetRange>> list_header_part_losses() const;
  void check_segments();
  void store_commit_end();
  [[nodiscard]] bool is_retirement_blocked() const;
  void run_periodic_checks();
  [[nodiscard]] std::uint64_t get_stored_bytes() const;

  LeaderContext context_;
  ScopedEnvironment environment_;
  Callbacks callbacks_;
  TimePoint max_forced_claim_time_;
  TimePoint max_accepting_claim_time_;
  std::unique_ptr<SegmentChain> chain_;
  std::unique_ptr<Takeover> takeover_;
  std::unique_ptr<Replicator> replicator_;
  std::unique_ptr<SegmentRoller> roller_;
  std::unique_ptr<LeadershipProbe> probe_;
  std::unique_ptr<Repairer> repairer_;  // Null, like retention_, until the whole chain is loaded.
  std::unique_ptr<RetentionEnforcer> retention_;
  TimePoint next_commit_end_time_;
  TimePoint next_probe_time_;
  bool is_stopped_ = false;
  bool awaits_lost_copies_ = false;
};

}  // namespace trafmat
