#pragma once

#include <cstddef>
#include <functional>
#include <memory>
#include <vector>

#include "common/async.h"
#include "common/log_record.h"
#include "common/result.h"
#include "common/service_context.h"
#include "storage/log/leader/leader_extension.h"
#include "storage/log/leader/log_writer.h"
#include "storage/log/log_config.h"
#include "storage/log/log_types.h"
#include "storage/log/record_query.h"

namespace trafmat {

inline constexpr std::size_t kDefaultReadBytes = std::size_t{8} << 20;

// The replicated logs of a cluster: one per feed, and kPublisherLog. A node leads the logs that
// the placement assigns to it, stores copies for other leaders, and can read any log.
//
// Readers see committed records only. Every read can fail with kNotFound (no such log), kExpired
// (below the retention floor), kDataLoss (every copy is damaged) or kUnavailable (no reachable
// leader or copy, or the position is beyond the tail that the leader knows). Only a kConfirmed tail
// proves that a position is not committed. Thread-safe.
class LogService {
 public:
  using WriterListener = std::function<void(std::shared_ptr<LogWriter>)>;
  using CommitListener = std::function<void(LogId, Epoch, const LogRecord&)>;

  virtual ~LogService() = default;

  // Add listeners before start(). All are called on one event loop and must return quickly.
  // A writer listener is called after each takeover by this node. A commit listener then gets
  // each record that the writer commits, in order, before the record's future completes.
  virtual void add_writer_listener(WriterListener listener) = 0;
  virtual void add_commit_listener(CommitListener listener) = 0;
  // Each later takeover of a feed calls `factory`.
  virtual void set_leader_extension(const LeaderExtensionFactory& /*factory*/) {}

  virtual void start() = 0;
  // Ends every epoch that this node leads, starts no other, and stores their commit ends in etcd.
  virtual Task<Status> stop_leaders() { co_return Status{}; }

  // Returns null unless this node leads `log` and has completed the takeover.
  [[nodiscard]] virtual std::shared_ptr<LogWriter> find_writer(LogId log) const = 0;

  // Return one result per argument, in order, with one request per leader.
  virtual Task<std::vector<Result<LogTail>>> get_tails(std::vector<LogId> logs,
                                                       Consistency consistency) = 0;
  virtual Task<std::vector<Result<Boundary>>> find_boundaries(std::vector<BoundaryKey> keys) = 0;

  // Partitions `valid` into consecutive ranges. Their inner ends are record ends.
  virtual Task<Result<std::vector<RangeLocation>>> locate_range(LogId log, OffsetRange valid) = 0;

  // Returns about the size of the records on this node's disk that intersect `valid`.
  [[nodiscard]] virtual std::size_t estimate_record_bytes(LogId log, OffsetRange valid) const = 0;

  // Return, in order, the records that intersect a non-empty range: at least the first one, and
  // no more once the payloads reach `max_bytes`. The result may end early for other reasons too,
  // so continue from its last record. Sources are the cache, the local disk, then other nodes.
  virtual Task<Result<std::vector<LogRecord>>> read_by_valid_offset(LogId log, OffsetRange valid,
                                                                    std::size_t max_bytes) = 0;
  virtual Task<Result<std::vector<LogRecord>>> read_by_sequence(LogId log, OffsetRange sequences,
                                                                std::size_t max_bytes) = 0;

  // Returns the metadata of the first record that `query` selects. Reads no payload.
  virtual Task<Result<RecordMetadata>> read_metadata(LogId log, SegmentReadRequest query) = 0;

  // Returns the last record with metadata.time <= `time`, with kCommitted consistency, or
  // kNotFound if the log never had one.
  virtual Task<Result<LogRecord>> read_by_time(LogId log, UnixMicros time) = 0;

  // Asks every leader. A log whose leader does not answer has only `log`, `leader` and `problem`.
  virtual Task<std::vector<LogStatus>> get_log_statuses() = 0;
  // Only the logs that this node leads; sends no request.
  virtual Task<std::vector<LogStatus>> get_local_log_statuses() {
    co_return std::vector<LogStatus>{};
  }
  virtual Task<ReplicaStatus> get_replica_status() = 0;
};

}  // namespace trafmat
