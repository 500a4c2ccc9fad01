#include "storage/log/maintenance/copy_auditor.h"

#include <algorithm>
#include <utility>

#include "storage/log/maintenance/retention.h"

namespace trafmat {

namespace {

constexpr std::size_t kMaxRunningAudits = 8;
constexpr Duration kAuditRetryDelay = std::chrono::seconds(2);

bool may_have_lost_records(const CopyState& copy, const StoredSegment& segment) {
  return segment.has_loss() && copy.header.lost_records != segment.lost_records;
}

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
  if (std::ranges::any_of(chain.get_closed_segments(), &StoredSegment::has_loss)) {
    for (const NodeInfo& node : context.get_placement().nodes) {
      nodes_.try_emplace(node.id, initial);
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

void CopyAuditor::set_copy_complete(SegmentId segment, Member member, bool is_complete,
                                    std::vector<LostRecords> lost_records) {
  const NodeId node = member.node;
  const NodeInfo* info = context_.get_placement().find_node(node);
  NodeState& state = nodes_[node];
  state.unexamined_segments.erase(segment);
  if (!is_complete || info == nullptr || info->incarnation != member.incarnation) {
    state.partial_copies.try_emplace(segment);
  } else if (lost_records.empty()) {
    state.partial_copies.erase(segment);
  } else {
    state.partial_copies[segment] = {true, std::move(lost_records)};
  }
  if (!context_.get_placement().is_node_up(node)) {
    invalidate_node(node);
  }
}

void CopyAuditor::remove_examined_copies(const StoredSegment& segment,
                                         const std::vector<Member>& examined_members) {
  for (const Member member : examined_members) {
    if (!contains_node(segment.nodes, member.node)) {
      context_.remove_copy(member, segment.id);
      nodes_[member.node].unexamined_segments.erase(segment.id);
    }
  }
}

CopyHealth CopyAuditor::get_health(const StoredSegment& segment, NodeId node) const {
  const NodeState& state = nodes_.at(node);
  const auto copy = state.partial_copies.find(segment.id);
  // After a restart, a closed file with corrupt records seems whole until they are read.
  const bool is_damaged =
      copy == state.partial_copies.end()
          ? segment.has_loss()
          : !segment.has_loss() || copy->second.lost_records != segment.lost_records;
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

std::vector<NodeId> CopyAuditor::find_partial_copies(const StoredSegment& segment) const {
  std::vector<NodeId> nodes = find_copies(segment, CopyHealth::kDamaged);
  std::erase_if(nodes, [&](NodeId node) {
    const auto& copies = nodes_.at(node).partial_copies;
    const auto copy = copies.find(segment.id);
    return copy != copies.end() && !copy->second.has_records;
  });
  return nodes;
}

std::vector<NodeId> CopyAuditor::find_unexamined_copies(const StoredSegment& segment) const {
  if (!segment.has_loss()) {
    return {};
  }
  std::vector<NodeId> nodes = find_partial_copies(segment);
  for (const auto& [node, state] : nodes_) {
    if (state.unexamined_segments.contains(segment.id) && !contains_node(segment.nodes, node) &&
        context_.get_placement().is_node_up(node)) {
      nodes.push_back(node);
    }
  }
  return nodes;
}

std::vector<NodeId> CopyAuditor::list_unaudited_nodes() const {
  std::vector<NodeId> nodes;
  for (const auto& [node, state] : nodes_) {
    if (state.unconfirmed_since && context_.get_placement().is_node_up(node) &&
        !state.has_refused_audit) {
      nodes.push_back(node);
    }
  }
  return nodes;
}

bool CopyAuditor::is_settled(const StoredSegment& segment) const {
  return find_unexamined_copies(segment).empty() &&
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
  const auto erase_listed_range = [&listing](auto& entries) {
    entries.erase(entries.lower_bound(listing.first),
                  listing.end ? entries.lower_bound(*listing.end) : entries.end());
  };
  erase_listed_range(state.partial_copies);
  erase_listed_range(state.unexamined_segments);
  for (const CopyState& copy : copies) {
    const StoredSegment* segment = chain_.find_closed_segment(copy.id);
    if (segment != nullptr && may_have_lost_records(copy, *segment) &&
        !contains_node(segment->nodes, node)) {
      state.unexamined_segments.insert(copy.id);
    }
  }
  const std::deque<StoredSegment>& segments = chain_.get_closed_segments();
  for (auto position = std::ranges::lower_bound(segments, first, {}, &StoredSegment::id);
       position != segments.end() && (!end || position->id < *end); ++position) {
    const StoredSegment& segment = *position;
    if (!contains_node(segment.nodes, node)) {
      continue;
    }
    const auto copy = std::ranges::lower_bound(copies, segment.id, {}, &CopyState::id);
    if (copy == copies.end() || copy->id != segment.id) {
      state.partial_copies.try_emplace(segment.id);
    } else if (copy->is_intact_with_placeholders(segment.extent.sequences.end)) {
      state.partial_copies[segment.id] = {true, copy->header.lost_records};
    } else if (!copy->covers(segment.extent.sequences.end)) {
      state.partial_copies[segment.id] = {.has_records = !copy->get_stored_extent().empty()};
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
    } else if (copy.id != segment_in_repair_ && !may_have_lost_records(copy, *segment) &&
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
