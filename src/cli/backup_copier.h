#pragma once

#include <atomic>
#include <functional>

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
  // overtaken the copy.
  Status copy_log(BackupLog& log, const BackupLog& previous,
                  const std::function<Status()>& on_progress);

 private:
  Result<SharedBytes> fetch_records(const BackupLog& log, OffsetRange sequences,
                                    std::uint64_t valid_floor);
  Result<bool> is_in_log(const BackupLog& log, const BackupFile& file);
  Result<BackupFile> copy_file(const BackupLog& log, std::uint64_t sequence_begin);

  ApiClient& client_;
  const BackupDirectory& directory_;
  BackupCounters& counters_;
};

}  // namespace trafmat
