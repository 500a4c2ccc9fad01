#include "cli/backup_copier.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>

#include "common/file.h"
#include "protocol/conversions.h"
#include "storage/log/metadata/metadata.h"

namespace trafmat {
namespace {

// A file becomes one segment in a restore. Its parts count only toward the second limit.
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
  }
  ranges.rbegin()->set_sequence_end(metadata.sequences.end);
  ranges.rbegin()->set_valid_end(metadata.valid.end);
}

template <typename T>
bool is_data_loss(const Result<T>& result) {
  return !result && result.error().code == ErrorCode::kDataLoss;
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
  // A feed's last period ends with the backup.
  if (std::vector<TimeRange> periods = decode_time_ranges(log.lost_periods()); !periods.empty()) {
    add_time_range({last.time, periods.back().to}, kMaxLostPeriodCount, periods);
    *log.mutable_lost_periods() = encode_time_ranges(periods);
  }
}

}  // namespace

Status LogCopier::reuse_files(BackupLog& log, const BackupLog& previous) {
  if (const std::uint64_t floor = previous.omitted_prefix().end();
      log.sequence_floor() < floor && floor < log.sequence_end()) {
    TRAFMAT_ASSIGN(const auto record, fetch_record(log, floor - 1));
    if (!record) {
      omit_prefix(log, floor);
    }
  }
  auto& files = *log.mutable_files();
  for (const BackupFile& file : previous.files()) {
    if (file.sequence_end() <= log.sequence_floor()) {
      continue;
    }
    if ((files.empty() && file.sequence_begin() > log.sequence_floor()) ||
        file.sequence_end() > log.sequence_end() || file.valid_floor() > log.valid_floor() ||
        !directory_.check_file_size(log, file)) {
      break;
    }
    *files.Add() = file;
  }
  // A restore or a forced takeover has replaced the end of the log.
  for (; !files.empty(); files.RemoveLast()) {
    const BackupFile& file = *files.rbegin();
    TRAFMAT_ASSIGN(const auto record, fetch_record(log, file.sequence_end() - 1));
    if (record ? record->id == file.last_record_id()
               : previous.rollback_epoch() == log.rollback_epoch()) {
      break;
    }
  }
  return {};
}

Status LogCopier::copy_log(BackupLog& log, const BackupLog& previous,
                           const std::function<Status()>& on_progress) {
  TRAFMAT_TRY(reuse_files(log, previous));
  while (true) {
    TRAFMAT_TRY(on_progress());
    const std::uint64_t begin =
        log.files().empty() ? log.sequence_floor() : log.files().rbegin()->sequence_end();
    if (begin >= log.sequence_end()) {
      return {};
    }
    TRAFMAT_ASSIGN(const BackupFile file, copy_file(log, begin));
    if (file.byte_count() == 0) {
      TRAFMAT_TRY(omit_lost_records(log, begin));
    } else {
      *log.add_files() = file;
    }
  }
}

Status LogCopier::omit_lost_records(BackupLog& log, std::uint64_t lost_sequence) {
  // An exponential and then a binary search for a readable record that follows a lost one.
  std::uint64_t readable_sequence = log.sequence_end();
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
  TRAFMAT_ASSIGN(
      std::string body,
      client_.send_request({.path = fmt::format("/v1/backup/logs/{}", log.id()),
                            .parameters = {{"begin", std::to_string(sequences.begin)},
                                           {"end", std::to_string(sequences.end)},
                                           {"valid_floor", std::to_string(valid_floor)}}}));
  return SharedBytes::from_string(std::move(body));
}

Result<std::optional<BackupRecord>> LogCopier::fetch_record(const BackupLog& log,
                                                            std::uint64_t sequence) {
  const Result<SharedBytes> bytes = fetch_records(log, {sequence, sequence + 1}, INT64_MAX);
  if (is_data_loss(bytes)) {
    return std::optional<BackupRecord>();
  }
  if (!bytes) {
    return bytes.error();
  }
  TRAFMAT_ASSIGN(BackupRecord record, make_reader(*bytes).read_record());
  return std::optional(std::move(record));
}

Result<BackupFile> LogCopier::copy_file(const BackupLog& log, std::uint64_t sequence_begin) {
  const std::filesystem::path log_directory = directory_.get_log_directory(log);
  const std::filesystem::path partial_path = log_directory / "partial";
  TRAFMAT_TRY(make_directories(log_directory));
  TRAFMAT_ASSIGN(const FileDescriptor output,
                 open_file(partial_path, O_WRONLY | O_CREAT | O_TRUNC));
  BackupFile file;
  file.set_sequence_end(sequence_begin);
  file.set_valid_floor(log.valid_floor());
  for (std::uint64_t record_bytes = 0; file.sequence_end() < log.sequence_end() &&
                                       record_bytes < kMaxRecordBytes &&
                                       file.byte_count() < kMaxFileBytes;) {
    const std::uint64_t begin = file.sequence_end();
    Result<SharedBytes> response =
        fetch_records(log, {begin, log.sequence_end()}, log.valid_floor());
    // The lost record may be a later one.
    if (is_data_loss(response)) {
      response = fetch_records(log, {begin, begin + 1}, log.valid_floor());
    }
    if (is_data_loss(response)) {
      break;
    }
    TRAFMAT_ASSIGN(const SharedBytes bytes, std::move(response));
    BackupRecordReader reader = make_reader(bytes);
    do {
      const bool is_first = file.byte_count() == 0 && reader.get_offset() == 0;
      TRAFMAT_ASSIGN(const BackupRecord record, reader.read_record());
      const OffsetRange sequences = record.record.metadata.sequences;
      // Only the floor of a backup of summaries is inside a record.
      if (is_first && log.files().empty()) {
        file.set_sequence_end(sequences.begin);
      }
      if (sequences.begin != file.sequence_end() || sequences.end > log.sequence_end()) {
        return make_error(ErrorCode::kConflict, "log={} was rolled back during the backup",
                          log.id());
      }
      file.set_sequence_begin(is_first ? sequences.begin : file.sequence_begin());
      file.set_sequence_end(sequences.end);
      file.set_last_record_id(record.id);
      record_bytes += record.record.count_data_bytes();
      if (record.lost_part_count > 0) {
        add_incomplete_record(record.record.metadata, file);
      }
    } while (!reader.is_at_end());
    TRAFMAT_TRY(write_all(output.get(), bytes.span()));
    // Starts the write-back, so that dirty pages do not accumulate until the fdatasync.
    ::sync_file_range(output.get(), static_cast<off_t>(file.byte_count()), 0,
                      SYNC_FILE_RANGE_WRITE);
    file.set_byte_count(file.byte_count() + bytes.size());
    counters_.copied_bytes += bytes.size();
  }
  if (file.byte_count() == 0) {
    ::unlink(partial_path.c_str());
    return file;
  }
  if (::fdatasync(output.get()) != 0 ||
      ::rename(partial_path.c_str(), directory_.get_file_path(log, file).c_str()) != 0) {
    return make_system_error(errno, "save " + partial_path.string());
  }
  TRAFMAT_TRY(sync_directory(log_directory));
  return file;
}

}  // namespace trafmat
