#include "storage/log/maintenance/copy_auditor.h"

#include <algorithm>
#include <utility>

#include "storage/log/maintenance/retention.h"

namespace trafmat {

namespace {

constexpr std::size_t kMaxRunningAudits = 8;
constexpr Duration kAuditRetryDelay = std::chrono::seconds(2);

}  // namespace

CopyAuditor::CopyAuditor(LeaderContext& context, const SegmentChain& chain, LeadershipProbe& probe,
                         std::function<void()> on_change)
    : context_(context),
      environment_(context.environment),
      chain_(chain),
      probe_(probe),
      on_change_(std::move(on_change)) {
  const NodeState initial{.unconfirmed_since = environment_.get_time(), .is_audit_due = true};
  for (const StoredSegment& segment : chain.get_closed_segments()) {
    for (const NodeId node : segment.nodes) {
      nodes_.try_emplace(node, initial);
    }
  }
  start_audits();
}

void CopyAuditor::request_audit(NodeId node) {
  nodes_[node].is_audit_due = true;
  start_audits();
}

void CopyAuditor::handle_placement_change(const Placement& previous) {
  for (const NodeInfo& before : previous.nodes) {
    const NodeInfo* after = context_.get_placement().find_node(before.id);
    // A node that never joined has no copies.
    if (before.incarnation != 0 && (after == nullptr || after->is_up != before.is_up ||
                                    after->incarnation != before.incarnation)) {
      invalidate_node(before.id);
    }
  }
  start_audits();
  on_change_();
}

void CopyAuditor::set_copy_complete(SegmentId segment, Member member, bool is_complete) {
  const NodeId node = member.node;
  const NodeInfo* info = context_.get_placement().find_node(node);
  if (is_complete && info != nullptr && info->incarnation == member.incarnation) {
    nodes_[node].damaged.erase(segment);
  } else {
    nodes_[node].damaged.try_emplace(segment);
  }
  if (!context_.get_placement().is_node_up(node)) {
    invalidate_node(node);
  }
}

void CopyAuditor::set_remaining_copy(SegmentId segment, Member member,
                                     const SegmentExtent& remaining) {
  set_copy_complete(segment, member, false);
  if (context_.get_placement().is_process_up(member.node, member.incarnation)) {
    nodes_[member.node].damaged[segment] = {.extent = remaining};
  }
}

CopyHealth CopyAuditor::get_health(const StoredSegment& segment, NodeId node) const {
  const NodeState& state = nodes_.at(node);
  const auto copy = state.damaged.find(segment.id);
  const bool is_damaged =
      copy != state.damaged.end() &&
      (copy->second.is_corrupt || segment.lost_records.size() != 1 ||
       segment.get_remaining_extent().empty() ||
       copy->second.extent.sequences.end < segment.get_remaining_extent().sequences.end);
  if (!state.unconfirmed_since) {
    return is_damaged ? CopyHealth::kDamaged : CopyHealth::kComplete;
  }
  return environment_.get_time() - *state.unconfirmed_since < context_.config.repair_delay
             ? CopyHealth::kUnconfirmed
             : CopyHealth::kLost;
}

std::vector<NodeId> CopyAuditor::find_copies(const StoredSegment& segment,
                                             CopyHealth health) const {
  std::vector<NodeId> nodes = segment.nodes;
  std::erase_if(nodes, [&](NodeId node) { return get_health(segment, node) != health; });
  return nodes;
}

std::vector<NodeId> CopyAuditor::find_permanent_copies(const StoredSegment& segment) const {
  std::vector<NodeId> nodes = segment.nodes;
  std::erase_if(nodes, [&](NodeId node) {
    const NodeInfo* info = context_.get_placement().find_node(node);
    return info == nullptr || info->is_draining ||
           get_health(segment, node) != CopyHealth::kComplete;
  });
  return context_.get_domains().select_one_per_domain(std::move(nodes));
}

bool CopyAuditor::has_refused_audit(NodeId node) const {
  const auto state = nodes_.find(node);
  return state != nodes_.end() && state->second.has_refused_audit;
}

SegmentExtent CopyAuditor::find_longest_damaged_copy(const StoredSegment& segment) const {
  SegmentExtent longest;
  for (const NodeId node : segment.nodes) {
    const auto& damaged = nodes_.at(node).damaged;
    if (const auto copy = damaged.find(segment.id);
        copy != damaged.end() && copy->second.extent.sequences.end > longest.sequences.end) {
      longest = copy->second.extent;
    }
  }
  return longest;
}

std::vector<NodeId> CopyAuditor::find_whole_copies(const StoredSegment& segment) const {
  std::vector<NodeId> nodes = segment.nodes;
  std::erase_if(nodes, [&](NodeId node) {
    const NodeState& state = nodes_.at(node);
    return state.unconfirmed_since || state.damaged.contains(segment.id);
  });
  return nodes;
}

std::vector<NodeId> CopyAuditor::find_full_length_copies(const StoredSegment& segment) const {
  std::vector<NodeId> nodes = segment.nodes;
  std::erase_if(nodes, [&](NodeId node) {
    const NodeState& state = nodes_.at(node);
    const auto copy = state.damaged.find(segment.id);
    return state.unconfirmed_since ||
           (copy != state.damaged.end() &&
            copy->second.extent.sequences.end < segment.get_remaining_extent().sequences.end);
  });
  return nodes;
}

std::optional<NodeId> CopyAuditor::take_returned_copy(SegmentId segment) {
  const auto entry = returned_copies_.extract(segment);
  return entry.empty() ? std::nullopt : std::optional(entry.mapped());
}

bool CopyAuditor::is_settled(const StoredSegment& segment) const {
  return !returned_copies_.contains(segment.id) &&
         (!segment.has_loss() || find_whole_copies(segment).empty()) &&
         segment.nodes.size() == context_.get_group_size() &&
         find_permanent_copies(segment).size() == segment.nodes.size();
}

void CopyAuditor::invalidate_node(NodeId node) {
  NodeState& state = nodes_[node];
  state.is_audit_due = true;
  state.is_invalidated = true;
  state.unconfirmed_since = state.unconfirmed_since.value_or(environment_.get_time());
}

void CopyAuditor::start_audits() {
  for (auto& [node, state] : nodes_) {
    if (state.is_audit_due && !state.is_auditing && running_audit_count_ < kMaxRunningAudits &&
        context_.get_placement().is_node_up(node)) {
      state.is_audit_due = false;
      state.is_invalidated = false;
      state.is_auditing = true;
      ++running_audit_count_;
      audit_batch(node, {.log = context_.log}, false);
    }
  }
}

void CopyAuditor::audit_batch(NodeId node, SegmentId first, bool should_repeat) {
  const std::size_t limit = context_.config.segment_batch_size;
  const auto handle_response = [=, this](Result<ReplicaResponse> response) {
    nodes_[node].has_refused_audit =
        !response.ok() && response.error().code == ErrorCode::kOverloaded;
    if (!response.ok()) {
      invalidate_node(node);
      return finish_audit(node, true);
    }
    Listing listing{{node, response->incarnation}, first, {}, std::move(response->copies)};
    if (listing.copies.size() == limit) {
      listing.end = listing.copies.back().id;
      ++listing.end->index;
    }
    reconcile_listed_copies(listing);
    // A replaced leader does not know which copies its successor has listed.
    probe_.confirm_leadership(environment_.guard_callback(
        [this, node, should_repeat, listing = std::move(listing)](const Status& status) {
          const bool is_incomplete =
              !status.ok() || remove_unlisted_copies(listing) || should_repeat;
          listing.end ? audit_batch(node, *listing.end, is_incomplete)
                      : finish_audit(node, is_incomplete);
        }));
  };
  environment_.call_replica(
      node, {.operation = ReplicaOperation::kList, .segment = first, .copy_limit = limit},
      kDiskTimeout, handle_response);
}

void CopyAuditor::finish_audit(NodeId node, bool should_repeat) {
  --running_audit_count_;
  NodeState& state = nodes_[node];
  state.is_audit_due = state.is_audit_due || should_repeat;
  environment_.schedule_callback(should_repeat ? kAuditRetryDelay : Duration::zero(),
                                 [this, &state] {
                                   state.is_auditing = false;
                                   start_audits();
                                 });
  start_audits();
  on_change_();
}

// A segment that was closed after `listing` was taken can be marked damaged in error. The transfer
// that repairs it then finds nothing to do.
void CopyAuditor::reconcile_listed_copies(const Listing& listing) {
  const auto& [member, first, end, copies] = listing;
  const NodeId node = member.node;
  NodeState& state = nodes_[node];
  if (!end && !state.is_invalidated) {
    state.unconfirmed_since.reset();
  }
  state.damaged.erase(state.damaged.lower_bound(first),
                      end ? state.damaged.lower_bound(*end) : state.damaged.end());
  const std::deque<StoredSegment>& segments = chain_.get_closed_segments();
  for (auto position = std::ranges::lower_bound(segments, first, {}, &StoredSegment::id);
       position != segments.end() && (!end || position->id < *end); ++position) {
    const StoredSegment& segment = *position;
    if (!contains_node(segment.nodes, node)) {
      continue;
    }
    const auto copy = std::ranges::lower_bound(copies, segment.id, {}, &CopyState::id);
    if (copy == copies.end() || copy->id != segment.id) {
      state.damaged.try_emplace(segment.id);
    } else if (!copy->covers(segment.extent.sequences.end)) {
      state.damaged[segment.id] = {copy->get_stored_extent(), copy->is_corrupt};
    } else if (!copy->is_closed) {
      context_.close_copy(node, segment.id, segment.extent.sequences);
    }
  }
}

bool CopyAuditor::remove_unlisted_copies(const Listing& listing) {
  const Member member = listing.member;
  const std::uint64_t sequence_floor = chain_.get_head().sequence_floor;
  std::vector<SegmentId> expired;
  bool has_deferred_copy = false;
  for (const CopyState& copy : listing.copies) {
    const StoredSegment* segment = chain_.find_closed_segment(copy.id);
    if (is_floor_marker(copy.id) || chain_.is_open_or_future(copy.id) ||
        (segment != nullptr && contains_node(segment->nodes, member.node))) {
      continue;
    }
    if (segment == nullptr) {
      // Records of an unknown segment were never committed, unless etcd has lost updates. They
      // are kept until retention passes them.
      if (copy.extent.empty()) {
        context_.remove_copy(member, copy.id);
      } else if (copy.extent.sequences.begin < sequence_floor) {
        expired.push_back(copy.id);
      }
    } else if (segment->has_loss() && copy.covers(segment->extent.sequences.end)) {
      returned_copies_[copy.id] = member.node;
    } else if (segment->has_loss() && copy.get_stored_extent().sequences.end >
                                          segment->get_remaining_extent().sequences.end) {
      continue;  // It is the only copy of some lost records.
    } else if (copy.id != segment_in_repair_ &&
               find_permanent_copies(*segment).size() >= context_.get_group_size()) {
      context_.remove_copy(member, copy.id);
    } else {
      has_deferred_copy = true;
    }
  }
  // Every audit restores the floor marker, which a replaced disk lacks.
  if (!expired.empty() || (sequence_floor != 0 && !listing.end)) {
    expire_copies(context_, environment_, member.node, get_floor(chain_.get_head()),
                  std::move(expired));
  }
  return has_deferred_copy;
}

}  // namespace trafmat
