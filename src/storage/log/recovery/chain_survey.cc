#include "storage/log/recovery/chain_survey.h"

#include <algorithm>
#include <iterator>
#include <ranges>
#include <utility>

namespace trafmat {

namespace {

constexpr Duration kBatchInterval = std::chrono::milliseconds(1);

// `records` are newest first.
void prepend_lost_records(const LostRecords& lost, std::vector<LostRecords>& records) {
  if (records.empty() || records.back().sequences.begin != lost.sequences.end) {
    return records.push_back(lost);
  }
  records.back().sequences.begin = lost.sequences.begin;
  records.back().valid.begin = lost.valid.begin;
}

}  // namespace

ChainSurvey::ChainSurvey(LeaderContext& context, const SegmentChain& chain,
                         const CopyAuditor& auditor, std::function<void()> on_scanned)
    : context_(context),
      environment_(context.environment),
      chain_(chain),
      auditor_(auditor),
      on_scanned_(std::move(on_scanned)) {}

void ChainSurvey::refresh_health() {
  is_rescan_due_ = partial_health_.has_value();
  if (!is_rescan_due_) {
    partial_health_ = ChainHealth{};
    scan_batch(UINT64_MAX);
  }
}

void ChainSurvey::add_closed_segment(const StoredSegment& segment) {
  if (health_) {
    add_segment(segment, *health_);
  }
  if (partial_health_) {
    add_segment(segment, *partial_health_);
  }
}

void ChainSurvey::scan_batch(std::uint64_t sequence_end) {
  const std::deque<StoredSegment>& segments = chain_.get_closed_segments();
  auto position = std::ranges::partition_point(segments, [&](const StoredSegment& segment) {
    return segment.extent.sequences.begin < sequence_end;
  });
  for (std::size_t count = 0; position != segments.begin(); ++count) {
    if (count == context_.config.segment_batch_size) {
      return environment_.schedule_callback(
          kBatchInterval, [this, end = position->extent.sequences.begin] { scan_batch(end); });
    }
    add_segment(*--position, *partial_health_);
  }
  health_ = std::exchange(partial_health_, std::nullopt);
  on_scanned_();
  if (is_rescan_due_) {
    refresh_health();
  }
}

void ChainSurvey::add_segment(const StoredSegment& segment, ChainHealth& health) const {
  const std::vector<NodeId> complete = auditor_.find_copies(segment, CopyHealth::kComplete);
  health.storing_nodes.insert(segment.nodes.begin(), segment.nodes.end());
  if (complete.size() == 1) {
    health.critical_nodes.insert(complete.front());
  }
  // No audit tells which records a damaged copy has, so each may be the only one of some.
  if (complete.empty()) {
    std::ranges::copy(auditor_.find_partial_copies(segment),
                      std::inserter(health.critical_nodes, health.critical_nodes.end()));
  }
  health.unavailable_segment_count += complete.empty() || segment.has_loss() ? 1 : 0;
  if (segment.has_loss()) {
    for (const LostRecords& lost : segment.lost_records | std::views::reverse) {
      prepend_lost_records(lost, health.lost_records);
    }
    for (const NodeId node : auditor_.find_unexamined_copies(segment)) {
      health.storing_nodes.insert(node);
      health.critical_nodes.insert(node);
    }
    const std::vector<NodeId> unaudited_nodes = auditor_.list_unaudited_nodes();
    health.storing_nodes.insert(unaudited_nodes.begin(), unaudited_nodes.end());
  }
  if (auditor_.is_settled(segment)) {
    return;
  }
  const std::size_t group_size = context_.get_group_size();
  const std::size_t permanent_count = auditor_.find_permanent_copies(segment).size();
  const std::size_t domain_count = context_.get_domains().count_domains(complete);
  health.degraded_segment_count += domain_count < group_size ? 1 : 0;
  health.repair_pending_bytes +=
      segment.extent.byte_count * (group_size - std::min(group_size, permanent_count));
  const std::size_t priority = complete.empty() ? 3 : std::min<std::size_t>(domain_count - 1, 2);
  health.unsettled_segments[priority].push_back(segment.id);
}

}  // namespace trafmat
