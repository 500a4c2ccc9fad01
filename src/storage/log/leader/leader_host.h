#pragma once

#include <deque>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "storage/log/cluster_environment.h"
#include "storage/log/epoch_writer.h"
#include "storage/log/leader/boundary_index.h"
#include "storage/log/leader/leader.h"
#include "storage/log/log_service.h"

namespace trafmat {

// Returns the ids of all feeds, followed by kLabelLog, kRollupLog and kPublisherLog.
[[nodiscard]] std::vector<LogId> list_logs(const Placement& placement);

// Runs a Leader for each log that the placement assigns to this node, and starts a new one when
// it stops. Confined to `executor`, except for find_writer.
class LeaderHost {
 public:
  LeaderHost(const Executor& executor, const LogConfig& config, ClusterView& cluster,
             const TransferMemory& transfer_memory);

  void add_writer_listener(LogService::WriterListener listener);
  void add_commit_listener(LogService::CommitListener listener);
  void set_extension_factory(LeaderExtensionFactory factory) {
    extension_factory_ = std::move(factory);
  }

  void set_placement(PlacementPtr placement);

  // See LogService::stop_leaders.
  Task<Status> stop_leaders();

  [[nodiscard]] std::shared_ptr<LogWriter> find_writer(LogId log) const;

  // Returns the ready Leader of `log`, valid until the caller suspends, or kUnavailable. See
  // EpochWriter::is_epoch_verified().
  Task<Result<Leader*>> find_verified_leader(LogId log);

  // `log` must have a ready Leader. The caller confirms the leadership if `consistency` needs it.
  [[nodiscard]] LogTail read_tail(LogId log, Consistency consistency) {
    return logs_.at(log).writer->read_tail(consistency);
  }

  // `log` must have a ready Leader.
  [[nodiscard]] LogStatus get_status(LogId log) const;
  // Of the ready Leaders.
  [[nodiscard]] std::vector<LogStatus> get_statuses() const;

  // Returns a boundary that the current epoch has committed recently.
  [[nodiscard]] std::optional<Boundary> find_recent_boundary(BoundaryKey key) const;

 private:
  struct AssignedLog {
    std::unique_ptr<Leader> leader;              // Null between attempts.
    std::shared_ptr<EpochWriter> writer;         // Set while the leader is ready.
    std::unique_ptr<LeaderExtension> extension;  // Likewise, for a feed.
    BoundaryIndex boundaries;
    CacheStamp claim_stamp;
    std::deque<LogRecord> unreported_records;  // Committed while the epoch was not verified.
    std::string problem;                       // Why the previous Leader stopped.
    TimePoint start_time;
    Duration restart_delay{};
  };

  Result<Leader*> find_leader(LogId log);
  void start_leader(LogId log);
  // As start_leader(), unless another node reaches more of `awaited_nodes` and takes the log.
  void retry_takeover(LogId log, std::vector<NodeId> awaited_nodes);
  void handle_ready(LogId log, AssignedLog& state);
  void handle_commit(LogId log, AssignedLog& state, const LogRecord& record);
  void report_commit(LogId log, AssignedLog& state, const LogRecord& record);
  Task<> report_verified_commits(LogId log, std::shared_ptr<EpochWriter> writer);
  void stop_leader(LogId log, AssignedLog& state, const Error& reason);

  Executor executor_;
  LogConfig config_;
  ClusterView& cluster_;
  Member self_;
  ClusterEnvironment environment_;
  RateLimiter repair_limiter_;
  PlacementPtr placement_;
  bool is_stopped_ = false;
  std::vector<LogService::WriterListener> writer_listeners_;
  std::vector<LogService::CommitListener> commit_listeners_;
  LeaderExtensionFactory extension_factory_;
  std::map<LogId, AssignedLog> logs_;
  // A request for a forced takeover can outlast the outage for which it was made. So it applies
  // only shortly after a takeover by this process has failed for lack of copies.
  std::map<LogId, TimePoint> max_forced_claim_times_;
  std::map<LogId, TimePoint> max_accepting_claim_times_;

  mutable std::mutex writers_mutex_;
  std::map<LogId, std::shared_ptr<LogWriter>> writers_;
};

}  // namespace trafmat
