#pragma once

#include <atomic>
#include <functional>
#include <optional>

#include "client/api_client.h"
#include "server/backup/backup_directory.h"

namespace trafmat {

struct BackupCounters {
  std::atomic<std::uint64_t> copied_bytes = 0;
};

// Brings one log's files in a backup directory up to date. Blocking.
class LogCopier {
 public:
  LogCopier(ApiClient& client, const BackupDirectory& directory, BackupCounters& counters)
      : client_(client), directory_(directory), counters_(counters) {}

  // Sets the files of `log`, and calls `on_progress` after each change. It keeps those of
  // `previous` that are intact and still a part of the log. Returns kExpired if retention has
  // overtaken the copy. If the cluster has lost records that `previous` lacks, `log` is narrowed to
  // the readable records between them, as `recover` would do, and states what it omits.
  Status copy_log(BackupLog& log, const BackupLog& previous,
                  const std::function<Status()>& on_progress);

 private:
  Result<SharedBytes> fetch_records(const BackupLog& log, OffsetRange sequences,
                                    std::uint64_t valid_floor);
  // Returns nullopt if the cluster has lost the record of `sequence`.
  Result<std::optional<BackupRecord>> fetch_record(const BackupLog& log, std::uint64_t sequence);
  // Sets the files of `log` to those of `previous` that it can keep.
  Status reuse_files(BackupLog& log, const BackupLog& previous);
  // Narrows `log` so that it excludes `lost_sequence`, which follows its files.
  Status omit_lost_records(BackupLog& log, std::uint64_t lost_sequence);
  // Ends before a lost record, so the file is empty and is not saved if the first one is lost.
  Result<BackupFile> copy_file(const BackupLog& log, std::uint64_t sequence_begin);

  ApiClient& client_;
  const BackupDirectory& directory_;
  BackupCounters& counters_;
};

}  // namespace trafmat
