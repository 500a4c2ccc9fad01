#pragma once

#include <cstddef>
#include <deque>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "common/rollback_count.h"
#include "control/cluster_view.h"
#include "storage/log/leader/leader.h"
#include "storage/log/leader/log_writer.h"

namespace trafmat {

// The thread-safe handle to a ready Leader that runs on `executor`. It can outlive the Leader.
class EpochWriter final : public LogWriter, public std::enable_shared_from_this<EpochWriter> {
 public:
  // `claim_stamp` precedes the claim of the epoch.
  EpochWriter(Executor executor, LogId log, Leader& leader, ClusterView& cluster,
              std::size_t max_pending_bytes, CacheStamp claim_stamp);

  [[nodiscard]] LogId get_log() const override { return log_; }
  [[nodiscard]] Epoch get_epoch() const override { return epoch_; }
  [[nodiscard]] LogTail get_tail() const override;
  Result<Future<Status>> append(LogRecord record) override;
  Status check_writable() const override;
  Task<Status> confirm_leadership() override;
  [[nodiscard]] Future<Error> get_loss() const override { return loss_; }

  // The valid offset after the last record that append() has accepted, or else that of the tail.
  [[nodiscard]] std::uint64_t get_appended_end() const;

  // The remaining methods run on the executor.

  // A forced takeover fences no member, so a quorum still confirms the leader that it replaced, and
  // commits its records. Until etcd has shown the epoch after the last rollback, nothing may
  // learn of this Leader's records.
  [[nodiscard]] bool is_epoch_verified() const { return verified_stamp_.is_current(); }
  // Asks etcd unless it is being asked. Fails if the epoch ends before etcd has shown it.
  Future<Status> verify_epoch();
  // Returns once is_epoch_verified(), or fails after a timeout.
  Task<Status> wait_for_verified_epoch();

  // Returns the tail that `consistency` selects, without confirming the leadership.
  [[nodiscard]] LogTail read_tail(Consistency consistency);
  // Publishes the Leader's tail and whether its disks are full.
  void refresh_state();
  void complete_oldest_append();
  // Call it before destroying the Leader.
  void end_epoch(const Error& reason);

 private:
  struct PendingAppend {
    Future<Status> commit;
    std::size_t byte_count = 0;
    UnixMicros time = 0;
  };

  static Task<Status> confirm_on_executor(std::shared_ptr<EpochWriter> self);
  static Task<Status> read_epoch(std::shared_ptr<EpochWriter> self);
  void flush_queue();
  // Call it with mutex_ held, so that no record is accepted after a tail was reported as closed.
  [[nodiscard]] bool is_retired() const;

  const Executor executor_;
  const LogId log_;
  ClusterView& cluster_;
  const Epoch epoch_;
  const std::size_t max_pending_bytes_;
  const Future<Error> loss_;
  Leader* leader_;  // Confined to executor_; null after end_epoch().
  // Confined to executor_. The first tail of an epoch includes those that earlier epochs disclosed.
  LogTail disclosed_tail_;
  CacheStamp verified_stamp_;                   // Confined to executor_.
  std::optional<Future<Status>> verification_;  // Likewise.

  mutable std::mutex mutex_;
  LogTail tail_;
  std::uint64_t appended_end_ = tail_.valid_end;
  Status admission_;
  std::vector<LogRecord> queue_;  // Not yet passed to the Leader.
  std::deque<PendingAppend> pending_;
  std::size_t pending_bytes_ = 0;
};

}  // namespace trafmat
