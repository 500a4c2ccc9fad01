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
constexpr Duration kAcceptanceTimeout = std::chrono::seconds(30);

void merge_nodes(std::set<NodeId> nodes, std::vector<NodeId>& output) {
  nodes.insert(output.begin(), output.end());
  output.assign(nodes.begin(), nodes.end());
}

}  // namespace

Repairer::Repairer(LeaderContext& context, SegmentChain& chain, LeadershipProbe& probe)
    : context_(context),
      environment_(context.environment),
      chain_(chain),
      probe_(probe),
      auditor_(context, chain, probe, [this] { refresh_health(); }),
      survey_(context, chain, auditor_, [this] { handle_scan(); }),
      acceptance_deadline_(environment_.get_time() + kAcceptanceTimeout) {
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
      !damaged.empty() || !auditor_.find_copies(segment, CopyHealth::kComplete).empty() ||
      find_lost_records(segment.lost_records, segment.extent.sequences) != nullptr;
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
// later loss. It passes over a segment that a node which is down may have, unless that node is
// draining.
bool Repairer::try_continue_acceptance() {
  const std::uint64_t sequence_end = chain_.get_head().acceptable_sequence_end;
  if (sequence_end == 0) {
    return false;
  }
  const TimePoint now = environment_.get_time();
  const std::vector<NodeId> unaudited_nodes = auditor_.list_unaudited_nodes();
  const auto is_unaudited = [&](NodeId node) { return contains_node(unaudited_nodes, node); };
  const auto may_return = [this](NodeId node) {
    const NodeInfo* const info = context_.get_placement().find_node(node);
    return info != nullptr && !info->is_up && !info->is_draining;
  };
  bool is_waiting = false;
  for (const SegmentId id : survey_.get_health()->unsettled_segments[3]) {
    const StoredSegment* segment = chain_.find_closed_segment(id);
    const auto next_time = next_acceptance_times_.find(id);
    const bool has_attempt = next_time != next_acceptance_times_.end();
    if (segment == nullptr || segment->extent.sequences.end > sequence_end ||
        (has_attempt && (next_time->second == TimePoint::max() || now >= acceptance_deadline_)) ||
        !auditor_.find_copies(*segment, CopyHealth::kComplete).empty() ||
        std::ranges::any_of(segment->nodes, may_return)) {
      continue;
    }
    if (std::ranges::any_of(segment->nodes, is_unaudited) ||
        (has_attempt && now < next_time->second)) {
      is_waiting = now < acceptance_deadline_;
      continue;
    }
    accept_segment_loss(*segment);
    return true;
  }
  if (!is_waiting) {
    next_acceptance_times_.clear();
    chain_.submit_change({.edit_head = [](LogHead& next) { next.acceptable_sequence_end = 0; },
                          .on_applied = [this] { repair_next_segment(); }});
  }
  return !is_waiting;
}

void Repairer::accept_segment_loss(const StoredSegment& segment) {
  StoredSegment source = segment;
  source.lost_records = {{segment.extent.sequences, segment.extent.valid}};
  source.nodes = context_.get_placement().get_up_nodes();
  std::ranges::partition(source.nodes,
                         [&](NodeId node) { return contains_node(segment.nodes, node); });
  auditor_.set_segment_in_repair(segment.id);
  find_losses(std::move(source), [this, id = segment.id](const LossSearchResult& result) {
    const StoredSegment& current = *chain_.find_closed_segment(id);
    const bool has_failed = std::ranges::any_of(
        result.failed_nodes, [&](NodeId node) { return contains_node(current.nodes, node); });
    next_acceptance_times_[id] =
        has_failed ? environment_.get_time() + kPassInterval : TimePoint::max();
    if (has_failed || !try_record_losses(current, result)) {
      repair_next_segment();
    }
  });
}

void Repairer::examine_copies(const StoredSegment& segment, std::optional<NodeId> target) {
  StoredSegment source = segment;
  source.nodes = auditor_.find_unexamined_copies(segment);
  // Complete copies can have the metadata of lost records.
  std::ranges::copy(auditor_.find_copies(segment, CopyHealth::kComplete),
                    std::back_inserter(source.nodes));
  if (target && !contains_node(source.nodes, *target)) {
    source.nodes.push_back(*target);
  }
  find_losses(std::move(source), [this, id = segment.id, target](const LossSearchResult& result) {
    const StoredSegment& current = *chain_.find_closed_segment(id);
    if (try_record_losses(current, result)) {
      return permit_.reset();
    }
    examined_members_ = result.examined_members;
    if (const auto member = std::ranges::find(examined_members_, target, &Member::node);
        member != examined_members_.end()) {
      const RecordMetadata& last = chain_.get_head().last_closed_record;
      PlaceholderOptions options{member->incarnation, result.intact_metadata, last};
      if (!last.is_placeholder && !last.sequences.empty()) {
        options.intact_metadata.emplace(last.sequences.begin, last);
      }
      return start_transfer(current, *target, std::move(options));
    }
    permit_.reset();
    if (target) {
      transfer_failure_times_[*target] = environment_.get_time();
    }
    const bool is_repaired =
        auditor_.find_permanent_copies(current).size() >= context_.get_group_size();
    if (!is_repaired || !result.failed_nodes.empty()) {
      extend_backoff(id);
    }
    is_repaired ? record_copies(id) : repair_next_segment();
  });
}

// `done` runs only if the segment still exists.
void Repairer::find_losses(StoredSegment source, LossFinder::Callback done) {
  const SegmentId id = source.id;
  loss_finder_ = std::make_unique<LossFinder>(
      context_, std::move(source), [this, id, done = std::move(done)](LossSearchResult result) {
        loss_finder_.reset();
        if (chain_.find_closed_segment(id) != nullptr) {
          return done(std::move(result));
        }
        permit_.reset();
        repair_next_segment();
      });
}

bool Repairer::try_record_losses(const StoredSegment& segment, const LossSearchResult& result) {
  StoredSegment changed = segment;
  changed.lost_records = result.lost_records;
  for (const NodeId node : result.holders) {
    if (!contains_node(changed.nodes, node)) {
      changed.nodes.push_back(node);
      auditor_.set_copy_complete(segment.id, {node}, false);
    }
  }
  if (changed == segment) {
    return false;
  }
  const auto finish_change = [this, id = segment.id, had_loss = segment.has_loss(),
                              holders = result.holders] {
    has_ended_loss_ = has_ended_loss_ || had_loss;
    unreadable_segments_.erase(id);
    for (const NodeId node : holders) {
      auditor_.request_audit(node);
    }
    refresh_health();
    repair_next_segment();
  };
  chain_.submit_change({.closed_segments = {changed}, .on_applied = finish_change});
  return true;
}

void Repairer::extend_backoff(SegmentId id) {
  Backoff& backoff = unreadable_segments_[id];
  backoff.delay = std::clamp(2 * backoff.delay, kPassInterval, kMaxUnreadableDelay);
  backoff.end_time = environment_.get_time() + backoff.delay;
}

void Repairer::schedule_pass(Duration delay) {
  if (!std::exchange(is_pass_scheduled_, true)) {
    environment_.schedule_callback(delay, [this] { start_pass(); });
  }
}

void Repairer::start_pass() {
  is_pass_scheduled_ = false;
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
  examined_members_.clear();
  if (try_continue_acceptance()) {
    return;
  }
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
    const bool is_repaired =
        auditor_.find_permanent_copies(*segment).size() >= context_.get_group_size();
    const bool needs_examination = !auditor_.find_unexamined_copies(*segment).empty();
    if (is_repaired && !needs_examination) {
      return record_copies(segment->id);
    }
    const auto backoff = unreadable_segments_.find(segment->id);
    const std::optional<NodeId> target = select_target(*segment);
    if ((!target && !needs_examination) || (backoff != unreadable_segments_.end() &&
                                            environment_.get_time() < backoff->second.end_time)) {
      continue;
    }
    if (!target || try_admit_transfer(*segment)) {
      return segment->has_loss() ? examine_copies(*segment, target)
                                 : start_transfer(*segment, *target);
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

void Repairer::start_transfer(const StoredSegment& segment, NodeId target,
                              PlaceholderOptions placeholder_options) {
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
      context_, source, target, TransferUrgency::kBackground,
      [this, id = segment.id](const Status& status) {
        const Member member = transfer_->get_target();
        repaired_bytes_ += transfer_->get_transferred_bytes();
        transfer_.reset();
        permit_.reset();
        // Each attempt reads the segment up to its unreadable record, within the repair rate.
        if (!status.ok() && status.error().code == ErrorCode::kCorrupt) {
          extend_backoff(id);
        }
        const StoredSegment* current = chain_.find_closed_segment(id);
        if (!status.ok() || current == nullptr) {
          transfer_failure_times_[member.node] = environment_.get_time();
          auditor_.request_audit(member.node);  // Removes a partial copy once it is unnecessary.
          return repair_next_segment();
        }
        context_.close_copy(member.node, id, current->extent.sequences);
        auditor_.set_copy_complete(id, member, true, current->lost_records);
        record_copies(id, member);
      },
      auditor_.find_copies(segment, CopyHealth::kComplete), std::move(placeholder_options));
}

void Repairer::record_copies(SegmentId id, std::optional<Member> added) {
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
  const bool is_repaired =
      auditor_.find_permanent_copies(segment).size() >= context_.get_group_size();
  const auto finish_repair = [this, segment, added, unlisted, is_repaired] {
    // An audit after a restart of the node ignored the copy if it was not listed yet.
    if (added) {
      auditor_.set_copy_complete(segment.id, *added, true, segment.lost_records);
      // The floor marker moves with the oldest segment.
      if (const RetentionFloor floor = get_floor(chain_.get_head());
          floor.sequence != 0 && segment.extent.sequences.begin == floor.sequence) {
        expire_copies(context_, environment_, added->node, floor, {});
      }
    }
    refresh_health();
    for (const NodeId node : unlisted) {
      segment.has_loss() ? auditor_.request_audit(node) : context_.remove_copy(node, segment.id);
    }
    if (!is_repaired || examined_members_.empty()) {
      return repair_next_segment();
    }
    // A replaced leader does not know which copies its successor has listed.
    probe_.confirm_leadership(environment_.guard_callback([this, segment](const Status& status) {
      if (status.ok()) {
        auditor_.remove_examined_copies(segment, examined_members_);
        refresh_health();
      }
      repair_next_segment();
    }));
  };
  if (segment == current) {
    return finish_repair();
  }
  chain_.submit_change({.closed_segments = {segment}, .on_applied = finish_repair});
}

}  // namespace trafmat
