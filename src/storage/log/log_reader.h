#pragma once

#include <map>
#include <vector>

#include "control/cluster_view.h"
#include "storage/files/segment_store.h"
#include "storage/log/leader/record_cache.h"
#include "storage/log/log_types.h"
#include "storage/log/replica/copy_reader.h"

namespace trafmat {

// Reads committed records of any log: asks the leader where they are, remembers the answer, and
// reads one of the copies. LogService states the contracts. Confined to one executor.
class LogReader {
 public:
  LogReader(ClusterView& cluster, RecordCache& cache, const SegmentStore& store,
            MemoryBudget& memory)
      : cluster_(cluster), cache_(cache), store_(store), memory_(memory) {}

  // Returns records of one segment. Ignores query.sequence_limit.
  Task<Result<std::vector<LogRecord>>> read_records(LogId log, SegmentReadRequest query);

  Task<Result<std::vector<RangeLocation>>> locate_range(LogId log, OffsetRange valid);

 private:
  // Both return consecutive segments, starting with the one that has the first selected record.
  [[nodiscard]] std::vector<StoredSegment> find_known_segments(LogId log,
                                                               const SegmentReadRequest& query);
  Task<Result<std::vector<StoredSegment>>> fetch_segments(
      LogId log, SegmentReadRequest query, Consistency consistency = Consistency::kCommitted);
  Task<Result<std::vector<LogRecord>>> confirm_loss(StoredSegment segment,
                                                    SegmentReadRequest query);

  void cache_segment(const StoredSegment& segment);
  Task<Result<std::vector<LogRecord>>> read_segment(StoredSegment segment,
                                                    SegmentReadRequest query);

  ClusterView& cluster_;
  RecordCache& cache_;
  const SegmentStore& store_;
  MemoryBudget& memory_;
  CopyReader copies_{cluster_};
  std::map<LogId, std::vector<StoredSegment>> locations_;  // In id order, with gaps.
  CacheStamp locations_stamp_;
};

}  // namespace trafmat
