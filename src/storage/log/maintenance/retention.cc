#include "storage/log/maintenance/retention.h"

#include <algorithm>
#include <map>
#include <vector>

namespace trafmat {

namespace {

constexpr std::uint64_t kFloorStep = get_window_size(kMaxLevel);

// The next two functions return how many of the oldest segments exceed a limit.
std::size_t count_oversized_segments(const RetentionInput& input) {
  std::size_t count = 0;
  std::uint64_t byte_count = input.stored_bytes;
  while (input.limits.max_bytes != 0 && byte_count > input.limits.max_bytes &&
         count < input.closed_segments.size()) {
    byte_count -= input.closed_segments[count++].extent.get_stored_bytes();
  }
  return count;
}

std::size_t count_overage_segments(const RetentionInput& input) {
  const UnixMicros max_age = std::chrono::microseconds(input.limits.max_age).count();
  std::size_t count = 0;
  while (max_age != 0 && count < input.closed_segments.size() &&
         input.closed_segments[count].extent.last_time < input.now - max_age) {
    ++count;
  }
  return count;
}

// Returns the end of the valid offsets that must expire for the size limit, which the oldest
// `count` segments exceed. After a lower limit, the last of them can exceed it alone.
// Then only its share above the limit expires: parts are deleted at the valid floor, and the file
// once later segments have displaced the rest.
std::uint64_t find_oversized_end(const RetentionInput& input, std::size_t count) {
  std::uint64_t later_bytes = input.stored_bytes;
  for (std::size_t index = 0; index < count; ++index) {
    later_bytes -= input.closed_segments[index].extent.get_stored_bytes();
  }
  const SegmentExtent& last = input.closed_segments[count - 1].extent;
  const std::uint64_t max_bytes = input.limits.max_bytes;
  if (last.get_stored_bytes() <= max_bytes || later_bytes >= max_bytes) {
    return last.valid.end;
  }
  const auto kept_count = static_cast<std::uint64_t>(
      __uint128_t{last.valid.size()} * (max_bytes - later_bytes) / last.get_stored_bytes());
  // Fewer packets than one step of the floor do not justify keeping the file.
  return last.valid.end - (kept_count < kFloorStep ? 0 : kept_count);
}

}  // namespace

RetentionFloor compute_feed_floor(const RetentionInput& input, std::uint64_t valid_end) {
  const auto align_segment_end = [&](std::size_t count) {
    return align_to_window(input.closed_segments[count - 1].extent.valid.end, kMaxLevel);
  };
  // The size limit rounds up, so that it is met; the age limit rounds down, so that no newer
  // packet expires.
  RetentionFloor floor;
  if (const std::size_t count = count_oversized_segments(input); count != 0) {
    floor.valid = align_to_window(find_oversized_end(input, count), kMaxLevel) + kFloorStep;
  }
  if (const std::size_t count = count_overage_segments(input); count != 0) {
    floor.valid = std::max(floor.valid, align_segment_end(count));
  }
  const std::uint64_t sealed_end = std::max(align_to_window(valid_end, kMaxLevel), kFloorStep);
  floor.valid = std::min(floor.valid, sealed_end - kFloorStep);
  for (const StoredSegment& segment : input.closed_segments) {
    floor.sequence = segment.extent.sequences.begin;
    if (segment.extent.valid.end >= floor.valid) {
      break;
    }
  }
  return floor;
}

RetentionFloor compute_publisher_floor(const RetentionInput& input) {
  if (input.closed_segments.empty()) {
    return {};
  }
  // The last frontier before the age limit applies until the next record, so its segment is kept.
  const std::size_t overage_count = std::max<std::size_t>(count_overage_segments(input), 1) - 1;
  const std::size_t count = std::min(std::max(count_oversized_segments(input), overage_count),
                                     input.closed_segments.size() - 1);
  return {.sequence = input.closed_segments[count].extent.sequences.begin};
}

void expire_copies(LeaderContext& context, ScopedEnvironment& environment, NodeId node,
                   RetentionFloor floor, std::vector<SegmentId> segments) {
  const auto handle_response = [&context, &environment, node, floor,
                                segments =
                                    std::move(segments)](const Result<ReplicaResponse>& response) {
    // A disk without space even for the marker must still be able to free some.
    if (response.ok() || response.error().code == ErrorCode::kDiskFull) {
      for (const SegmentId segment : segments) {
        context.remove_copy(node, segment);
      }
    } else if (context.get_placement().is_node_up(node)) {
      // A node that is down is audited when it rejoins.
      environment.schedule_callback(kRetryDelay, [&context, &environment, node, floor, segments] {
        expire_copies(context, environment, node, floor, segments);
      });
    }
  };
  environment.call_replica(node,
                           {.operation = ReplicaOperation::kMarkFloor,
                            .segment = make_floor_marker(context.log, floor.sequence),
                            .header = {.valid_floor = floor.valid}},
                           kDiskTimeout, handle_response);
}

void RetentionEnforcer::enforce_limits(std::uint64_t valid_end, std::uint64_t stored_bytes) {
  const RetentionInput input{chain_.get_closed_segments(), stored_bytes,
                             context_.get_retention_limits(), context_.environment.get_wall_time()};
  const RetentionFloor floor = !is_feed_log(context_.log)
                                   ? compute_publisher_floor(input)
                                   : compute_feed_floor(input, delay_valid_end(valid_end));
  const LogHead& head = chain_.get_head();
  if (!is_recording_ && (floor.valid > head.valid_floor || floor.sequence > head.sequence_floor)) {
    record_floor(
        {std::max(floor.valid, head.valid_floor), std::max(floor.sequence, head.sequence_floor)});
  }
}

std::uint64_t RetentionEnforcer::delay_valid_end(std::uint64_t valid_end) {
  const TimePoint now = context_.environment.get_time();
  const std::uint64_t sealed_end = align_to_window(valid_end, kMaxLevel);
  if (sealed_end > (seal_times_.empty() ? delayed_valid_end_ : seal_times_.back().second)) {
    seal_times_.emplace_back(now, sealed_end);
  }
  while (!seal_times_.empty() &&
         now - seal_times_.front().first >= context_.config.retention_delay) {
    delayed_valid_end_ = seal_times_.front().second;
    seal_times_.pop_front();
  }
  return delayed_valid_end_;
}

void RetentionEnforcer::record_floor(RetentionFloor floor) {
  std::map<NodeId, std::vector<SegmentId>> expired;
  for (const StoredSegment& segment : chain_.get_closed_segments()) {
    if (segment.extent.sequences.begin >= floor.sequence) {
      break;
    }
    for (const NodeId node : segment.nodes) {
      expired[node].push_back(segment.id);
    }
  }
  auto remove_copies = [this, floor, expired = std::move(expired)]() mutable {
    is_recording_ = false;
    // The marker must last as long as the segment that follows it, whichever nodes leave.
    if (floor.sequence != 0) {
      for (const NodeId node : chain_.get_closed_segments().front().nodes) {
        expired.try_emplace(node);
      }
    }
    for (const auto& [node, segments] : expired) {
      expire_copies(context_, environment_, node, floor, segments);
    }
    on_advanced_();
  };
  const auto set_floor = [floor](LogHead& head) {
    head.valid_floor = floor.valid;
    head.sequence_floor = floor.sequence;
  };
  is_recording_ = true;
  chain_.submit_change({.edit_head = set_floor, .on_applied = remove_copies});
}

}  // namespace trafmat
