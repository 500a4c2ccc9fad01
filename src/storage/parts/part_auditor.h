#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <map>
#include <optional>

#include "storage/log/log_types.h"
#include "storage/log/maintenance/rate_limiter.h"
#include "storage/parts/audit_ledger.h"
#include "storage/parts/holder_table.h"
#include "storage/parts/loss_table.h"

namespace trafmat {

// Keeps the parts of one feed complete during one epoch of its log (docs/design/parts.md). It
// visits one range at a time: reads its manifests, lists the nodes' parts, removes the unneeded
// ones and repairs groups. It also announces the retention floor.
//
// Performs no I/O: equal calls and callbacks produce equal requests. Not thread-safe.
class PartAuditor {
 public:
  PartAuditor(FeedId feed, Epoch epoch, const LogConfig& config, PlacementPtr placement,
              AuditEnvironment& environment, RateLimiter& repair_limiter);

  void set_placement(PlacementPtr placement) { holders_.set_placement(std::move(placement)); }

  // Call it for each manifest that commits in this epoch.
  void add_manifest(const Manifest& manifest);

  // No node is contacted until a manifest is found or this is called, so that feeds without parts
  // cost nothing.
  void activate();

  // Call it when lost records have returned, whose parts no audit has seen.
  void verify_all_parts() { handle_change(/*affects_settled=*/true); }

  // Adds the state of the parts. A degraded or unavailable group counts for each segment of its
  // batch.
  void add_status(LogStatus& status) const;
  // Whether a group is unreadable, and its loss is not accepted.
  [[nodiscard]] bool has_unavailable_group() const;

 private:
  enum class Phase : std::uint8_t { kDormant, kAdopting, kActive };

  struct Visit {
    bool should_repair = false;
    bool precedes_checkpoint = false;  // Its range was chosen before a checkpoint was adopted.
    OffsetRange range;                 // Empty until the manifests are read.
    bool is_outdated = false;          // A node has changed since the listing began.
    std::deque<PartRepair> repairs;
    // Lost frames whose parts are listed again. A restarted holder also lists its corrupt parts.
    std::deque<ManifestPtr> returned_frames;
    bool has_unreadable_frame = false;  // One of those was unreadable.
    std::size_t pending_count = 0;
  };

  // The failed repairs of one part.
  struct RepairFailures {
    int count = 0;
    TimePoint retry_time;
  };

  void run_periodic_checks();
  void handle_change(bool affects_settled);
  void handle_stray_parts(std::uint64_t valid_offset);
  [[nodiscard]] std::uint64_t get_settled_end() const;
  void start_visit();
  void handle_batch(ManifestBatch batch);
  void handle_listings(ManifestBatch batch, const std::map<NodeId, HolderListing>& listings);
  // Also updates losses_ and the visit's returned_frames.
  RepairPlan plan_batch(const ManifestBatch& batch,
                        const std::map<NodeId, HolderListing>& listings);
  // Removes the repairs that have failed repeatedly and recently. Returns whether there were any.
  bool postpone_failing_repairs(std::vector<PartRepair>& repairs) const;
  void start_repair();
  // Ends the loss of each of the visit's returned_frames that can be read, and then one operation.
  void verify_next_frame();
  void finish_operation();

  const LogConfig config_;
  AuditEnvironment& environment_;
  RateLimiter& repair_limiter_;
  AuditLedger ledger_;
  HolderTable holders_;
  PartLosses submitted_losses_ = environment_.get_part_losses();
  LossTable losses_{submitted_losses_};
  Phase phase_ = Phase::kDormant;
  // The frames from here on have never been due. They become due one poll interval after their
  // commit, when the parts that were written twice have arrived too.
  std::uint64_t tail_begin_ = 0;
  std::uint64_t next_tail_begin_ = 0;
  TimePoint tail_time_;
  std::uint64_t floor_ = 0;  // At the last periodic check.
  // The receipts of the frames below it may be older than the last change of a node.
  std::uint64_t in_flight_end_ = 0;
  std::uint64_t scan_position_ = 0;
  std::size_t consecutive_survey_count_ = 0;
  std::optional<Visit> visit_;
  std::map<PartId, RepairFailures> repair_failures_;
  std::uint64_t repaired_bytes_ = 0;
};

}  // namespace trafmat
