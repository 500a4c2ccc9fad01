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
  const LogHead& head = chain_.get_head();
  if (head.acceptable_sequence_end == 0 || is_recording_losses_) {
    return;
  }
  bool awaits_audit = false;
  for (const SegmentId id : survey_.get_health()->unsettled_segments[3]) {
    const StoredSegment* segment = chain_.find_closed_segment(id);
    if (segment == nullptr || examined_segments_.contains(id) ||
        segment->extent.sequences.end > head.acceptable_sequence_end ||
        segment->get_remaining_extent().empty()) {
      continue;
    }
    if (auditor_.find_copies(*segment, CopyHealth::kDamaged).size() < segment->nodes.size()) {
      awaits_audit = true;
      continue;
    }
    is_recording_losses_ = true;
    loss_finder_ = std::make_unique<LossFinder>(
        context_, *segment, auditor_.find_longest_damaged_copy(*segment).sequences.end,
        [this, id](Result<std::vector<LostRecords>> records) {
          loss_finder_.reset();
          is_recording_losses_ = false;
          if (records.ok()) {
            record_lost_records(id, std::move(*records));
          }
        });
    return;
  }
  if (!awaits_audit) {
    is_recording_losses_ = true;
    chain_.submit_change({.edit_head = [](LogHead& next) { next.acceptable_sequence_end = 0; },
                          .on_applied = [this] { is_recording_losses_ = false; }});
  }
}

void Repairer::record_lost_records(SegmentId id, std::vector<LostRecords> records) {
  examined_segments_.insert(id);
  const StoredSegment* const current = chain_.find_closed_segment(id);
  if (current == nullptr || current->lost_records == records ||
      !auditor_.find_copies(*current, CopyHealth::kComplete).empty()) {
    return record_accepted_losses();
  }
  StoredSegment segment = *current;
  segment.lost_records = std::move(records);
  is_recording_losses_ = true;
  chain_.submit_change({.closed_segments = {segment}, .on_applied = [this] {
                          is_recording_losses_ = false;
                          refresh_health();
                          record_accepted_losses();
                        }});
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
    if (const std::optional<NodeId> node = auditor_.take_returned_copy(segment->id);
        node && !contains_node(segment->nodes, *node)) {
      StoredSegment listed = *segment;
      listed.nodes.push_back(*node);
      return chain_.submit_change({.closed_segments = {listed}, .on_applied = [this] {
                                     refresh_health();
                                     repair_next_segment();
                                   }});
    }
    if (segment->has_loss() && !auditor_.find_whole_copies(*segment).empty()) {
      return verify_whole_copies(*segment, auditor_.find_whole_copies(*segment));
    }
    if (auditor_.find_permanent_copies(*segment).size() >= context_.get_group_size()) {
      return record_copies(segment->id);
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

void Repairer::verify_whole_copies(const StoredSegment& segment, std::vector<NodeId> nodes) {
  const LostRecords& first = segment.lost_records.front();
  const LostRecords& last = segment.lost_records.back();
  const StoredSegment source{.id = segment.id,
                             .extent = {.sequences = {first.sequences.begin, last.sequences.end},
                                        .valid = {first.valid.begin, last.valid.end}},
                             .nodes = std::move(nodes)};
  loss_verifier_ = std::make_unique<LossFinder>(
      context_, source, last.sequences.end,
      [this, source](const Result<std::vector<LostRecords>>& records) {
        loss_verifier_.reset();
        const StoredSegment* const current = chain_.find_closed_segment(source.id);
        if (current == nullptr || !records.ok() || !records->empty()) {
          for (const NodeId node : source.nodes) {
            auditor_.request_audit(node);  // The reads have marked the corrupt copies.
          }
          return repair_next_segment();
        }
        StoredSegment whole = *current;
        whole.lost_records.clear();
        chain_.submit_change({.closed_segments = {whole}, .on_applied = [this] {
                                has_ended_loss_ = true;
                                refresh_health();
                                repair_next_segment();
                              }});
      });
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
  if (segment.lost_records.size() == 1 && !segment.get_remaining_extent().empty()) {
    source.extent = segment.get_remaining_extent();
  }
  transfer_ = std::make_unique<SegmentTransfer>(
      context_, source, target, TransferUrgency::kBackground,
      [this, id = segment.id, extent = source.extent](const Status& status) {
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
        set_copy_transferred(id, member, extent);
        record_copies(id, member, extent);
      },
      auditor_.find_copies(segment, CopyHealth::kComplete));
}

void Repairer::set_copy_transferred(SegmentId id, Member target, const SegmentExtent& extent) {
  const StoredSegment* const segment = chain_.find_closed_segment(id);
  if (segment != nullptr && extent != segment->extent) {
    return auditor_.set_remaining_copy(id, target, extent);
  }
  auditor_.set_copy_complete(id, target, true);
}

void Repairer::record_copies(SegmentId id, std::optional<Member> added,
                             const SegmentExtent& added_extent) {
  const StoredSegment& current = *chain_.find_closed_segment(id);
  StoredSegment segment = current;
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
  const auto finish_repair = [this, id, added, added_extent, unlisted,
                              has_loss = segment.has_loss(),
                              begin = segment.extent.sequences.begin] {
    // An audit after a restart of the node ignored the copy if it was not listed yet.
    if (added) {
      set_copy_transferred(id, *added, added_extent);
      // The floor marker moves with the oldest segment.
      if (const RetentionFloor floor = get_floor(chain_.get_head());
          begin != 0 && begin == floor.sequence) {
        expire_copies(context_, environment_, added->node, floor, {});
      }
    }
    refresh_health();
    for (const NodeId node : unlisted) {
      // The audit keeps a copy that has some of the lost records.
      has_loss ? auditor_.request_audit(node) : context_.remove_copy(node, id);
    }
    repair_next_segment();
  };
  if (segment == current) {
    return finish_repair();
  }
  chain_.submit_change({.closed_segments = {segment}, .on_applied = finish_repair});
}

}  // namespace trafmat
