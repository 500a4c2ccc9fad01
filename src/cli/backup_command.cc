#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <unistd.h>

#include <algorithm>
#include <map>
#include <mutex>
#include <thread>

#include "cli/backup_copier.h"
#include "cli/client_options.h"
#include "common/file.h"
#include "common/text.h"

namespace trafmat {
namespace {

using Path = std::filesystem::path;

// Retention or a rollback can overtake an attempt. The next one keeps its files.
constexpr int kMaxAttemptCount = 10;
constexpr Duration kCheckpointInterval = std::chrono::seconds(10);

// Keeps of each feed only the last record, from which the restored feed continues.
void remove_packets(wire::BackupManifest& manifest) {
  manifest.set_has_only_summaries(true);
  for (BackupLog& log : *manifest.mutable_logs()) {
    if (log.is_feed() && log.sequence_end() > 0) {
      log.set_sequence_floor(log.sequence_end() - 1);
      log.set_valid_floor(log.valid_end());
    }
  }
}

// Whether no log of `earlier` has been rolled back since, which may have mixed two histories.
bool has_equal_rollbacks(const wire::BackupManifest& earlier, const wire::BackupManifest& later) {
  return std::ranges::all_of(earlier.logs(), [&](const BackupLog& log) {
    const auto other = std::ranges::find(later.logs(), log.id(), &BackupLog::id);
    return other != later.logs().end() && other->rollback_epoch() == log.rollback_epoch();
  });
}

// One run of the command.
class BackupWriter {
 public:
  BackupWriter(const ClientOptions& client, const Path& directory, std::size_t thread_count)
      : client_(client), directory_(directory), thread_count_(thread_count) {}

  Result<wire::BackupManifest> write_backup(bool has_only_summaries) {
    TRAFMAT_TRY(load_known_files(has_only_summaries));
    for (int attempt = 1;; ++attempt) {
      TRAFMAT_ASSIGN(wire::BackupManifest manifest, fetch_point());
      if (known_.key_fingerprint() != 0 && known_.key_fingerprint() != manifest.key_fingerprint()) {
        return make_error(ErrorCode::kConflict, "{} has the backup of a cluster with another key",
                          directory_.get_path().string());
      }
      known_.set_key_fingerprint(manifest.key_fingerprint());
      if (has_only_summaries) {
        remove_packets(manifest);
      }
      Status status = copy_logs(manifest);
      if (status) {
        TRAFMAT_ASSIGN(const wire::BackupManifest later, fetch_point());
        if (has_equal_rollbacks(manifest, later)) {
          TRAFMAT_TRY(finish_backup(manifest, later.credentials()));
          return manifest;
        }
        status = make_error(ErrorCode::kConflict, "a log was rolled back during the backup");
      }
      const ErrorCode code = status.error().code;
      if (attempt == kMaxAttemptCount ||
          (code != ErrorCode::kExpired && code != ErrorCode::kConflict)) {
        std::ignore = save_checkpoint();
        return status.error();
      }
      spdlog::info("continuing with a later point: {}", status.error().message);
    }
  }

  [[nodiscard]] const BackupCounters& get_counters() const { return counters_; }

 private:
  // The files of the newest backup, and those of an unfinished one.
  [[nodiscard]] Path get_checkpoint_path() const { return directory_.get_path() / "partial.json"; }

  Status load_known_files(bool has_only_summaries) {
    const std::vector<Path> manifests = directory_.list_manifests();
    if (Result<wire::BackupManifest> checkpoint = read_backup_manifest(get_checkpoint_path())) {
      known_ = std::move(*checkpoint);
    } else if (!manifests.empty()) {
      TRAFMAT_ASSIGN(known_, read_backup_manifest(manifests.back()));
    } else {
      known_.set_has_only_summaries(has_only_summaries);
    }
    known_.clear_time();  // A checkpoint is no consistent point.
    // Otherwise the newest manifest, which a restore selects, could lack the packets.
    if (known_.has_only_summaries() != has_only_summaries) {
      return make_error(ErrorCode::kConflict,
                        "{} has a backup {} --summaries-only; use another directory",
                        directory_.get_path().string(), has_only_summaries ? "without" : "with");
    }
    return {};
  }

  Result<wire::BackupManifest> fetch_point() const {
    TRAFMAT_ASSIGN(const std::string body, client_.send_request({.path = "/v1/backup"}));
    return parse_backup_manifest(body);
  }

  Status copy_logs(wire::BackupManifest& manifest) {
    std::atomic<int> next_index = 0;
    const auto copy_remaining_logs = [&]() -> Status {
      TRAFMAT_ASSIGN(const auto api, client_.create_client());
      LogCopier copier(*api, directory_, counters_);
      for (int index = next_index++; index < manifest.logs_size(); index = next_index++) {
        BackupLog& log = *manifest.mutable_logs(index);
        TRAFMAT_TRY(
            copier.copy_log(log, find_known_log(log.id()), [&] { return record_log(log); }));
      }
      return {};
    };
    std::vector<Status> results(thread_count_);
    std::vector<std::jthread> threads;
    threads.reserve(results.size());
    for (Status& result : results) {
      threads.emplace_back([&] {
        result = copy_remaining_logs();
        if (!result) {
          next_index = manifest.logs_size();
        }
      });
    }
    threads.clear();
    const auto failure = std::ranges::find(results, false, &Status::ok);
    return failure == results.end() ? Status() : *failure;
  }

  BackupLog find_known_log(LogId id) {
    const std::lock_guard lock(mutex_);
    const auto log = std::ranges::find(known_.logs(), id, &BackupLog::id);
    return log == known_.logs().end() ? BackupLog() : *log;
  }

  Status record_log(const BackupLog& log) {
    const std::lock_guard lock(mutex_);
    auto& logs = *known_.mutable_logs();
    const auto known = std::ranges::find(logs, log.id(), &BackupLog::id);
    *(known == logs.end() ? logs.Add() : &*known) = log;
    if (Clock::now() < next_checkpoint_time_) {
      return {};
    }
    next_checkpoint_time_ = Clock::now() + kCheckpointInterval;
    if (::isatty(STDERR_FILENO) != 0) {
      spdlog::info("copied {}", format_byte_size(counters_.copied_bytes));
    }
    return save_checkpoint();
  }

  Status save_checkpoint() const {
    return write_file_atomically(get_checkpoint_path(), serialize_table_message(known_));
  }

  Status finish_backup(wire::BackupManifest& manifest, const std::string& credentials) const {
    const Path& path = directory_.get_path();
    TRAFMAT_ASSIGN(const std::string audit, client_.send_request({.path = "/v1/backup/audit"}));
    manifest.set_number(directory_.get_next_manifest_number());
    manifest.set_audit_sha256(compute_sha256(audit));
    TRAFMAT_TRY(make_directories(path / "audit"));
    TRAFMAT_TRY(write_file_atomically(directory_.get_audit_path(manifest), audit));
    TRAFMAT_TRY(make_directories(path / "logs"));
    TRAFMAT_TRY(sync_directory(path / "logs"));
    TRAFMAT_TRY(write_file_atomically(path / "credentials.json", credentials));
    TRAFMAT_TRY(write_file_atomically(directory_.get_manifest_path(manifest),
                                      serialize_table_message(manifest)));
    ::unlink(get_checkpoint_path().c_str());
    return {};
  }

  const ClientOptions& client_;
  const BackupDirectory directory_;
  const std::size_t thread_count_;
  BackupCounters counters_;
  std::mutex mutex_;  // Guards the next two members while the threads run.
  wire::BackupManifest known_;
  TimePoint next_checkpoint_time_ = Clock::now() + kCheckpointInterval;
};

struct BackupCommand {
  ClientOptions client;
  Path output_directory;
  std::size_t thread_count = 4;
  bool has_only_summaries = false;
  bool prunes_files = false;

  void add_options(CLI::App& command) {
    client.add_options(command);
    command.add_option("--output-dir", output_directory, "Gets what its earlier backups lack")
        ->type_name("DIRECTORY")
        ->required();
    command.add_flag("--summaries-only", has_only_summaries,
                     "Omit the packets: keep rollups, summaries, audit records and credentials");
    command.add_flag("--prune", prunes_files,
                     "Afterward, delete the earlier backups and the files that only they need");
    command.add_option("--threads", thread_count, "The number of logs that are copied at once")
        ->check(CLI::Range(1, 64))
        ->capture_default_str();
  }

  Status run() const {
    TRAFMAT_TRY(make_directories(output_directory));
    TRAFMAT_ASSIGN(const FileDescriptor lock,
                   open_file(output_directory / "lock", O_RDWR | O_CREAT));
    if (::flock(lock.get(), LOCK_EX | LOCK_NB) != 0) {
      return make_error(ErrorCode::kConflict, "another backup is writing to --output-dir={}",
                        output_directory.string());
    }
    BackupWriter writer(client, output_directory, thread_count);
    TRAFMAT_ASSIGN(const wire::BackupManifest manifest, writer.write_backup(has_only_summaries));
    const BackupDirectory directory(output_directory);
    fmt::print("Copied {}. The manifest is {}.\n",
               format_byte_size(writer.get_counters().copied_bytes),
               directory.get_manifest_path(manifest).string());
    if (const std::vector<std::string> ranges = list_incomplete_ranges(manifest); !ranges.empty()) {
      for (const std::string& range : ranges) {
        spdlog::error("{}", range);
      }
      // An earlier manifest may name a file that has the parts.
      return make_error(ErrorCode::kDataLoss,
                        "the backup is incomplete, but its other data can be restored{}",
                        prunes_files ? "; --prune deleted nothing" : "");
    }
    return prunes_files ? directory.prune_files(manifest) : Status();
  }
};

const CommandRegistration kRegistration(
    "backup",
    {"Copy a running cluster's data to a directory, incrementally",
     "  trafmat backup --cluster cluster.json --token-file operator.token --output-dir b\n"
     "  trafmat backup --output-dir summaries --summaries-only --prune",
     &configure_command<BackupCommand>});

}  // namespace
}  // namespace trafmat
