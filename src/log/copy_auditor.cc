#include "log/copy_auditor.h"

#include <algorithm>
#include <utility>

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

void CopyAuditor::set_copy_complete(SegmentId segment, NodeId node, bool is_complete) {
  if (is_complete) {
    nodes_[node].damaged.erase(segment);
  } else {
    nodes_[node].damaged.insert(segment);
  }
  if (!context_.get_placement().is_node_up(node)) {
    invalidate_node(node);
  }
}

CopyHealth CopyAuditor::get_health(SegmentId segment, NodeId node) const {
  const NodeState& state = nodes_.at(node);
  const bool is_damaged = state.damaged.contains(segment);
  if (!state.unconfirmed_since) {
    return is_damaged ? CopyHealth::kDamaged : CopyHealth::kComplete;
  }
  return environment_.get_time() - *state.unconfirmed_since < context_.config.repair_delay
             ? CopyHealth::kUnconfirmed
             : CopyHealth::kLost;
}

std::vector<NodeId> CopyAuditor::find_permanent_copies(const StoredSegment& segment) const {
  std::vector<NodeId> nodes = segment.nodes;
  std::erase_if(nodes, [&](NodeId node) {
    const NodeInfo* info = context_.get_placement().find_node(node);
    return info == nullptr || info->is_draining ||
           get_health(segment.id, node) != CopyHealth::kComplete;
  });
  return nodes;
}

void CopyAuditor::invalidate_node(NodeId node) {
  NodeState& state = nodes_[node];
  state.is_audit_due = true;
  state.unconfirmed_since = state.unconfirmed_since.value_or(environment_.get_time());
}

void CopyAuditor::start_audits() {
  for (auto& [node, state] : nodes_) {
    if (state.is_audit_due && !state.is_auditing && running_audit_count_ < kMaxRunningAudits &&
        context_.get_placement().is_node_up(node)) {
      state.is_audit_due = false;
      state.is_auditing = true;
      ++running_audit_count_;
      audit_node(node);
    }
  }
}

void CopyAuditor::audit_node(NodeId node) {
  environment_.call_replica(
      node, {.operation = ReplicaOperation::kList, .segment = {.log = context_.log}}, kDiskTimeout,
      [this, node](Result<ReplicaResponse> response) {
        if (!response.ok()) {
          invalidate_node(node);
          return finish_audit(node, true);
        }
        reconcile_listed_copies(node, response->copies);
        // A replaced leader does not know which copies its successor has listed.
        probe_.confirm_leadership(environment_.guard_callback(
            [this, node, listing = std::move(*response)](const Status& status) {
              finish_audit(node, !status.ok() || remove_unlisted_copies({node, listing.incarnation},
                                                                        listing.copies));
            }));
      });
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

// A segment that was closed after `copies` was taken can be marked damaged in error. The transfer
// that repairs it then finds nothing to do.
void CopyAuditor::reconcile_listed_copies(NodeId node, const std::vector<CopyState>& copies) {
  NodeState& state = nodes_[node];
  if (!state.is_audit_due) {
    state.unconfirmed_since.reset();
  }
  state.damaged.clear();
  for (const StoredSegment& segment : chain_.get_closed_segments()) {
    if (!contains_node(segment.nodes, node)) {
      continue;
    }
    const auto copy = std::ranges::lower_bound(copies, segment.id, {}, &CopyState::id);
    if (copy == copies.end() || copy->id != segment.id ||
        !copy->covers(segment.extent.sequences.end)) {
      state.damaged.insert(segment.id);
    } else if (!copy->is_closed) {
      context_.close_copy(node, segment.id, segment.extent.sequences);
    }
  }
}

bool CopyAuditor::remove_unlisted_copies(Member member, const std::vector<CopyState>& copies) {
  bool has_deferred_copy = false;
  for (const CopyState& copy : copies) {
    const StoredSegment* segment = chain_.find_closed_segment(copy.id);
    if (chain_.is_open_or_future(copy.id) ||
        (segment != nullptr && contains_node(segment->nodes, member.node))) {
      continue;
    }
    if (segment == nullptr) {
      // Records of an unknown segment were never committed, unless etcd has lost updates. They
      // are kept until retention passes them.
      if (copy.extent.empty() || copy.extent.sequences.begin < chain_.get_head().sequence_floor) {
        context_.remove_copy(member, copy.id);
      }
    } else if (copy.id != segment_in_repair_ &&
               find_permanent_copies(*segment).size() >= context_.get_group_size()) {
      context_.remove_copy(member, copy.id);
    } else {
      has_deferred_copy = true;
    }
  }
  return has_deferred_copy;
}

}  // namespace trafmat
