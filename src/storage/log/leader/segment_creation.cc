#include "storage/log/leader/segment_creation.h"

#include <tuple>
#include <utility>

namespace trafmat {

namespace {

constexpr Duration kUrgentGracePeriod = std::chrono::milliseconds(50);
// Per process. It exceeds the limits of the other rolls, which therefore cannot block a takeover.
constexpr std::size_t kMaxUrgentCreationCount = 12;
constexpr Duration kUrgentPermitPollInterval = std::chrono::milliseconds(10);
constexpr std::size_t kMaxDeclinedCount = 6;

}  // namespace

SegmentCreation::SegmentCreation(LeaderContext& context, SegmentId id, SegmentHeader header,
                                 SegmentId newest_segment, bool is_urgent, Callback done,
                                 std::function<bool()> can_wait)
    : context_(context),
      environment_(context.environment),
      header_(std::move(header)),
      newest_segment_(newest_segment),
      is_urgent_(is_urgent),
      done_(std::move(done)),
      can_wait_(std::move(can_wait)),
      segment_{.id = id} {
  header_.is_only_copy = context.get_group_size() == 1;
  start_creation();
}

void SegmentCreation::start_creation() {
  if (is_urgent_) {
    permit_ =
        environment_.get_maintenance_limits().creations.try_acquire_permit(kMaxUrgentCreationCount);
    if (!permit_) {
      return environment_.schedule_callback(kUrgentPermitPollInterval,
                                            [this] { start_creation(); });
    }
  }
  const std::vector<NodeId> nodes = context_.rank_nodes(segment_.id);
  candidates_.assign(nodes.begin(), nodes.end());
  segment_.quorum = context_.selector.get_write_quorum();
  request_copies();
}

// A node that is not preferred joins only to complete a quorum, and then even with a full disk.
void SegmentCreation::request_copies() {
  const std::size_t member_count = context_.get_member_count(segment_.quorum);
  for (auto candidate = find_candidate(); candidate != candidates_.end();
       candidate = find_candidate()) {
    const NodeId node = *candidate;
    const std::size_t limit = context_.is_preferred(node) ? member_count : segment_.quorum.size;
    if (segment_.members.size() + pending_nodes_.size() >= limit) {
      break;
    }
    candidates_.erase(candidate);
    const std::uint64_t min_free_bytes = get_min_free_bytes(node);
    pending_nodes_.push_back(node);
    environment_.call_replica(
        node,
        {.operation = ReplicaOperation::kCreate,
         .segment = segment_.id,
         .newest_segment = newest_segment_,
         .is_urgent = !context_.is_preferred(node),
         .header = header_,
         .min_free_bytes = min_free_bytes},
        context_.get_placement().is_node_up(node) ? kDiskTimeout : kControlTimeout,
        [this, node](const Result<ReplicaResponse>& response) { handle_response(node, response); });
  }
  if (pending_nodes_.empty()) {
    finish_creation();
  }
}

std::vector<NodeId> SegmentCreation::list_selected_nodes() const {
  std::vector<NodeId> nodes = segment_.get_nodes();
  nodes.insert(nodes.end(), pending_nodes_.begin(), pending_nodes_.end());
  return nodes;
}

// The leader's domain is the first to get a second member. Its loss needs a takeover anyway, and
// that of any other domain then leaves a quorum.
std::deque<NodeId>::const_iterator SegmentCreation::find_candidate() const {
  const FailureDomains& domains = context_.get_domains();
  const std::vector<NodeId> selected = list_selected_nodes();
  const auto first = std::ranges::find_if(candidates_, [&](NodeId node) {
    return domains.count_domain_nodes(selected, node) < segment_.quorum.get_domain_limit();
  });
  if (first == candidates_.end() || !domains.shares_domain(selected, *first)) {
    return first;
  }
  return std::ranges::min_element(first, candidates_.end(), {}, [&](NodeId node) {
    const std::size_t count = domains.count_domain_nodes(selected, node);
    return std::tuple(count >= segment_.quorum.get_domain_limit(),
                      !context_.get_placement().is_node_up(node), !context_.is_preferred(node),
                      count, count > 0 && contains_node(declined_nodes_, node),
                      count > 0 && domains.are_independent(node, context_.self.node));
  });
}

// Returns 0 unless a preferred node that has not been asked yet can replace `node`, which is
// neither a candidate nor pending, without a loss of domains.
std::uint64_t SegmentCreation::get_min_free_bytes(NodeId node) const {
  const auto count_domain_nodes = [this, selected = list_selected_nodes()](NodeId candidate) {
    return context_.get_domains().count_domain_nodes(selected, candidate);
  };
  const auto alternative = find_candidate();
  const bool has_alternative = alternative != candidates_.end() &&
                               context_.is_preferred(*alternative) &&
                               !contains_node(declined_nodes_, *alternative) &&
                               count_domain_nodes(*alternative) <= count_domain_nodes(node);
  return !is_urgent_ && has_alternative && declined_nodes_.size() < kMaxDeclinedCount
             ? context_.space_tracker.draw_min_free_bytes(segment_.id, node)
             : 0;
}

void SegmentCreation::defer_candidate(NodeId node) {
  candidates_.insert(
      std::ranges::find_if_not(candidates_,
                               [this](NodeId other) { return context_.is_preferred(other); }),
      node);
}

void SegmentCreation::handle_response(NodeId node, const Result<ReplicaResponse>& response) {
  std::erase(pending_nodes_, node);
  if (response.ok()) {
    context_.space_tracker.record_space(node, response->space);
    segment_.members.insert(
        node == context_.self.node ? segment_.members.begin() : segment_.members.end(),
        {node, response->incarnation});
    if (segment_.members.size() == segment_.quorum.size) {
      schedule_finish();
    }
  } else if (response.error().code == ErrorCode::kOverloaded &&
             declined_nodes_.size() <
                 kMaxDeclinedCount + context_.get_member_count(segment_.quorum)) {
    declined_nodes_.push_back(node);
    defer_candidate(node);
  } else {
    last_error_ = make_error(response.error().code, "node {}: {}", node, response.error().message);
    const bool was_preferred = context_.is_preferred(node);
    context_.exclude_node(node);
    if (last_error_.code == ErrorCode::kConflict) {
      return finish_creation();
    }
    if (last_error_.code == ErrorCode::kDiskFull && was_preferred) {
      defer_candidate(node);
    }
  }
  request_copies();
}

void SegmentCreation::schedule_finish() {
  environment_.schedule_callback(
      is_urgent_ ? kUrgentGracePeriod : context_.config.slow_member_timeout, [this] {
        const bool should_wait = can_wait_ && can_wait_();
        should_wait ? schedule_finish() : finish_creation();
      });
}

void SegmentCreation::finish_creation() {
  permit_.reset();
  for (const NodeId node : pending_nodes_) {
    context_.remove_copy(node, segment_.id);
    if (!is_urgent_) {
      context_.exclude_node(node);
    }
  }
  Result<OpenSegment> result = segment_;
  if (segment_.members.size() < segment_.quorum.size || last_error_.code == ErrorCode::kConflict) {
    context_.remove_copies(segment_);
    result = make_error(last_error_.code, "cannot form a replica group: {}", last_error_.message);
  }
  environment_.finish_with([done = done_, result] { done(result); });
}

}  // namespace trafmat
