#pragma once

#include <algorithm>
#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "control/cluster_view.h"
#include "storage/log/log_service.h"

namespace trafmat {

// The committed records of all feeds, readable from every node.
struct FakeLogs {
  std::mutex mutex;
  std::map<LogId, std::vector<LogRecord>> records;
  std::atomic<bool> is_readable = true;
  std::atomic<bool> is_blocked = false;  // Reads wait while this is set.
  std::atomic<std::size_t> blocked_read_count = 0;
  std::atomic<PrincipalId> blocked_read_principal = kSharedPrincipal;
  std::atomic<Duration> read_delay = Duration::zero();
  std::atomic<std::size_t> read_record_count = 0;
  std::atomic<std::uint64_t> valid_floor = 0;  // Of every log.
};

// Implements only what TileService and a cursor search call. The test decides which node leads a
// log.
class FakeLogService final : public LogService {
 public:
  FakeLogService(FakeLogs& logs, ClusterView& cluster) : logs_(logs), cluster_(cluster) {}

  void take_over(LogId log, Epoch epoch, std::uint64_t valid_end, const Future<Error>& loss,
                 std::vector<LogTruncation> truncations = {}) const {
    const LogTail tail{
        .epoch = epoch, .valid_end = valid_end, .truncations = std::move(truncations)};
    writer_listener_(std::make_shared<Writer>(logs_, log, tail, loss));
  }

  void commit_record(LogId log, Epoch epoch, const LogRecord& record) {
    const std::lock_guard lock(logs_.mutex);
    logs_.records[log].push_back(record);
    commit_listener_(log, epoch, record);
  }

  void add_writer_listener(WriterListener listener) override { writer_listener_ = listener; }
  void add_commit_listener(CommitListener listener) override { commit_listener_ = listener; }

  Task<Result<std::vector<RangeLocation>>> locate_range(LogId, OffsetRange valid) override {
    const std::vector<NodeId> nodes = cluster_.get_placement()->get_eligible_nodes();
    co_return std::vector<RangeLocation>{{valid, nodes}};
  }

  std::size_t estimate_record_bytes(LogId log, OffsetRange valid) const override {
    const std::lock_guard lock(logs_.mutex);
    std::size_t byte_count = 0;
    for (const LogRecord& record : logs_.records[log]) {
      byte_count +=
          intersect_ranges(record.metadata.valid, valid).empty() ? 0 : record.payload.size();
    }
    return byte_count;
  }

  // Returns at most three records, so that callers must continue.
  Task<Result<std::vector<LogRecord>>> read_by_valid_offset(LogId log, OffsetRange valid,
                                                            std::size_t) override {
    co_await sleep_for(logs_.read_delay);
    logs_.blocked_read_count += logs_.is_blocked ? 1 : 0;
    while (logs_.is_blocked) {
      logs_.blocked_read_principal = get_work_attributes().principal;
      co_await sleep_for(std::chrono::milliseconds(10));
    }
    const std::lock_guard lock(logs_.mutex);
    std::vector<LogRecord> records;
    for (const LogRecord& record : logs_.records[log]) {
      if (records.size() < 3 && !intersect_ranges(record.metadata.valid, valid).empty()) {
        records.push_back(record);
      }
    }
    if (records.empty() || !logs_.is_readable) {
      co_return make_error(ErrorCode::kUnavailable, "valid_offset={} is unreadable", valid.begin);
    }
    logs_.read_record_count += records.size();
    co_return records;
  }

  void start() override {}
  std::shared_ptr<LogWriter> find_writer(LogId) const override { std::abort(); }
  Task<std::vector<Result<LogTail>>> get_tails(std::vector<LogId>, Consistency) override {
    std::abort();
  }
  Task<std::vector<Result<Boundary>>> find_boundaries(std::vector<BoundaryKey>) override {
    std::abort();
  }
  Task<Result<std::vector<LogRecord>>> read_by_sequence(LogId log, OffsetRange sequences,
                                                        std::size_t) override {
    co_await sleep_for(logs_.read_delay);
    const std::lock_guard lock(logs_.mutex);
    std::vector<LogRecord> records;
    for (const LogRecord& record : logs_.records[log]) {
      if (!intersect_ranges(record.metadata.sequences, sequences).empty()) {
        records.push_back(record);
      }
    }
    logs_.read_record_count += records.size();
    co_return records;
  }
  Task<Result<RecordMetadata>> read_metadata(LogId, SegmentReadRequest) override { std::abort(); }
  Task<Result<LogRecord>> read_by_time(LogId, UnixMicros) override { std::abort(); }
  Task<std::vector<LogStatus>> get_log_statuses() override { std::abort(); }
  Task<ReplicaStatus> get_replica_status() override { std::abort(); }

 private:
  class Writer final : public LogWriter {
   public:
    Writer(const FakeLogs& logs, LogId log, LogTail tail, Future<Error> loss)
        : logs_(logs), log_(log), tail_(std::move(tail)), loss_(std::move(loss)) {}

    LogId get_log() const override { return log_; }
    Epoch get_epoch() const override { return tail_.epoch; }
    LogTail get_tail() const override {
      LogTail tail = tail_;
      tail.valid_floor = logs_.valid_floor;
      return tail;
    }
    Future<Error> get_loss() const override { return loss_; }
    Result<Future<Status>> append(LogRecord) override { std::abort(); }
    Task<Status> confirm_leadership() override { co_return Status{}; }

   private:
    const FakeLogs& logs_;
    LogId log_;
    LogTail tail_;
    Future<Error> loss_;
  };

  FakeLogs& logs_;
  ClusterView& cluster_;
  WriterListener writer_listener_;
  CommitListener commit_listener_;
};

}  // namespace trafmat
