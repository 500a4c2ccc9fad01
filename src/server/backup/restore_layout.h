#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "common/time_range.h"
#include "control/placement/failure_domains.h"
#include "server/backup/backup_directory.h"
#include "storage/log/log_config.h"

// Where a restore puts the records and parts. Each host computes it by itself, so it depends only
// on the backup and on the list of nodes, and on no configuration. Performs no I/O.
namespace trafmat {

// The total of consecutive records of a log.
struct RecordTotals {
  std::uint64_t record_bytes = 0;
  std::uint64_t stored_bytes = 0;  // With their parts.
  TimeRange times;                 // From the first record to the last.

  void add_record(const LogRecord& record);
};

class RestoreLayout {
 public:
  // `nodes` get the data. They are sorted, and not empty.
  RestoreLayout(const wire::BackupManifest& manifest, const std::vector<NodeId>& nodes);

  // Whether a segment with the records of `segment` ends before a record of `next_time`. `log` are
  // all records of its log, of which the earlier segments have `preceding_bytes`.
  [[nodiscard]] bool is_segment_full(const RecordTotals& segment, UnixMicros next_time,
                                     const RecordTotals& log, std::uint64_t preceding_bytes) const;

  [[nodiscard]] std::vector<NodeId> select_segment_holders(LogId log, std::uint64_t index) const;

  // Returns the holders of each part of `manifest`, with as many copies as repair would make. The
  // result is valid until the next call.
  const std::vector<std::vector<NodeId>>& select_part_holders(const Manifest& manifest);

 private:
  std::vector<NodeInfo> nodes_;
  FailureDomains domains_;
  LogConfig log_config_;
  std::shared_ptr<const Manifest> planned_manifest_;
  std::vector<std::vector<NodeId>> part_holders_;  // Of planned_manifest_.
};

}  // namespace trafmat
