#include "storage/log/maintenance/repairer.h"

#include <algorithm>
#include <iterator>
#include <set>
#include <tuple>
#include <utility>

#include "storage/log/maintenance/retention.h"

namespace trafmat {

namespace {

constexpr Duration kPassDelay = std::chrono::milliseconds(200);  // Batches changes.
constexpr Duration kPassInterval = std::chrono::seconds(1);      // While repairs are outstanding.
constexpr Duration kBatchInterval = std::chrono::milliseconds(5);
constexpr Duration kPermitPollInterval = std::chrono::milliseconds(50);
constexpr Duration kMaxUnreadableDelay = std::chrono::seconds(16);

void merge_nodes(std::set<NodeId> nodes, std::vector<NodeId>& output) {
  nodes.insert(output.begin(), output.end());
  output.assign(nodes.begin(), nodes.end());
}

}  // namespace

Repairer::Repairer(LeaderContext& context, SegmentChain& chain, LeadershipProbe& probe)
    : context_(context),
      environment_(context.environment),
      chain_(chain),
      auditor_(context, chain, probe, [this] { refresh_health(); }),
      survey_(context, chain, auditor_, [this] { handle_scan(); }) {
  refresh_health();
}

void Repairer::add_closed_segment(const SegmentProgress& segment) {
  for (const MemberProgress& progress : segment.members) {
    // A dropped member may have lost what it acknowledged.
    auditor_.set_copy_complete(
        segment.id, progress.member,
        !progress.is_dropped && progress.acknowledged_end >= segment.sequences.end);
    if (progress.is_dropped || !context_.is_preferred(progress.member.node)) {
      auditor_.request_audit(progress.member.node);  // It may have lost other copies too.
    }
  }
  if (const StoredSegment* closed = chain_.find_closed_segment(segment.id)) {
    survey_.add_closed_segment(*closed);
  }
  refresh_health();
}

bool Repairer::try_add_status(LogStatus& status) const {
  const std::optional<ChainHealth>& health = survey_.get_health();
  if (!health) {
    return false;
  }
  status.degraded_segment_count += health->degraded_segment_count;
  status.unavailable_segment_count += health->unavailable_segment_count;
  status.repair_pending_bytes += health->repair_pending_bytes;
  status.repaired_bytes = repaired_bytes_ + (transfer_ ? transfer_->get_transferred_bytes() : 0);
  merge_nodes(health->storing_nodes, status.storing_nodes);
  merge_nodes(health->critical_nodes, status.critical_nodes);
  return true;
}

std::optional<NodeId> Repairer::select_target(const StoredSegment& segment) const {
  const std::vector<NodeId> damaged = auditor_.find_copies(segment, CopyHealth::kDamaged);
  const FailureDomains& domains = context_.get_domains();
  std::vector<NodeId> expected_nodes = auditor_.find_permanent_copies(segment);
  std::ranges::copy(auditor_.find_copies(segment, CopyHealth::kUnconfirmed),
                    std::back_inserter(expected_nodes));
  const bool has_source =
      !damaged.empty() || !auditor_.find_copies(segment, CopyHealth::kComplete).empty();
  if (domains.count_domains(expected_nodes) >= context_.get_group_size() || !has_source) {
    return std::nullopt;
  }
  // The leader is last: it already gets a copy of every new segment.
  std::vector<NodeId> candidates = context_.rank_nodes(segment.id);
  std::erase(candidates, context_.self.node);
  candidates.push_back(context_.self.node);
  std::erase_if(candidates, [&](NodeId node) { return contains_node(segment.nodes, node); });
  // A damaged copy usually lacks only its tail.
  candidates.insert(candidates.begin(), damaged.begin(), damaged.end());
  std::erase_if(candidates, [&](NodeId node) {
    return !context_.is_preferred(node) || domains.shares_domain(expected_nodes, node);
  });
  // A node's exclusion can expire between passes although its disk still fails.
  const auto target = std::ranges::min_element(candidates, {}, [&](NodeId node) {
    const auto failure = transfer_failure_times_.find(node);
    return std::pair(failure == transfer_failure_times_.end() ? TimePoint::min() : failure->second,
                     context_.space_tracker.lacks_space(segment.id, node));
  });
  return target == candidates.end() ? std::nullopt : std::optional(*target);
}

void Repairer::handle_scan() {
  is_queue_outdated_ = true;
  schedule_pass(kPassDelay);
}

// The acceptance ends once every segment without a complete copy has been examined, so it hides no
// later loss. Repair still looks for the lost segments.
void Repairer::record_accepted_losses() {
  constexpr std::size_t kMaxSegmentsPerChange = 64;
  const LogHead& head = chain_.get_head();
  if (head.acceptable_sequence_end == 0 || is_recording_losses_) {
    return;
  }
  ChainChange change{.on_applied = [this] {
    is_recording_losses_ = false;
    refresh_health();
  }};
  bool awaits_audit = false;
  for (const SegmentId id : survey_.get_health()->unsettled_segments[3]) {
    const StoredSegment* segment = chain_.find_closed_segment(id);
    if (segment == nullptr || segment->lost_valid_begin ||
        segment->extent.sequences.end > head.acceptable_sequence_end ||
        change.closed_segments.size() == kMaxSegmentsPerChange) {
      continue;
    }
    const SegmentExtent longest = auditor_.find_longest_damaged_copy(*segment);
    if (auditor_.find_copies(*segment, CopyHealth::kDamaged).size() < segment->nodes.size()) {
      awaits_audit = true;
    } else if (longest.sequences.end < segment->extent.sequences.end) {
      change.closed_segments.emplace_back(*segment).lost_valid_begin =
          std::max(longest.valid.end, segment->extent.valid.begin);
    }
  }
  if (change.closed_segments.empty()) {
    if (awaits_audit) {
      return;
    }
    change.edit_head = [](LogHead& next) { next.acceptable_sequence_end = 0; };
  }
  is_recording_losses_ = true;
  chain_.submit_change(std::move(change));
}

void Repairer::schedule_pass(Duration delay) {
  if (!std::exchange(is_pass_scheduled_, true)) {
    environment_.schedule_callback(delay, [this] { start_pass(); });
  }
}

void Repairer::start_pass() {
  is_pass_scheduled_ = false;
  record_accepted_losses();
  if (std::exchange(is_queue_outdated_, false) || queue_.empty()) {
    queue_.clear();
    for (const std::vector<SegmentId>& segments : survey_.get_health()->unsettled_segments) {
      queue_.insert(queue_.end(), segments.begin(), segments.end());
    }
  }
  if (!queue_.empty()) {
    schedule_pass(kPassInterval);
  } else {
    transfer_failure_times_.clear();
    unreadable_segments_.clear();
  }
  if (!is_repairing_) {
    repair_next_segment();
  }
}

void Repairer::repair_next_segment() {
  is_repairing_ = true;
  for (std::size_t count = 0; !queue_.empty(); ++count) {
    if (count == context_.config.segment_batch_size) {
      return environment_.schedule_callback(kBatchInterval, [this] { repair_next_segment(); });
    }
    const StoredSegment* segment = chain_.find_closed_segment(queue_.front());
    queue_.pop_front();
    if (segment == nullptr || auditor_.is_settled(*segment)) {
      continue;
    }
    auditor_.set_segment_in_repair(segment->id);
    if (auditor_.find_permanent_copies(*segment).size() >= context_.get_group_size()) {
      return record_copies(segment->id, std::nullopt);
    }
    const auto backoff = unreadable_segments_.find(segment->id);
    const std::optional<NodeId> target = select_target(*segment);
    if (!target || (backoff != unreadable_segments_.end() &&
                    environment_.get_time() < backoff->second.end_time)) {
      continue;
    }
    if (try_admit_transfer(*segment)) {
      return start_transfer(*segment, *target);
    }
    queue_.push_front(segment->id);
    return environment_.schedule_callback(kPermitPollInterval, [this] { repair_next_segment(); });
  }
  auditor_.set_segment_in_repair(std::nullopt);
  is_repairing_ = false;
}

bool Repairer::try_admit_transfer(const StoredSegment& segment) {
  const bool is_urgent = auditor_.find_copies(segment, CopyHealth::kComplete).size() <= 1;
  permit_ = environment_.get_maintenance_limits().transfers.try_acquire_permit(
      is_urgent ? 2 * context_.config.max_transfer_count : context_.config.max_transfer_count);
  return permit_ != nullptr;
}

void Repairer::start_transfer(const StoredSegment& segment, NodeId target) {
  // If the listed copies lack a record, an unlisted one may have it.
  StoredSegment source = segment;
  if (unreadable_segments_.contains(segment.id)) {
    for (const NodeId node : context_.get_placement().get_up_nodes()) {
      if (node != target && !contains_node(segment.nodes, node)) {
        source.nodes.push_back(node);
      }
    }
  }
  transfer_ = std::make_unique<SegmentTransfer>(
      context_, std::move(source), target, TransferUrgency::kBackground,
      [this, id = segment.id](const Status& status) {
        const Member member = transfer_->get_target();
        repaired_bytes_ += transfer_->get_transferred_bytes();
        transfer_.reset();
        permit_.reset();
        // Each attempt reads the segment up to its unreadable record, within the repair rate.
        if (!status.ok() && status.error().code == ErrorCode::kCorrupt) {
          Backoff& backoff = unreadable_segments_[id];
          backoff.delay = std::clamp(2 * backoff.delay, kPassInterval, kMaxUnreadableDelay);
          backoff.end_time = environment_.get_time() + backoff.delay;
        }
        const StoredSegment* current = chain_.find_closed_segment(id);
        if (!status.ok() || current == nullptr) {
          transfer_failure_times_[member.node] = environment_.get_time();
          auditor_.request_audit(member.node);  // Removes a partial copy once it is unnecessary.
          return repair_next_segment();
        }
        context_.close_copy(member.node, id, current->extent.sequences);
        auditor_.set_copy_complete(id, member, true);
        record_copies(id, member);
      },
      auditor_.find_copies(segment, CopyHealth::kComplete));
}

void Repairer::record_copies(SegmentId id, std::optional<Member> added) {
  const StoredSegment& current = *chain_.find_closed_segment(id);
  StoredSegment segment = current;
  segment.lost_valid_begin.reset();
  if (added && !contains_node(segment.nodes, added->node)) {
    segment.nodes.push_back(added->node);
  }
  std::vector<NodeId> unlisted = segment.nodes;
  if (std::vector<NodeId> permanent = auditor_.find_permanent_copies(segment);
      permanent.size() >= context_.get_group_size()) {
    permanent.resize(context_.get_group_size());
    segment.nodes = std::move(permanent);
  }
  std::erase_if(unlisted, [&](NodeId node) { return contains_node(segment.nodes, node); });
  const auto finish_repair = [this, id, added, unlisted, begin = segment.extent.sequences.begin] {
    // An audit after a restart of the node ignored the copy if it was not listed yet.
    if (added) {
      auditor_.set_copy_complete(id, *added, true);
      // The floor marker moves with the oldest segment.
      if (const RetentionFloor floor = get_floor(chain_.get_head());
          begin != 0 && begin == floor.sequence) {
        expire_copies(context_, environment_, added->node, floor, {});
      }
    }
    refresh_health();
    for (const NodeId node : unlisted) {
      context_.remove_copy(node, id);
    }
    repair_next_segment();
  };
  if (segment == current) {
    return finish_repair();
  }
  chain_.submit_change({.closed_segments = {segment}, .on_applied = finish_repair});
}

}  // namespace trafmat
