#pragma once

#include <functional>
#include <list>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "common/worker_pool.h"
#include "storage/files/segment_file_writer.h"
#include "storage/files/segment_index.h"

namespace trafmat {

struct SegmentOperation {
  enum class Kind : std::uint8_t { kCreate, kAppend, kClose, kRemove, kReload, kReplace };

  Kind kind = Kind::kAppend;
  std::string header;  // For kCreate, as are the next two.
  std::uint64_t expected_bytes = 0;
  bool writes_sync_markers = false;
  std::vector<LogRecord> records;  // For kAppend, as is use_reserve.
  bool use_reserve = false;
  OffsetRange sequences;     // For kReplace, which also has `header`, `records` and `use_reserve`.
  bool closes_file = false;  // For kReplace.
  std::function<void(Status)> callback;
};

// One segment of a SegmentStore: its index and its queue of write operations. Consecutive queued
// appends share one write and one sync. Thread-safe.
class LocalSegment : public std::enable_shared_from_this<LocalSegment> {
 public:
  // `index` is absent and `file_bytes` is 0 if the file does not exist yet.
  LocalSegment(StoreDirectory& directory, SegmentId id, std::optional<SegmentIndex> index,
               std::uint64_t file_bytes);

  void submit_operation(SegmentOperation operation, WorkerPool& threads);

  // Both return nullopt unless the file exists.
  [[nodiscard]] std::optional<SegmentInfo> get_info() const;
  [[nodiscard]] std::optional<RecordLocation> locate_records(
      const SegmentReadRequest& request) const;

  [[nodiscard]] std::uint64_t estimate_record_bytes(const SegmentReadRequest& request) const;
  // Returns nullopt unless the segment is closed, intact and has records.
  [[nodiscard]] std::optional<std::uint64_t> get_closed_salt() const;

  // Records a read, and returns whether the index is released.
  bool record_read();
  // Releases the index unless it was read since the last call.
  void release_unused_index();

  // These two do nothing unless the segment is closed. `loaded` is from load_segment_file().
  void release_index();
  void restore_index(SegmentIndex loaded);

 private:
  void schedule_next_group(WorkerPool& threads);
  std::vector<SegmentOperation> take_next_group();
  void execute_appends(std::vector<SegmentOperation>& group);
  Status run_write(const std::function<Status()>& write);
  Status check_appendable() const;
  Status write_records(const std::vector<LogRecord>& records, bool use_reserve);
  Status execute_operation(const SegmentOperation& operation);
  Status create_file(const SegmentOperation& operation);
  Status close_file();
  Status remove_file();
  Status reload_file();
  Status write_replacement(const SegmentOperation& operation);
  void discard_replacement();

  StoreDirectory& directory_;
  const SegmentId id_;
  SegmentFileWriter writer_;              // Used only by the thread that executes operations.
  SegmentFileWriter replacement_writer_;  // Likewise, as is its index.
  std::optional<SegmentIndex> replacement_index_;

  mutable std::mutex mutex_;
  // Changed only by the thread that executes operations, which reads it without the mutex. That
  // thread does not read the entries of a closed segment, which any thread may replace.
  std::optional<SegmentIndex> index_;
  std::list<SegmentOperation> queue_;  // Unlike a deque, it allocates nothing while empty.
  bool was_read_ = true;
  bool is_scheduled_ = false;
};

[[nodiscard]] Error make_unknown_segment_error(SegmentId id);

}  // namespace trafmat
