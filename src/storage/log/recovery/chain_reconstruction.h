#pragma once

#include <map>
#include <vector>

#include "storage/log/replica/replica_messages.h"

namespace trafmat {

// The copies of one log's segments, by segment and node.
using SegmentCopies = std::map<SegmentId, std::map<NodeId, CopyState>>;

// Appends `segment` to a contiguous chain that reaches its first sequence number, and cuts the
// chain there.
void splice_segment(std::vector<StoredSegment>& chain, StoredSegment segment);

struct ReconstructedLog {
  LogMetadata metadata;  // All of its segments are closed.
  // Unexpired sequence numbers that are cut off from the log, unless their loss was accepted.
  std::vector<OffsetRange> omitted;
};

// Derives a log's metadata from the disks alone. With all disks, or all but one, the result has
// every committed record above the retention floor. It may end with uncommitted records, as the
// result of a takeover may. The log begins after its last gap, unless `marks_gaps`, which sets
// StoredSegment::lost_records instead. Such a segment may be absent from `copies`.
[[nodiscard]] ReconstructedLog reconstruct_log(const SegmentCopies& copies,
                                               bool marks_gaps = false);

}  // namespace trafmat
