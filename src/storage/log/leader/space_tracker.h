#pragma once

#include <cstdint>
#include <utility>
#include <vector>

#include "storage/log/replica/replica_messages.h"

namespace trafmat {

// Steers a leader's new copies away from disks with much less free space than the others, so that
// all become full at about the same time. Performs no I/O. See journal/free-space.md.
class SpaceTracker {
 public:
  explicit SpaceTracker(std::uint64_t segment_bytes) : segment_bytes_(segment_bytes) {}

  void record_space(NodeId node, DiskSpace space);

  // Returns the free space below which `node` should leave `segment` to others. It is pseudo-random
  // up to half of the median free space, so a fuller disk's share of the copies is proportional to
  // its free space.
  [[nodiscard]] std::uint64_t draw_min_free_bytes(SegmentId segment, NodeId node) const;

  // Whether the last report of `node` is below that minimum.
  [[nodiscard]] bool lacks_space(SegmentId segment, NodeId node) const;

  // Whether the last report of `node` has no free space.
  [[nodiscard]] bool is_disk_full(NodeId node) const;

 private:
  using Report = std::pair<NodeId, DiskSpace>;

  std::uint64_t segment_bytes_;
  std::vector<Report> reports_;  // One per node, the newest first.
};

}  // namespace trafmat
