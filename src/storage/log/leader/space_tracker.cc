#include "storage/log/leader/space_tracker.h"

#include <xxhash.h>

#include <algorithm>
#include <array>

namespace trafmat {

namespace {

// Older reports overstate the free space of a cluster that is filling.
constexpr std::size_t kRecentReportCount = 9;

}  // namespace

void SpaceTracker::record_space(NodeId node, DiskSpace space) {
  std::erase_if(reports_, [node](const Report& report) { return report.first == node; });
  reports_.insert(reports_.begin(), {node, space});
}

std::uint64_t SpaceTracker::draw_min_free_bytes(SegmentId segment, NodeId node) const {
  if (reports_.empty()) {
    return 0;
  }
  std::vector<std::uint64_t> free_bytes(std::min(reports_.size(), kRecentReportCount));
  for (std::size_t index = 0; index < free_bytes.size(); ++index) {
    free_bytes[index] = reports_[index].second.free_bytes;
  }
  std::ranges::sort(free_bytes);
  const std::uint64_t max_bytes = free_bytes[free_bytes.size() / 2] / 2;
  const std::array<std::uint64_t, 4> key = {node, segment.log, segment.epoch, segment.index};
  const std::uint64_t drawn_bytes = XXH3_64bits(key.data(), sizeof(key)) % (max_bytes + 1);
  // The copy must be able to grow to its final size beside the open ones.
  return std::min(max_bytes, drawn_bytes + 2 * segment_bytes_);
}

bool SpaceTracker::lacks_space(SegmentId segment, NodeId node) const {
  const auto report = std::ranges::find(reports_, node, &Report::first);
  return report != reports_.end() && report->second.is_short_of(draw_min_free_bytes(segment, node));
}

bool SpaceTracker::is_disk_full(NodeId node) const {
  const auto report = std::ranges::find(reports_, node, &Report::first);
  return report != reports_.end() && report->second.free_bytes == 0;
}

}  // namespace trafmat
