#include "storage/files/local_segment.h"

#include <algorithm>
#include <iterator>

#include "storage/files/segment_format.h"
#include "storage/files/segment_reader.h"

namespace trafmat {
namespace {

using Kind = SegmentOperation::Kind;

// `previous` is null at the start of a segment.
Status check_continuity(const RecordMetadata* previous, const std::vector<LogRecord>& records) {
  for (const LogRecord& record : records) {
    const RecordMetadata& next = record.metadata;
    if (previous != nullptr && !is_continuation(*previous, next)) {
      return make_error(ErrorCode::kGap,
                        "record at sequence={} valid_offset={} time={} does not continue "
                        "sequence={} valid_offset={} time={}",
                        next.sequences.begin, next.valid.begin, next.time, previous->sequences.end,
                        previous->valid.end, previous->time);
    }
    previous = &next;
  }
  return {};
}

}  // namespace

Error make_unknown_segment_error(SegmentId id) {
  return make_error(ErrorCode::kNotFound, "{} does not exist", format_segment_name(id));
}

LocalSegment::LocalSegment(StoreDirectory& directory, SegmentId id,
                           std::optional<SegmentIndex> index, std::uint64_t file_bytes)
    : directory_(directory),
      id_(id),
      writer_(directory, id, file_bytes),
      replacement_writer_(directory, id, 0, /*is_replacement=*/true),
      index_(std::move(index)) {}

std::optional<SegmentInfo> LocalSegment::get_info() const {
  const std::lock_guard lock(mutex_);
  return index_ ? std::optional(index_->info) : std::nullopt;
}

std::optional<RecordLocation> LocalSegment::locate_records(
    const SegmentReadRequest& request) const {
  const std::lock_guard lock(mutex_);
  return index_ ? std::optional(index_->locate_records(request)) : std::nullopt;
}

std::uint64_t LocalSegment::estimate_record_bytes(const SegmentReadRequest& request) const {
  const std::lock_guard lock(mutex_);
  return index_ ? index_->estimate_record_bytes(request) : 0;
}

std::optional<std::uint64_t> LocalSegment::get_closed_salt() const {
  const std::lock_guard lock(mutex_);
  const bool is_complete =
      index_ && index_->info.is_closed && !index_->info.is_damaged && !index_->entries.empty();
  return is_complete ? std::optional(index_->salt) : std::nullopt;
}

bool LocalSegment::record_read() {
  const std::lock_guard lock(mutex_);
  was_read_ = true;
  return index_ && index_->is_released;
}

void LocalSegment::release_unused_index() {
  const std::lock_guard lock(mutex_);
  if (!std::exchange(was_read_, false) && index_ && index_->info.is_closed) {
    index_->release_entries();
  }
}

void LocalSegment::release_index() {
  const std::lock_guard lock(mutex_);
  if (index_ && index_->info.is_closed) {
    index_->release_entries();
  }
}

void LocalSegment::restore_index(SegmentIndex loaded) {
  const std::lock_guard lock(mutex_);
  if (index_ && index_->info.is_closed && loaded.salt == index_->salt && !loaded.entries.empty()) {
    index_->entries = std::move(loaded.entries);
    index_->is_released = false;
  }
}

void LocalSegment::submit_operation(SegmentOperation operation, WorkerPool& threads) {
  std::unique_lock lock(mutex_);
  queue_.push_back(std::move(operation));
  if (!std::exchange(is_scheduled_, true)) {
    lock.unlock();
    schedule_next_group(threads);
  }
}

void LocalSegment::schedule_next_group(WorkerPool& threads) {
  threads.post(Priority::kIngest, [this, owner = shared_from_this(), &threads] {
    std::vector<SegmentOperation> group = take_next_group();
    if (group[0].kind == Kind::kAppend) {
      execute_appends(group);
    } else {
      group[0].callback(execute_operation(group[0]));
    }
    const std::lock_guard lock(mutex_);
    is_scheduled_ = !queue_.empty();
    if (is_scheduled_) {
      schedule_next_group(threads);
    }
  });
}

std::vector<SegmentOperation> LocalSegment::take_next_group() {
  const std::lock_guard lock(mutex_);
  std::vector<SegmentOperation> group;
  do {
    group.push_back(std::move(queue_.front()));
    queue_.pop_front();
  } while (group[0].kind == Kind::kAppend && !queue_.empty() &&
           queue_.front().kind == Kind::kAppend &&
           queue_.front().use_reserve == group[0].use_reserve);
  return group;
}

void LocalSegment::execute_appends(std::vector<SegmentOperation>& group) {
  std::vector<LogRecord> records;
  std::vector<Status> admissions;
  for (SegmentOperation& operation : group) {
    Status& admission = admissions.emplace_back(check_appendable());
    if (admission) {
      const RecordMetadata* durable = index_->entries.empty() ? nullptr : &index_->info.last_record;
      admission =
          check_continuity(records.empty() ? durable : &records.back().metadata, operation.records);
    }
    if (admission) {
      std::ranges::move(operation.records, std::back_inserter(records));
    }
  }

  const Status result = run_write([&] { return write_records(records, group[0].use_reserve); });
  if (!result) {
    const std::lock_guard lock(mutex_);
    for (; !queue_.empty() && queue_.front().kind == Kind::kAppend; queue_.pop_front()) {
      group.push_back(std::move(queue_.front()));
      admissions.emplace_back();
    }
  }
  for (std::size_t index = 0; index < group.size(); ++index) {
    group[index].callback(admissions[index] ? result : admissions[index]);
  }
}

Status LocalSegment::run_write(const std::function<Status()>& write) {
  return directory_.record_write_result(id_, directory_.get_write_monitor().run_operation(write));
}

Status LocalSegment::check_appendable() const {
  if (!index_) {
    return make_unknown_segment_error(id_);
  }
  if (index_->info.is_damaged) {
    return make_error(ErrorCode::kCorrupt, "{} is damaged", format_segment_name(id_));
  }
  if (index_->info.is_closed) {
    return make_error(ErrorCode::kConflict, "{} is closed", format_segment_name(id_));
  }
  return {};
}

Status LocalSegment::write_records(const std::vector<LogRecord>& records, bool use_reserve) {
  if (records.empty()) {
    return {};
  }
  TRAFMAT_ASSIGN(const std::vector<std::uint64_t> record_ends,
                 writer_.append_records(*index_, records, use_reserve));
  const std::lock_guard lock(mutex_);
  for (std::size_t index = 0; index < records.size(); ++index) {
    index_->add_record(records[index].metadata, record_ends[index]);
  }
  return {};
}

Status LocalSegment::execute_operation(const SegmentOperation& operation) {
  if (operation.kind == Kind::kCreate) {
    return run_write([&] { return create_file(operation); });
  }
  if (operation.kind == Kind::kRemove) {
    return run_write([&] { return remove_file(); });
  }
  if (operation.kind == Kind::kReplace) {
    return write_replacement(operation);
  }
  if (operation.kind == Kind::kReload) {
    return directory_.record_write_result(id_, reload_file());
  }
  if (index_ && index_->info.is_closed) {
    return {};
  }
  TRAFMAT_TRY(check_appendable());
  return run_write([&] { return close_file(); });
}

Status LocalSegment::create_file(const SegmentOperation& operation) {
  TRAFMAT_TRY(writer_.preserve_foreign_file(nullptr));
  TRAFMAT_ASSIGN(SegmentIndex index, writer_.create_file(operation.header, operation.expected_bytes,
                                                         operation.writes_sync_markers));
  const std::lock_guard lock(mutex_);
  index_ = std::move(index);
  return {};
}

Status LocalSegment::close_file() {
  TRAFMAT_TRY(writer_.close_file(*index_));
  const std::lock_guard lock(mutex_);
  index_->info.is_closed = true;
  index_->entries.shrink_to_fit();
  return {};
}

Status LocalSegment::write_replacement(const SegmentOperation& operation) {
  const std::vector<LogRecord>& records = operation.records;
  const bool is_first = records.front().metadata.sequences.begin == operation.sequences.begin;
  if (!index_) {
    return make_unknown_segment_error(id_);
  }
  if (is_first) {
    discard_replacement();
  } else if (!replacement_index_) {
    return make_error(ErrorCode::kGap, "{} has no replacement", format_segment_name(id_));
  }
  Status status =
      check_continuity(is_first ? nullptr : &replacement_index_->info.last_record, records);
  const auto write_file = [&]() -> Status {
    if (is_first) {
      TRAFMAT_ASSIGN(replacement_index_,
                     replacement_writer_.create_file(operation.header, 0, false));
    }
    TRAFMAT_ASSIGN(
        const std::vector<std::uint64_t> record_ends,
        replacement_writer_.append_records(*replacement_index_, records, operation.use_reserve));
    for (std::size_t index = 0; index < records.size(); ++index) {
      replacement_index_->add_record(records[index].metadata, record_ends[index]);
    }
    if (replacement_index_->info.sequences.end != operation.sequences.end) {
      return {};
    }
    if (operation.closes_file) {
      TRAFMAT_TRY(replacement_writer_.close_file(*replacement_index_));
    }
    TRAFMAT_TRY(writer_.preserve_foreign_file(&*index_));
    TRAFMAT_TRY(writer_.replace_file(replacement_writer_));
    replacement_index_->info.is_closed = operation.closes_file;
    {
      const std::lock_guard lock(mutex_);
      index_ = std::exchange(replacement_index_, std::nullopt);
    }
    directory_.sync_names();
    return {};
  };
  status = status ? run_write(write_file) : status;
  if (!status) {
    discard_replacement();
  }
  return status;
}

void LocalSegment::discard_replacement() {
  if (std::exchange(replacement_index_, std::nullopt)) {
    replacement_writer_.discard_file();
  }
}

Status LocalSegment::remove_file() {
  discard_replacement();
  if (!index_) {
    return {};
  }
  // Readers must not use the index once another segment can overwrite the file.
  std::unique_lock lock(mutex_);
  std::optional<SegmentIndex> index = std::exchange(index_, std::nullopt);
  lock.unlock();
  Status status = writer_.preserve_foreign_file(&*index);
  status = status ? writer_.remove_file() : status;
  if (!status) {
    lock.lock();
    index_ = std::move(index);
  }
  return status;
}

Status LocalSegment::reload_file() {
  if (!index_ || !index_->info.is_damaged) {
    return {};
  }
  Result<LoadedSegment> loaded = load_segment_file(directory_.get_path(id_), id_);
  if (!loaded) {
    return loaded.error().code == ErrorCode::kNotFound ? Status{} : loaded.error();
  }
  if (loaded->identity && *loaded->identity != directory_.get_config().identity) {
    return make_error(ErrorCode::kConflict, "written by another cluster or with another key");
  }
  // The new index must have every record of the previous one.
  const SegmentInfo& info = loaded->index.info;
  if (index_->info.sequences.empty() ||
      (!info.is_damaged && info.sequences.end >= index_->info.sequences.end)) {
    writer_.set_file_size(loaded->file_bytes);
    const std::lock_guard lock(mutex_);
    index_ = std::move(loaded->index);
  }
  return {};
}

}  // namespace trafmat
