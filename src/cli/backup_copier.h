#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <mutex>
#include <optional>
#include <set>

#include "client/api_client.h"
#include "server/backup/backup_directory.h"

namespace trafmat {

// Shared by the threads and attempts of one backup.
class BackupProgress {
 public:
  // The files that this run has written or verified.
  void add_verified_file(const std::filesystem::path& path);
  [[nodiscard]] bool has_verified_file(const std::filesystem::path& path);

  std::atomic<std::uint64_t> copied_bytes = 0;

 private:
  std::mutex mutex_;
  std::set<std::filesystem::path> verified_files_;
};

// What a backup directory already has of one log.
struct KnownLog {
  BackupLog finished;  // Of the newest manifest.
  // No rollback since that manifest has discarded a record with an earlier time.
  UnixMicros min_rollback_time = INT64_MIN;
  // Release 0.4.0 kept the files of a backup that spanned a rollback, and a rebuild of etcd erases
  // that rollback's epoch.
  bool may_mix_histories = false;
  BackupLog unfinished;  // Of a later attempt, after whose start the log was not rolled back.
};

enum class LogRelation : std::uint8_t { kUnknown, kSame, kDifferent };

// Brings one log's files in a backup directory up to date. Blocking.
class LogCopier {
 public:
  LogCopier(ApiClient& client, const BackupDirectory& directory, BackupProgress& progress)
      : client_(client), directory_(directory), progress_(progress) {}

  // Sets the files of `log`, and calls `on_progress` after each change. It keeps those of `known`
  // that are intact and still a part of the log. Returns kExpired if retention has overtaken the
  // copy. If the cluster has lost records that `known` lacks, `log` is narrowed to the readable
  // records between them, and states what it omits. Only an accepted loss leaves a gap.
  Status copy_log(BackupLog& log, const KnownLog& known,
                  const std::function<Status()>& on_progress);

  // Compares the oldest record that both the cluster's `log` and the files of `earlier` have. With
  // `requires_packets`, it must have unexpired packets.
  Result<LogRelation> compare_log(const BackupLog& log, const BackupLog& earlier,
                                  bool requires_packets);

 private:
  Result<SharedBytes> fetch_records(const BackupLog& log, OffsetRange sequences,
                                    std::uint64_t valid_floor);
  // As fetch_records, but returns kDataLoss only if the first record is lost.
  Result<SharedBytes> fetch_next_records(const BackupLog& log, OffsetRange sequences,
                                         std::uint64_t valid_floor);
  // Returns nullopt if the cluster has lost the record of `sequence`. Omits the parts by default.
  Result<std::optional<BackupRecord>> fetch_record(const BackupLog& log, std::uint64_t sequence,
                                                   std::uint64_t valid_floor = INT64_MAX);
  // Appends the files of `earlier` that follow `files` and are a part of `log`.
  Status select_files(BackupLog& log, const BackupLog& earlier, UnixMicros min_rollback_time,
                      std::deque<BackupFile>& files);
  // Whether `file` is intact, and all its records are earlier than `time`.
  bool ends_before(const BackupLog& log, const BackupFile& file, UnixMicros time) const;
  // Reads `file`. Returns nullopt if it must be copied again, and otherwise the file itself or one
  // that also has the parts that have returned to the cluster.
  Result<std::optional<BackupFile>> reuse_file(const BackupLog& log, const BackupFile& file,
                                               bool compares_records);
  // Returns whether the cluster has supplied a part that `record` lacked.
  Result<bool> fetch_lost_parts(const BackupLog& log, BackupRecord& record);
  Result<BackupFile> complete_file(const BackupLog& log, const BackupFile& file);
  // Makes `log` end with its files.
  Status omit_remaining_records(BackupLog& log);
  // Narrows `log` so that it excludes sequences.begin, which follows its files and is lost. The
  // record at sequences.end is available, unless the log ends there.
  Status omit_lost_records(BackupLog& log, OffsetRange sequences);
  // Copies a prefix of `sequences`. It ends before a lost record, so the file is empty and is not
  // saved if the first one is lost.
  Result<BackupFile> copy_file(const BackupLog& log, OffsetRange sequences);

  ApiClient& client_;
  const BackupDirectory& directory_;
  BackupProgress& progress_;
};

}  // namespace trafmat
