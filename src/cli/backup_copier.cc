#include "cli/backup_copier.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>

#include "common/file.h"
#include "protocol/conversions.h"
#include "storage/log/wire_format.h"

namespace trafmat {
namespace {

// The parts of a file count only toward the second limit.
constexpr std::uint64_t kMaxRecordBytes = std::uint64_t{256} << 20;
constexpr std::uint64_t kMaxFileBytes = std::uint64_t{4} << 30;

BackupRecordReader make_reader(const SharedBytes& bytes) {
  return {[bytes](std::uint64_t offset, std::size_t length) -> Result<SharedBytes> {
            return bytes.slice(offset, length);
          },
          bytes.size()};
}

void add_incomplete_record(const RecordMetadata& metadata, BackupFile& file) {
  auto& ranges = *file.mutable_incomplete_ranges();
  if (ranges.empty() || ranges.rbegin()->sequence_end() != metadata.sequences.begin) {
    ranges.Add()->set_sequence_begin(metadata.sequences.begin);
    ranges.rbegin()->set_valid_begin(metadata.valid.begin);
  }
  ranges.rbegin()->set_sequence_end(metadata.sequences.end);
  ranges.rbegin()->set_valid_end(metadata.valid.end);
}

template <typename T>
bool is_data_loss(const Result<T>& result) {
  return !result && result.error().code == ErrorCode::kDataLoss;
}

Error make_rollback_error(const BackupLog& log) {
  return make_error(ErrorCode::kConflict, "log={} was rolled back during the backup",
                    format_log_id(log.id()));
}

// Returns the end of the accepted loss that has `sequence`, or nullopt.
std::optional<std::uint64_t> find_accepted_loss_end(const BackupLog& log, std::uint64_t sequence) {
  const AcceptedLosses accepted = from_wire(log.accepted_losses());
  const LostRecords* const lost = find_lost_records(accepted.records, {sequence, sequence + 1});
  return lost == nullptr ? std::nullopt : std::optional(lost->sequences.end);
}

void omit_prefix(BackupLog& log, std::uint64_t sequence_floor) {
  if (!log.has_omitted_prefix()) {
    log.mutable_omitted_prefix()->set_begin(log.sequence_floor());
  }
  log.mutable_omitted_prefix()->set_end(sequence_floor);
  log.set_sequence_floor(sequence_floor);
  log.clear_files();
}

// Makes `log` end with the record `last`, which is all zero if it has no file.
void omit_suffix(BackupLog& log, const RecordMetadata& last) {
  *log.mutable_omitted_suffix() =
      to_wire(OffsetRange{std::max(last.sequences.end, log.sequence_floor()), log.sequence_end()});
  log.set_sequence_floor(std::min(log.sequence_floor(), last.sequences.end));
  log.set_sequence_end(last.sequences.end);
  log.set_valid_floor(std::min(log.valid_floor(), last.valid.end));
  log.set_valid_end(last.valid.end);
  log.clear_lost_last_record();
  // A feed's last period ends with the backup.
  if (std::vector<TimeRange> periods = decode_time_ranges(log.lost_periods()); !periods.empty()) {
    add_time_range({last.time, periods.back().to}, kMaxLostPeriodCount, periods);
    *log.mutable_lost_periods() = encode_time_ranges(periods);
  }
}

// Writes consecutive records to a temporary file, and then gives it its name.
class RecordFileWriter {
 public:
  RecordFileWriter(const BackupDirectory& directory, const BackupLog& log,
                   std::uint64_t valid_floor)
      : directory_(directory), log_(log) {
    file_.set_valid_floor(valid_floor);
  }

  [[nodiscard]] const BackupFile& get_file() const { return file_; }
  [[nodiscard]] bool is_full() const {
    return record_bytes_ >= kMaxRecordBytes || file_.byte_count() >= kMaxFileBytes;
  }

  // Verifies the records in `bytes`.
  Status append_records(const SharedBytes& bytes) {
    if (file_.byte_count() == 0) {
      TRAFMAT_TRY(make_directories(partial_path_.parent_path()));
      TRAFMAT_ASSIGN(output_, open_file(partial_path_, O_WRONLY | O_CREAT | O_TRUNC));
    }
    BackupRecordReader reader = make_reader(bytes);
    do {
      const bool is_first = file_.byte_count() == 0 && reader.get_offset() == 0;
      TRAFMAT_ASSIGN(const BackupRecord record, reader.read_record());
      const OffsetRange sequences = record.record.metadata.sequences;
      if (is_first) {
        file_.set_sequence_begin(sequences.begin);
      } else if (sequences.begin != file_.sequence_end()) {
        return make_rollback_error(log_);
      }
      file_.set_sequence_end(sequences.end);
      file_.set_last_record_id(record.id);
      record_bytes_ += record.record.count_data_bytes();
      if (record.lost_part_count > 0) {
        add_incomplete_record(record.record.metadata, file_);
      }
    } while (!reader.is_at_end());
    TRAFMAT_TRY(write_all(output_.get(), bytes.span()));
    // Starts the write-back, so that dirty pages do not accumulate until the fdatasync.
    ::sync_file_range(output_.get(), static_cast<off_t>(file_.byte_count()), 0,
                      SYNC_FILE_RANGE_WRITE);
    file_.set_byte_count(file_.byte_count() + bytes.size());
    return {};
  }

  // Saves nothing if there is no record.
  Result<BackupFile> save_file(BackupProgress& progress) {
    if (file_.byte_count() > 0) {
      const std::filesystem::path path = directory_.get_file_path(log_, file_);
      TRAFMAT_TRY(save_partial_file(output_, partial_path_, path));
      TRAFMAT_TRY(sync_directory(path.parent_path()));
      progress.add_verified_file(path);
    }
    return file_;
  }

 private:
  const BackupDirectory& directory_;
  const BackupLog& log_;
  const std::filesystem::path partial_path_ = directory_.get_log_directory(log_) / "partial";
  FileDescriptor output_;
  BackupFile file_;
  std::uint64_t record_bytes_ = 0;
};

}  // namespace

void BackupProgress::add_verified_file(const std::filesystem::path& path) {
  const std::lock_guard lock(mutex_);
  verified_files_.insert(path);
}

bool BackupProgress::has_verified_file(const std::filesystem::path& path) {
  const std::lock_guard lock(mutex_);
  return verified_files_.contains(path);
}

Result<LogRelation> LogCopier::compare_log(const BackupLog& log, const BackupLog& earlier,
                                           bool requires_packets) {
  for (const BackupFile& file : earlier.files()) {
    if (file.sequence_end() <= log.sequence_floor()) {
      continue;
    }
    std::optional<BackupRecord> first;
    const auto find_first = [&](BackupRecord record) -> Status {
      const RecordMetadata& metadata = record.record.metadata;
      if (metadata.sequences.end <= log.sequence_floor() ||
          (requires_packets && metadata.valid.end <= log.valid_floor())) {
        return {};
      }
      first = std::move(record);
      return make_error(ErrorCode::kConflict, "the search has ended");
    };
    // A later file replaces a damaged one.
    std::ignore = directory_.read_records(
        earlier, file, [](const Manifest&, std::uint32_t) { return false; }, find_first);
    if (!first) {
      continue;
    }
    const std::uint64_t sequence_end = first->record.metadata.sequences.end;
    if (sequence_end > log.sequence_end()) {
      return LogRelation::kDifferent;
    }
    TRAFMAT_ASSIGN(const auto record, fetch_record(log, sequence_end - 1));
    if (record) {
      return record->id == first->id ? LogRelation::kSame : LogRelation::kDifferent;
    }
  }
  return LogRelation::kUnknown;
}

bool LogCopier::ends_before(const BackupLog& log, const BackupFile& file, UnixMicros time) const {
  const auto check_time = [&](const BackupRecord& record) -> Status {
    return record.record.metadata.time < time
               ? Status()
               : make_error(ErrorCode::kConflict, "the search has ended");
  };
  const auto skip_part = [](const Manifest&, std::uint32_t) { return false; };
  return time == INT64_MAX || directory_.read_records(log, file, skip_part, check_time).ok();
}

Status LogCopier::select_files(BackupLog& log, const BackupLog& earlier,
                               UnixMicros min_rollback_time, std::deque<BackupFile>& files) {
  if (const std::uint64_t floor = earlier.omitted_prefix().end();
      log.sequence_floor() < floor && floor < log.sequence_end() &&
      !find_accepted_loss_end(log, floor - 1)) {
    TRAFMAT_ASSIGN(const auto record, fetch_record(log, floor - 1));
    if (!record) {
      omit_prefix(log, floor);
    }
  }
  const std::size_t previous_count = files.size();
  for (const BackupFile& file : earlier.files()) {
    if ((files.empty() || file.sequence_begin() >= files.back().sequence_end()) &&
        file.sequence_end() > log.sequence_floor() && file.sequence_end() <= log.sequence_end() &&
        file.valid_floor() <= log.valid_floor()) {
      files.push_back(file);
    }
  }
  // A restore or a forced takeover replaces the end of a log. The files are of one history, so an
  // equal record shows that all earlier ones are equal.
  for (; files.size() > previous_count; files.pop_back()) {
    TRAFMAT_ASSIGN(const auto record, fetch_record(log, files.back().sequence_end() - 1));
    if (record ? record->id == files.back().last_record_id()
               : ends_before(earlier, files.back(), min_rollback_time)) {
      break;
    }
  }
  return {};
}

Result<bool> LogCopier::fetch_lost_parts(const BackupLog& log, BackupRecord& record) {
  const RecordMetadata& metadata = record.record.metadata;
  if (record.lost_part_count == 0 || metadata.valid.end <= log.valid_floor() ||
      metadata.sequences.end <= log.sequence_floor()) {
    return false;
  }
  TRAFMAT_ASSIGN(const auto current,
                 fetch_record(log, metadata.sequences.end - 1, log.valid_floor()));
  bool has_new_part = false;
  if (current && current->id == record.id && current->parts.size() == record.parts.size()) {
    for (std::size_t index = 0; index < record.parts.size(); ++index) {
      if (record.parts[index].empty() && !current->parts[index].empty()) {
        record.parts[index] = current->parts[index];
        has_new_part = true;
      }
    }
  }
  return has_new_part;
}

Result<BackupFile> LogCopier::complete_file(const BackupLog& log, const BackupFile& file) {
  RecordFileWriter writer(directory_, log, file.valid_floor());
  const auto write_record = [&](BackupRecord record) -> Status {
    TRAFMAT_TRY(fetch_lost_parts(log, record));
    std::string bytes;
    append_backup_record(record.record, record.parts, bytes);
    progress_.copied_bytes += bytes.size();
    return writer.append_records(SharedBytes::from_string(std::move(bytes)));
  };
  TRAFMAT_TRY(directory_.read_records(log, file, {}, write_record));
  return writer.save_file(progress_);
}

Result<std::optional<BackupFile>> LogCopier::reuse_file(const BackupLog& log,
                                                        const BackupFile& file,
                                                        bool compares_records) {
  const std::filesystem::path path = directory_.get_file_path(log, file);
  if (progress_.has_verified_file(path) && file.incomplete_ranges().empty()) {
    return std::optional(file);
  }
  bool has_new_parts = false;
  std::optional<BackupRecordReader> current_records;  // Those that follow in the cluster.
  // Returns whether the cluster has no other record in the position of `record`.
  const auto compare_record = [&](BackupRecord& record) -> Result<bool> {
    if (!has_new_parts) {
      TRAFMAT_ASSIGN(has_new_parts, fetch_lost_parts(log, record));
    }
    const OffsetRange sequences = record.record.metadata.sequences;
    if (!compares_records || sequences.end <= log.sequence_floor()) {
      return true;
    }
    if (!current_records || current_records->is_at_end()) {
      const Result<SharedBytes> bytes =
          fetch_next_records(log, {sequences.end - 1, file.sequence_end()}, INT64_MAX);
      if (!bytes) {
        return is_data_loss(bytes) ? Result<bool>(true) : bytes.error();
      }
      current_records = make_reader(*bytes);
    }
    TRAFMAT_ASSIGN(const BackupRecord current, current_records->read_record());
    return current.id == record.id;
  };
  Result<bool> is_equal = true;
  const Status status = directory_.read_records(log, file, {}, [&](BackupRecord record) -> Status {
    is_equal = compare_record(record);
    return is_equal && *is_equal
               ? Status()
               : make_error(ErrorCode::kConflict, "{} has records that were rolled back",
                            path.string());
  });
  if (!is_equal) {
    return is_equal.error();
  }
  if (!status) {
    spdlog::warn("copying again: {}", status.error().message);
    return std::optional<BackupFile>();
  }
  progress_.add_verified_file(path);
  if (has_new_parts) {
    TRAFMAT_ASSIGN(BackupFile completed, complete_file(log, file));
    return std::optional(std::move(completed));
  }
  return std::optional(file);
}

Status LogCopier::copy_log(BackupLog& log, const KnownLog& known,
                           const std::function<Status()>& on_progress) {
  std::deque<BackupFile> known_files;
  TRAFMAT_TRY(select_files(log, known.unfinished, /*min_rollback_time=*/INT64_MAX, known_files));
  TRAFMAT_TRY(select_files(log, known.finished, known.min_rollback_time, known_files));
  for (std::uint64_t gap_end = 0;;) {
    TRAFMAT_TRY(on_progress());
    const std::uint64_t begin = std::max(
        log.files().empty() ? log.sequence_floor() : log.files().rbegin()->sequence_end(), gap_end);
    if (begin >= log.sequence_end()) {
      return {};
    }
    if (!known_files.empty() && known_files.front().sequence_begin() <= begin) {
      if (known_files.front().sequence_end() > begin) {
        TRAFMAT_ASSIGN(const auto file,
                       reuse_file(log, known_files.front(), known.may_mix_histories));
        if (file) {
          *log.add_files() = *file;
        }
      }
      known_files.pop_front();
      continue;
    }
    const OffsetRange sequences{
        begin, known_files.empty() ? log.sequence_end() : known_files.front().sequence_begin()};
    TRAFMAT_ASSIGN(const BackupFile file, copy_file(log, sequences));
    if (file.byte_count() > 0) {
      *log.add_files() = file;
      continue;
    }
    const std::optional<std::uint64_t> loss_end = find_accepted_loss_end(log, begin);
    if (!loss_end) {
      TRAFMAT_TRY(omit_lost_records(log, sequences));
    } else {
      gap_end = std::min(*loss_end, sequences.end);
    }
  }
}

Status LogCopier::omit_lost_records(BackupLog& log, OffsetRange sequences) {
  // An exponential and then a binary search for a readable record that follows a lost one.
  auto [lost_sequence, readable_sequence] = sequences;
  for (std::uint64_t step = 1; lost_sequence + 1 < readable_sequence;
       step = std::min(2 * step, log.sequence_end())) {
    const std::uint64_t sequence =
        lost_sequence + std::min(step, (readable_sequence - lost_sequence) / 2);
    TRAFMAT_ASSIGN(const auto record, fetch_record(log, sequence));
    (record ? readable_sequence : lost_sequence) = sequence;
  }
  if (readable_sequence < log.sequence_end()) {
    omit_prefix(log, readable_sequence);
    return {};
  }
  return omit_remaining_records(log);
}

Status LogCopier::omit_remaining_records(BackupLog& log) {
  RecordMetadata last;
  const auto keep_metadata = [&](const BackupRecord& record) {
    last = record.record.metadata;
    return Status();
  };
  if (!log.files().empty()) {
    TRAFMAT_TRY(directory_.read_records(log, *log.files().rbegin(), {}, keep_metadata));
  }
  omit_suffix(log, last);
  return {};
}

Result<SharedBytes> LogCopier::fetch_records(const BackupLog& log, OffsetRange sequences,
                                             std::uint64_t valid_floor) {
  // The cluster confirms a loss only while every node answers, so an accepted one is not requested.
  for (const LostRecords& lost : from_wire(log.accepted_losses()).records) {
    if (lost.sequences.contains(sequences.begin)) {
      return make_error(ErrorCode::kDataLoss, "the loss of sequence={} of log={} is accepted",
                        sequences.begin, format_log_id(log.id()));
    }
    if (sequences.contains(lost.sequences.begin)) {
      sequences.end = lost.sequences.begin;
    }
  }
  TRAFMAT_ASSIGN(
      std::string body,
      client_.send_request({.path = fmt::format("/v1/backup/logs/{}", log.id()),
                            .parameters = {{"begin", std::to_string(sequences.begin)},
                                           {"end", std::to_string(sequences.end)},
                                           {"valid_floor", std::to_string(valid_floor)}}}));
  return SharedBytes::from_string(std::move(body));
}

Result<std::optional<BackupRecord>> LogCopier::fetch_record(const BackupLog& log,
                                                            std::uint64_t sequence,
                                                            std::uint64_t valid_floor) {
  const Result<SharedBytes> bytes = fetch_records(log, {sequence, sequence + 1}, valid_floor);
  if (is_data_loss(bytes)) {
    return std::optional<BackupRecord>();
  }
  if (!bytes) {
    return bytes.error();
  }
  TRAFMAT_ASSIGN(BackupRecord record, make_reader(*bytes).read_record());
  return std::optional(std::move(record));
}

Result<SharedBytes> LogCopier::fetch_next_records(const BackupLog& log, OffsetRange sequences,
                                                  std::uint64_t valid_floor) {
  Result<SharedBytes> response = fetch_records(log, sequences, valid_floor);
  // The lost record may be a later one.
  return is_data_loss(response)
             ? fetch_records(log, {sequences.begin, sequences.begin + 1}, valid_floor)
             : response;
}

Result<BackupFile> LogCopier::copy_file(const BackupLog& log, OffsetRange sequences) {
  RecordFileWriter writer(directory_, log, log.valid_floor());
  const BackupFile& file = writer.get_file();
  for (std::uint64_t begin = sequences.begin; begin < sequences.end && !writer.is_full();
       begin = file.sequence_end()) {
    Result<SharedBytes> response =
        fetch_next_records(log, {begin, sequences.end}, log.valid_floor());
    if (is_data_loss(response)) {
      break;
    }
    TRAFMAT_ASSIGN(const SharedBytes bytes, std::move(response));
    TRAFMAT_TRY(writer.append_records(bytes));
    // Only the floor of a backup of summaries is inside a record.
    if ((!log.files().empty() && file.sequence_begin() != sequences.begin) ||
        file.sequence_end() > sequences.end) {
      return make_rollback_error(log);
    }
    progress_.copied_bytes += bytes.size();
  }
  return writer.save_file(progress_);
}

}  // namespace trafmat
