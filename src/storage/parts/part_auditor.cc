#include "storage/parts/part_auditor.h"

#include <algorithm>
#include <set>
#include <utility>

namespace trafmat {
namespace {

constexpr Duration kCheckInterval = std::chrono::milliseconds(100);
// Finding the most endangered groups comes first, but must not starve repair.
constexpr std::size_t kMaxConsecutiveSurveyCount = 64;
constexpr std::uint64_t kMaxVisitRepairBytes = std::uint64_t{64} << 20;
constexpr std::size_t kRepairConcurrency = 16;
// A repair that has failed this often has a cause other than its target. It then waits until the
// targets that it excluded have accepted other repairs.
constexpr int kMinPostponedFailureCount = 3;
constexpr int kPostponedExclusionPeriodCount = 3;
constexpr Duration kVerificationRetryDelay = std::chrono::milliseconds(500);

void merge_nodes(std::set<NodeId> nodes, std::vector<NodeId>& output) {
  nodes.insert(output.begin(), output.end());
  output.assign(nodes.begin(), nodes.end());
}

// Returns the first repairs of the most endangered groups.
std::deque<PartRepair> select_repairs(std::vector<PartRepair> repairs) {
  const int tolerance = std::ranges::min(repairs, {}, &PartRepair::tolerance).tolerance;
  std::deque<PartRepair> selected;
  std::uint64_t byte_count = 0;
  for (PartRepair& repair : repairs) {
    if (repair.tolerance == tolerance && byte_count < kMaxVisitRepairBytes) {
      byte_count += repair.read_bytes;
      selected.push_back(std::move(repair));
    }
  }
  return selected;
}

}  // namespace

PartAuditor::PartAuditor(FeedId feed, Epoch epoch, const LogConfig& config, PlacementPtr placement,
                         AuditEnvironment& environment, RateLimiter& repair_limiter)
    : config_(config),
      environment_(environment),
      repair_limiter_(repair_limiter),
      holders_(feed, epoch, config, environment,
               {.on_change = [this](bool affects_settled) { handle_change(affects_settled); },
                .on_stray_parts = [this](std::uint64_t offset) { handle_stray_parts(offset); },
                .get_settled_end = [this] { return get_settled_end(); }}) {
  holders_.set_placement(std::move(placement));
  handle_change(/*affects_settled=*/true);
  run_periodic_checks();
}

void PartAuditor::add_manifest(const Manifest& manifest) {
  for (const ManifestEntry& part : manifest.parts) {
    if (manifest.valid.begin >= in_flight_end_ &&
        holders_.get_role(part.node) == HolderRole::kPermanent) {
      holders_.add_storing_node(part.node, manifest.valid.end);
    } else {
      ledger_.mark_unverified(manifest.valid);
    }
  }
  activate();
}

void PartAuditor::activate() {
  if (phase_ != Phase::kDormant) {
    return;
  }
  phase_ = Phase::kAdopting;
  holders_.adopt_checkpoint([this](std::uint64_t valid_end) {
    phase_ = Phase::kActive;
    ledger_.clear_range({0, valid_end});
    losses_.mark_readable(OffsetSet({0, valid_end}));
    start_visit();
  });
}

void PartAuditor::add_status(LogStatus& status) const {
  std::set<NodeId> storing_nodes = holders_.list_storing_nodes();
  std::set<NodeId> critical_nodes;
  std::set<std::uint64_t> degraded_segments;
  std::set<std::uint64_t> unavailable_segments;
  bool awaits_parts = false;
  for (const auto& [begin, range] : ledger_.get_unsettled_ranges()) {
    const GroupHealth& health = range.health;
    storing_nodes.insert(health.storing_nodes.begin(), health.storing_nodes.end());
    critical_nodes.insert(health.critical_nodes.begin(), health.critical_nodes.end());
    status.repair_pending_bytes += health.missing_bytes;
    if (health.tolerance < holders_.get_required_tolerance()) {
      degraded_segments.insert(range.segment_begins.begin(), range.segment_begins.end());
    }
    awaits_parts |= health.is_unavailable;
    if (health.is_unavailable || health.has_accepted_loss) {
      unavailable_segments.insert(range.segment_begins.begin(), range.segment_begins.end());
    }
  }
  // Until a range has been examined, any node may hold a part that it depends on.
  const bool is_unknown =
      ledger_.has_unverified_range() || environment_.get_extent().committed_end < in_flight_end_;
  status.has_unverified_copies |= is_unknown;
  for (const NodeInfo& node : holders_.get_placement().nodes) {
    // A node that cannot be listed may hold relocated parts of a degraded group.
    if (is_unknown ||
        (!degraded_segments.empty() && holders_.get_role(node.id) >= HolderRole::kAbsent)) {
      storing_nodes.insert(node.id);
    }
    // Readers may find the missing parts on a node that this leader cannot reach or has yet to
    // list. Records that wait for disk space must not block the restarts that provide it.
    if ((status.waits_for_disk_space ? ledger_.has_unverified_range() : is_unknown) ||
        awaits_parts) {
      critical_nodes.insert(node.id);
    }
  }
  // Until then, the next leader would accept the loss of frames that this one has found readable.
  const bool is_verifying =
      visit_ && (!visit_->returned_frames.empty() || visit_->has_unreadable_frame);
  const bool are_losses_stored = !is_verifying && !losses_.has_changes() &&
                                 environment_.get_part_losses() == submitted_losses_;
  const std::uint64_t min_degraded_count =
      is_unknown || !are_losses_stored || holders_.count_absent_storing_nodes() > 0 ? 1 : 0;
  // A segment may be degraded both as a file and through its parts.
  status.degraded_segment_count = std::max(
      {status.degraded_segment_count, std::uint64_t{degraded_segments.size()}, min_degraded_count});
  status.unavailable_segment_count =
      std::max<std::uint64_t>(status.unavailable_segment_count, unavailable_segments.size());
  status.repaired_bytes += repaired_bytes_;
  merge_nodes(std::move(storing_nodes), status.storing_nodes);
  merge_nodes(std::move(critical_nodes), status.critical_nodes);
}

bool PartAuditor::has_unavailable_group() const {
  return std::ranges::any_of(ledger_.get_unsettled_ranges(),
                             [](const auto& entry) { return entry.second.health.is_unavailable; });
}

void PartAuditor::run_periodic_checks() {
  const LogExtent extent = environment_.get_extent();
  // The listing of the tail also announces a new floor, which saves a round of polls.
  const bool has_new_floor = std::exchange(floor_, extent.floor) != extent.floor;
  if (has_new_floor || environment_.get_time() >= tail_time_) {
    tail_time_ = environment_.get_time() + get_poll_interval(holders_.get_placement());
    ledger_.mark_due({tail_begin_, next_tail_begin_});
    tail_begin_ = std::max(tail_begin_, std::exchange(next_tail_begin_, extent.committed_end));
  }
  if (losses_.has_changes() && !ledger_.has_unverified_range()) {
    submitted_losses_ = losses_.take_losses();
    environment_.store_part_losses(submitted_losses_);
  }
  start_visit();
  holders_.check_nodes(/*should_poll=*/phase_ == Phase::kActive && !(has_new_floor && visit_));
  environment_.schedule_callback(kCheckInterval, [this] { run_periodic_checks(); });
}

void PartAuditor::handle_change(bool affects_settled) {
  const LogExtent extent = environment_.get_extent();
  in_flight_end_ = extent.appended_end;
  ledger_.mark_unsettled_unverified();
  if (affects_settled) {
    ledger_.mark_unverified({extent.floor, extent.committed_end});
    tail_begin_ = std::max(tail_begin_, extent.committed_end);
  }
  if (visit_) {
    visit_->is_outdated = true;
  }
}

void PartAuditor::handle_stray_parts(std::uint64_t valid_offset) {
  ledger_.mark_due({std::max(valid_offset, environment_.get_extent().floor), tail_begin_});
  if (visit_ && valid_offset < visit_->range.end) {
    visit_->is_outdated = true;
  }
}

std::uint64_t PartAuditor::get_settled_end() const {
  const bool is_visiting = visit_ && !visit_->range.empty();
  return std::min(
      {tail_begin_, ledger_.get_first_offset(), is_visiting ? visit_->range.begin : UINT64_MAX});
}

void PartAuditor::start_visit() {
  const LogExtent extent = environment_.get_extent();
  ledger_.clear_range({0, extent.floor});
  if (visit_ || phase_ == Phase::kAdopting) {
    return;
  }
  const auto due = ledger_.find_due_range(scan_position_, extent.committed_end);
  const auto urgent = !due || consecutive_survey_count_ >= kMaxConsecutiveSurveyCount
                          ? ledger_.find_urgent_range(environment_.get_time())
                          : std::nullopt;
  if (!due && !urgent) {
    consecutive_survey_count_ = 0;
    if (ledger_.get_unsettled_ranges().empty()) {
      repair_failures_.clear();
    }
    return;
  }
  consecutive_survey_count_ = urgent ? 0 : consecutive_survey_count_ + 1;
  visit_ =
      Visit{.should_repair = urgent.has_value(), .precedes_checkpoint = phase_ != Phase::kActive};
  environment_.read_manifests(urgent ? *urgent : *due, [this](Result<ManifestBatch> batch) {
    batch ? handle_batch(std::move(*batch)) : visit_.reset();
  });
}

void PartAuditor::handle_batch(ManifestBatch batch) {
  if (batch.is_unreadable) {
    // The range stays due and keeps its parts. Repairs and the later ranges go first.
    if (visit_->should_repair) {
      ledger_.clear_range(batch.range);
      ledger_.mark_unverified(batch.range);
    } else {
      scan_position_ = batch.range.end;
    }
    consecutive_survey_count_ = kMaxConsecutiveSurveyCount;
    return visit_.reset();
  }
  if (phase_ != Phase::kActive) {
    visit_.reset();
    if (!batch.manifests.empty()) {
      return activate();
    }
    ledger_.clear_range(batch.range);
    losses_.mark_readable(OffsetSet({batch.range.begin, batch.range.end}));
    return start_visit();
  }
  if (visit_->precedes_checkpoint) {
    visit_.reset();
    return start_visit();
  }
  const OffsetRange range = batch.range;
  visit_->range = range;
  visit_->is_outdated = false;
  holders_.list_parts(range, [this, batch = std::move(batch)](const auto& listings) {
    handle_listings(batch, listings);
  });
}

void PartAuditor::handle_listings(ManifestBatch batch,
                                  const std::map<NodeId, HolderListing>& listings) {
  const OffsetRange range = batch.range;
  const std::uint64_t floor = environment_.get_extent().floor;
  std::erase_if(batch.manifests,
                [&](const ManifestPtr& manifest) { return manifest->valid.end <= floor; });
  RepairPlan plan = plan_batch(batch, listings);
  const bool has_postponed_repair = postpone_failing_repairs(plan.repairs);

  ledger_.clear_range(range);
  if (!visit_->should_repair) {
    scan_position_ = range.end;
  }
  for (const NodeId node : plan.settled_nodes) {
    holders_.add_storing_node(node, batch.manifests.back()->valid.end);
  }
  if (!plan.health.is_settled) {
    // Otherwise only a change of some node allows progress, and that makes the range due.
    TimePoint repair_time = TimePoint::max();
    if (!plan.repairs.empty()) {
      repair_time = environment_.get_time();
    } else if (has_postponed_repair || holders_.lacks_target()) {
      repair_time = environment_.get_time() + config_.exclusion_period;
    }
    ledger_.add_unsettled_range(range.begin,
                                {range.end, batch.segment_begins, plan.health, repair_time});
  }
  if (visit_->is_outdated || std::ranges::any_of(listings, [this](const auto& entry) {
        return entry.second.role != holders_.get_role(entry.first);
      })) {
    plan.health.is_settled ? ledger_.mark_due(range) : ledger_.mark_unverified(range);
  }

  visit_->pending_count = 1 + plan.removals.size();
  for (auto& [node, parts] : plan.removals) {
    holders_.remove_parts(node, std::move(parts), [this] { finish_operation(); });
  }
  if (visit_->should_repair && !plan.repairs.empty()) {
    visit_->repairs = select_repairs(std::move(plan.repairs));
    for (std::size_t count = 0; count < kRepairConcurrency; ++count) {
      start_repair();
    }
  }
  verify_next_frame();
}

RepairPlan PartAuditor::plan_batch(const ManifestBatch& batch,
                                   const std::map<NodeId, HolderListing>& listings) {
  const bool has_all_listings =
      std::ranges::all_of(holders_.get_placement().nodes, [&](const NodeInfo& node) {
        const auto listing = listings.find(node.id);
        return listing != listings.end() && listing->second.role < HolderRole::kAbsent;
      });
  OffsetSet readable_frames({batch.range.begin, batch.range.end});
  const auto try_accept_loss = [&](const Manifest& manifest) {
    readable_frames.subtract({manifest.valid.begin, manifest.valid.end});
    return losses_.try_accept_loss(manifest.valid, has_all_listings);
  };
  RepairPlan plan = plan_repairs(batch.manifests, listings, holders_.get_domains(),
                                 holders_.get_required_tolerance(), try_accept_loss);
  for (const ManifestPtr& manifest : batch.manifests) {
    const OffsetSet::interval_type offsets(manifest->valid.begin, manifest->valid.end);
    if (losses_.is_confirmed(manifest->valid) && boost::icl::intersects(readable_frames, offsets)) {
      readable_frames.subtract(offsets);
      visit_->returned_frames.push_back(manifest);
    }
  }
  losses_.mark_readable(readable_frames);
  for (auto& [node, parts] : plan.removals) {
    std::erase_if(parts, [&](const PartId& part) {
      return std::ranges::any_of(batch.lost_ranges,
                                 [&](OffsetRange lost) { return lost.contains(part.valid_begin); });
    });
  }
  std::erase_if(plan.removals, [](const auto& entry) { return entry.second.empty(); });
  return plan;
}

bool PartAuditor::postpone_failing_repairs(std::vector<PartRepair>& repairs) const {
  return std::erase_if(repairs, [this](const PartRepair& repair) {
           const auto failures = repair_failures_.find(repair.manifest->get_part_id(repair.index));
           return failures != repair_failures_.end() &&
                  failures->second.count >= kMinPostponedFailureCount &&
                  environment_.get_time() < failures->second.retry_time;
         }) > 0;
}

void PartAuditor::start_repair() {
  if (visit_->repairs.empty()) {
    return;
  }
  const PartRepair repair = std::move(visit_->repairs.front());
  visit_->repairs.pop_front();
  ++visit_->pending_count;
  const auto handle_result = [this, repair](const Status& status) {
    const PartId id = repair.manifest->get_part_id(repair.index);
    if (status) {
      repair_failures_.erase(id);
      repaired_bytes_ += repair.manifest->parts[repair.index].byte_count;
    } else if (repair.manifest->valid.end > environment_.get_extent().floor) {
      RepairFailures& failures = repair_failures_[id];
      ++failures.count;
      failures.retry_time =
          environment_.get_time() + (kPostponedExclusionPeriodCount * config_.exclusion_period);
      holders_.exclude_target(repair.target);
      std::erase_if(visit_->repairs,
                    [&](const PartRepair& other) { return other.target == repair.target; });
    }
    start_repair();
    finish_operation();
  };
  environment_.schedule_callback(
      repair_limiter_.charge_bytes(repair.read_bytes, environment_.get_time()),
      [this, repair, handle_result] { environment_.repair_part(repair, handle_result); });
}

void PartAuditor::verify_next_frame() {
  if (visit_->returned_frames.empty()) {
    if (!visit_->has_unreadable_frame) {
      return finish_operation();
    }
    return environment_.schedule_callback(kVerificationRetryDelay, [this] {
      ledger_.mark_unverified(visit_->range);
      finish_operation();
    });
  }
  const ManifestPtr manifest = visit_->returned_frames.front();
  const auto handle_result = [this, valid = manifest->valid](const Status& status) {
    if (status) {
      losses_.mark_readable(OffsetSet({valid.begin, valid.end}));
    }
    visit_->has_unreadable_frame |= !status;
    visit_->returned_frames.pop_front();
    verify_next_frame();
  };
  std::uint64_t byte_count = 0;
  for (const ManifestEntry& part : manifest->parts) {
    byte_count += part.byte_count;
  }
  environment_.schedule_callback(
      repair_limiter_.charge_bytes(byte_count, environment_.get_time()),
      [this, manifest, handle_result] { environment_.verify_frame(manifest, handle_result); });
}

void PartAuditor::finish_operation() {
  if (--visit_->pending_count == 0) {
    visit_.reset();
    start_visit();
  }
}

}  // namespace trafmat
