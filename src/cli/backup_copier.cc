#include "cli/backup_copier.h"

#include <fcntl.h>
#include <unistd.h>

#include <cerrno>

#include "common/file.h"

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

}  // namespace

Status LogCopier::copy_log(BackupLog& log, const BackupLog& previous,
                           const std::function<Status()>& on_progress) {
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
  for (bool is_current = false; !files.empty() && !is_current;) {
    TRAFMAT_ASSIGN(is_current, is_in_log(log, *files.rbegin()));
    if (!is_current) {
      files.RemoveLast();
    }
  }
  TRAFMAT_TRY(on_progress());
  while (true) {
    const std::uint64_t begin =
        files.empty() ? log.sequence_floor() : files.rbegin()->sequence_end();
    if (begin >= log.sequence_end()) {
      return {};
    }
    TRAFMAT_ASSIGN(const BackupFile file, copy_file(log, begin));
    *files.Add() = file;
    TRAFMAT_TRY(on_progress());
  }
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

Result<bool> LogCopier::is_in_log(const BackupLog& log, const BackupFile& file) {
  TRAFMAT_ASSIGN(const SharedBytes bytes,
                 fetch_records(log, {file.sequence_end() - 1, file.sequence_end()}, INT64_MAX));
  TRAFMAT_ASSIGN(const BackupRecord record, make_reader(bytes).read_record());
  return record.id == file.last_record_id();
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
    TRAFMAT_ASSIGN(
        const SharedBytes bytes,
        fetch_records(log, {file.sequence_end(), log.sequence_end()}, log.valid_floor()));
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
  if (::fdatasync(output.get()) != 0 ||
      ::rename(partial_path.c_str(), directory_.get_file_path(log, file).c_str()) != 0) {
    return make_system_error(errno, "save " + partial_path.string());
  }
  TRAFMAT_TRY(sync_directory(log_directory));
  return file;
}

}  // namespace trafmat
