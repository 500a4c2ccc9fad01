#pragma once

#include <cstddef>
#include <memory>
#include <vector>

#include "control/cluster_view.h"
#include "storage/log/log_types.h"
#include "storage/log/metadata/metadata.h"
#include "storage/log/replica/replica_messages.h"

namespace trafmat {

// Reads a segment from the first of its copies to answer. It starts with the nearest, and asks the
// next when a read fails or is slow. Confined to one executor.
class CopyReader {
 public:
  explicit CopyReader(ClusterView& cluster) : cluster_(cluster) {}

  // Ignores query.sequence_limit. Returns kDataLoss if every node answers that its copy is corrupt
  // or lacks the first record, or if one confirms its accepted loss, and kUnavailable if they fail
  // otherwise. A read that `is_large` for this node's memory asks a second copy only if the first
  // seems to have stalled.
  Task<Result<std::vector<LogRecord>>> read_records(StoredSegment segment, SegmentReadRequest query,
                                                    bool is_large = false);

 private:
  struct Read;

  void sort_copies(std::vector<NodeId>& nodes);
  Task<> read_copy(std::shared_ptr<Read> read, NodeId node);

  ClusterView& cluster_;
  std::size_t hedged_count_ = 0;  // Unanswered reads that are waiting for several copies.
};

}  // namespace trafmat
