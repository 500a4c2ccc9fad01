#include "log/repairer.h"

#include <algorithm>
#include <set>
#include <tuple>
#include <utility>

namespace trafmat {

namespace {

constexpr Duration kScanDelay = std::chrono::milliseconds(200);  // Batches changes.
constexpr Duration kRescanInterval = std::chrono::seconds(1);    // While repairs are outstanding.

}  // namespace

Repairer::Repairer(LeaderContext& context, SegmentChain& chain, LeadershipProbe& probe)
    : context_(context),
      environment_(context.environment),
      chain_(chain),
      auditor_(context, chain, probe, [this] { schedule_scan(kScanDelay); }) {
  schedule_scan(kScanDelay);
}

void Repairer::add_closed_segment(const SegmentProgress& segment) {
  for (const MemberProgress& progress : segment.members) {
    // A dropped member may have lost what it acknowledged.
    const NodeInfo* info = context_.get_placement().find_node(progress.member.node);
    const bool is_intact =
        !progress.is_dropped && info != nullptr && info->incarnation == progress.member.incarnation;
    auditor_.set_copy_complete(segment.id, progress.member.node,
                               is_intact && progress.acknowledged_end >= segment.sequences.end);
  }
  if (!is_settled(segment.describe_committed())) {
    schedule_scan(kScanDelay);
  }
}

void Repairer::add_status(LogStatus& status) const {
  std::set<NodeId> storing(status.storing_nodes.begin(), status.storing_nodes.end());
  std::set<NodeId> critical(status.critical_nodes.begin(), status.critical_nodes.end());
  const std::size_t group_size = context_.get_group_size();
  for (const StoredSegment& segment : chain_.get_closed_segments()) {
    const std::vector<NodeId> complete = find_copies(segment, CopyHealth::kComplete);
    const std::size_t permanent_count = auditor_.find_permanent_copies(segment).size();
    ++status.segment_count;
    status.degraded_segment_count += complete.size() < group_size ? 1 : 0;
    status.unavailable_segment_count += complete.empty() ? 1 : 0;
    status.repair_pending_bytes +=
        segment.extent.byte_count * (group_size - std::min(group_size, permanent_count));
    storing.insert(segment.nodes.begin(), segment.nodes.end());
    if (complete.size() == 1) {
      critical.insert(complete.front());
    }
  }
  status.repaired_bytes = repaired_bytes_ + (transfer_ ? transfer_->get_transferred_bytes() : 0);
  status.storing_nodes.assign(storing.begin(), storing.end());
  status.critical_nodes.assign(critical.begin(), critical.end());
}

bool Repairer::is_settled(const StoredSegment& segment) const {
  return segment.nodes.size() == context_.get_group_size() &&
         auditor_.find_permanent_copies(segment).size() == segment.nodes.size();
}

std::vector<NodeId> Repairer::find_copies(const StoredSegment& segment, CopyHealth health) const {
  std::vector<NodeId> nodes = segment.nodes;
  std::erase_if(nodes,
                [&](NodeId node) { return auditor_.get_health(segment.id, node) != health; });
  return nodes;
}

std::optional<NodeId> Repairer::select_target(const StoredSegment& segment) const {
  const std::vector<NodeId> damaged = find_copies(segment, CopyHealth::kDamaged);
  const std::size_t expected_count = auditor_.find_permanent_copies(segment).size() +
                                     find_copies(segment, CopyHealth::kUnconfirmed).size();
  const bool has_source = !damaged.empty() || !find_copies(segment, CopyHealth::kComplete).empty();
  if (expected_count >= context_.get_group_size() || !has_source) {
    return std::nullopt;
  }
  // A damaged copy usually lacks only its tail.
  for (const NodeId node : damaged) {
    if (context_.is_preferred(node)) {
      return node;
    }
  }
  // The leader is last: it already gets a copy of every new segment.
  std::vector<NodeId> candidates = context_.rank_nodes(segment.id);
  std::erase(candidates, context_.self.node);
  candidates.push_back(context_.self.node);
  for (const NodeId node : candidates) {
    if (context_.is_preferred(node) && !contains_node(segment.nodes, node)) {
      return node;
    }
  }
  return std::nullopt;
}

void Repairer::schedule_scan(Duration delay) {
  if (!std::exchange(is_scan_scheduled_, true)) {
    environment_.schedule_callback(delay, [this] { scan_segments(); });
  }
}

void Repairer::scan_segments() {
  is_scan_scheduled_ = false;
  std::vector<std::pair<std::size_t, SegmentId>> unsettled;
  for (const StoredSegment& segment : chain_.get_closed_segments()) {
    if (!is_settled(segment)) {
      // Segments without a complete copy are last, so that failing transfers delay no other.
      const std::size_t copy_count = find_copies(segment, CopyHealth::kComplete).size();
      unsettled.emplace_back(copy_count == 0 ? SIZE_MAX : copy_count, segment.id);
    }
  }
  // Among equals the newest is first, because retention may soon delete the oldest.
  std::ranges::sort(unsettled, [](const auto& left, const auto& right) {
    return std::tie(left.first, right.second) < std::tie(right.first, left.second);
  });
  queue_.clear();
  for (const auto& [priority, id] : unsettled) {
    queue_.push_back(id);
  }
  if (!queue_.empty()) {
    schedule_scan(kRescanInterval);
  }
  if (!is_repairing_) {
    repair_next_segment();
  }
}

void Repairer::repair_next_segment() {
  is_repairing_ = true;
  while (!queue_.empty()) {
    const StoredSegment* segment = chain_.find_closed_segment(queue_.front());
    queue_.pop_front();
    if (segment == nullptr || is_settled(*segment)) {
      continue;
    }
    auditor_.set_segment_in_repair(segment->id);
    if (auditor_.find_permanent_copies(*segment).size() >= context_.get_group_size()) {
      return record_copies(segment->id, std::nullopt);
    }
    if (const std::optional<NodeId> target = select_target(*segment)) {
      return start_transfer(*segment, *target);
    }
  }
  auditor_.set_segment_in_repair(std::nullopt);
  is_repairing_ = false;
}

void Repairer::start_transfer(const StoredSegment& segment, NodeId target) {
  transfer_ = std::make_unique<SegmentTransfer>(
      context_, segment, target, TransferUrgency::kBackground,
      [this, id = segment.id, target](const Status& status) {
        repaired_bytes_ += transfer_->get_transferred_bytes();
        transfer_.reset();
        const StoredSegment* current = chain_.find_closed_segment(id);
        if (!status.ok() || current == nullptr) {
          auditor_.request_audit(target);  // Removes a partial copy once it is unnecessary.
          return repair_next_segment();
        }
        context_.close_copy(target, id, current->extent.sequences);
        auditor_.set_copy_complete(id, target, true);
        record_copies(id, target);
      });
}

void Repairer::record_copies(SegmentId id, std::optional<NodeId> added_node) {
  const StoredSegment& current = *chain_.find_closed_segment(id);
  StoredSegment segment = current;
  if (added_node && !contains_node(segment.nodes, *added_node)) {
    segment.nodes.push_back(*added_node);
  }
  std::vector<NodeId> unlisted = segment.nodes;
  if (std::vector<NodeId> permanent = auditor_.find_permanent_copies(segment);
      permanent.size() >= context_.get_group_size()) {
    permanent.resize(context_.get_group_size());
    segment.nodes = std::move(permanent);
  }
  std::erase_if(unlisted, [&](NodeId node) { return contains_node(segment.nodes, node); });
  const auto finish_repair = [this, id, unlisted] {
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
