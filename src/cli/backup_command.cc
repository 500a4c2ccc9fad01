#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <unistd.h>

#include <algorithm>
#include <map>
#include <mutex>
#include <numeric>
#include <ranges>
#include <thread>

#include "cli/backup_copier.h"
#include "cli/client_options.h"
#include "common/file.h"
#include "common/text.h"
#include "protocol/conversions.h"
#include "server/backup/backup_audit.h"

namespace trafmat {
namespace {

using Path = std::filesystem::path;

// Retention or a rollback can overtake an attempt. The next one keeps its files, and an attempt
// that reaches a further log does not count.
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

// Returns an empty log if `manifest` lacks it.
const BackupLog& find_log(const wire::BackupManifest& manifest, LogId id) {
  const auto log = std::ranges::find(manifest.logs(), id, &BackupLog::id);
  return log == manifest.logs().end() ? BackupLog::default_instance() : *log;
}

// Whether `log` of `earlier` has not been rolled back or replaced until `later`.
bool has_same_history(const wire::BackupManifest& earlier, const BackupLog& log,
                      const wire::BackupManifest& later) {
  const auto other = std::ranges::find(later.logs(), log.id(), &BackupLog::id);
  return (earlier.cluster_id() == 0 || earlier.cluster_id() == later.cluster_id()) &&
         other != later.logs().end() && other->rollback_epoch() == log.rollback_epoch();
}

// Returns a time before which `later` has discarded no record of `log` of `earlier`. Each rollback
// of a feed adds a lost period that covers its records, and that outlasts a rebuild of etcd.
UnixMicros find_min_rollback_time(const wire::BackupManifest& earlier, const BackupLog& log,
                                  const wire::BackupManifest& later) {
  if (has_same_history(earlier, log, later)) {
    return INT64_MAX;
  }
  const auto other = std::ranges::find(later.logs(), log.id(), &BackupLog::id);
  if (log.is_feed() && earlier.cluster_id() != 0 && earlier.cluster_id() == later.cluster_id() &&
      other != later.logs().end()) {
    const std::vector<TimeRange> earlier_periods = decode_time_ranges(log.lost_periods());
    for (const TimeRange period : decode_time_ranges(other->lost_periods())) {
      if (std::ranges::count(earlier_periods, period) == 0) {
        return period.from;
      }
    }
  }
  return INT64_MIN;
}

// Whether a restore or a recovery has left `point` without packets that `earlier` has. Retention
// moves a floor only in whole windows of kMaxLevel.
bool lacks_earlier_packets(const wire::BackupManifest& point, const wire::BackupManifest& earlier) {
  return std::ranges::any_of(earlier.logs(), [&](const BackupLog& log) {
    const std::uint64_t floor = find_log(point, log.id()).valid_floor();
    return log.is_feed() && !log.files().empty() && floor > log.valid_floor() &&
           floor % get_window_size(kMaxLevel) != 0;
  });
}

// One run of the command.
class BackupWriter {
 public:
  BackupWriter(const ClientOptions& client, const Path& directory, std::size_t thread_count,
               bool has_only_summaries)
      : client_(client),
        directory_(directory),
        thread_count_(thread_count),
        has_only_summaries_(has_only_summaries) {}

  Result<wire::BackupManifest> write_backup() {
    TRAFMAT_TRY(load_known_files());
    std::ptrdiff_t reached_log_count = 0;
    for (int attempt = 1;; ++attempt) {
      TRAFMAT_ASSIGN(wire::BackupManifest manifest, fetch_point());
      const Result<bool> is_continuation = continues_backup(manifest);
      if (is_continuation && !*is_continuation) {
        return make_error(
            ErrorCode::kConflict, "{} has the backup of another cluster{}; use another directory",
            directory_.get_path().string(), has_other_key(manifest) ? " with another key" : "");
      }
      const Status status = is_continuation ? copy_point(manifest) : is_continuation.error();
      if (status) {
        return manifest;
      }
      if (const auto count = std::ranges::count_if(unfinished_.logs(), &BackupLog::files_size);
          count > reached_log_count) {
        reached_log_count = count;
        --attempt;
      }
      const ErrorCode code = status.error().code;
      if (attempt == kMaxAttemptCount ||
          (code != ErrorCode::kExpired && code != ErrorCode::kConflict)) {
        return status.error();
      }
      spdlog::info("continuing with a later point: {}", status.error().message);
    }
  }

  [[nodiscard]] std::uint64_t get_copied_bytes() const { return progress_.copied_bytes; }

 private:
  Status load_known_files() {
    if (const std::vector<Path> manifests = directory_.list_manifests(); !manifests.empty()) {
      TRAFMAT_ASSIGN(finished_, read_backup_manifest(manifests.back()));
    }
    if (Result<wire::BackupManifest> checkpoint =
            read_backup_manifest(directory_.get_checkpoint_path())) {
      unfinished_ = std::move(*checkpoint);
    }
    const wire::BackupManifest& known = get_known_manifest();
    if (known.format_version() == 0) {
      for (const Path& path :
           {directory_.get_credentials_path(), directory_.get_checkpoint_path()}) {
        if (std::error_code error; std::filesystem::exists(path, error)) {
          return make_error(ErrorCode::kConflict,
                            "{} belongs to no backup, and would be replaced; use another directory",
                            path.string());
        }
      }
    } else if (known.has_only_summaries() != has_only_summaries_) {
      // Otherwise the newest manifest, which a restore selects, could lack the packets.
      return make_error(ErrorCode::kConflict,
                        "{} has a backup {} --summaries-only; use another directory",
                        directory_.get_path().string(), has_only_summaries_ ? "without" : "with");
    }
    return {};
  }

  [[nodiscard]] const wire::BackupManifest& get_known_manifest() const {
    return finished_.format_version() == 0 ? unfinished_ : finished_;
  }

  [[nodiscard]] bool has_other_key(const wire::BackupManifest& point) const {
    const std::uint64_t fingerprint = get_known_manifest().key_fingerprint();
    return fingerprint != 0 && fingerprint != point.key_fingerprint();
  }

  // Whether `point` is of the cluster of the directory's manifests, or of a restore of one of them.
  Result<bool> continues_backup(const wire::BackupManifest& point) {
    const bool has_ids = finished_.cluster_id() != 0 && point.cluster_id() != 0;
    if (has_other_key(point)) {
      return false;
    }
    if (finished_.format_version() == 0 ||
        (has_ids && ((finished_.cluster_id() ^ point.cluster_id()) & kClusterLineageMask) == 0)) {
      return true;
    }
    // A common record proves it too. A restore of summaries has the records without their packets.
    const bool requires_packets =
        !has_only_summaries_ && (has_ids || lacks_earlier_packets(point, finished_));
    TRAFMAT_ASSIGN(const auto api, client_.create_client());
    LogCopier copier(*api, directory_, progress_);
    bool is_foreign = has_ids || requires_packets;
    for (const Path& path : directory_.list_manifests() | std::views::reverse) {
      const Result<wire::BackupManifest> earlier = read_backup_manifest(path);
      for (int index = 0; earlier && index < earlier->logs_size(); ++index) {
        const BackupLog& log = earlier->logs(index);
        if (requires_packets && !log.is_feed()) {
          continue;
        }
        TRAFMAT_ASSIGN(const LogRelation relation,
                       copier.compare_log(find_log(point, log.id()), log, requires_packets));
        if (relation == LogRelation::kSame) {
          return true;
        }
        is_foreign |= relation == LogRelation::kDifferent;
      }
    }
    return !is_foreign;
  }

  // Keeps the files of earlier attempts only where no rollback can have mixed two histories.
  Status begin_attempt(const wire::BackupManifest& point) {
    wire::BackupManifest checkpoint;  // It has no time, because it is no consistent point.
    checkpoint.set_key_fingerprint(point.key_fingerprint());
    checkpoint.set_has_only_summaries(has_only_summaries_);
    checkpoint.set_feature_version(point.feature_version());
    checkpoint.set_cluster_id(point.cluster_id());
    for (const BackupLog& log : unfinished_.logs()) {
      if (unfinished_.cluster_id() == point.cluster_id() &&
          has_same_history(unfinished_, log, point)) {
        *checkpoint.add_logs() = log;
      }
    }
    unfinished_ = std::move(checkpoint);
    return save_checkpoint();
  }

  Status copy_point(wire::BackupManifest& manifest) {
    if (has_only_summaries_) {
      remove_packets(manifest);
    }
    TRAFMAT_TRY(begin_attempt(manifest));
    if (Status status = copy_logs(manifest); !status) {
      std::ignore = save_checkpoint();
      return status;
    }
    TRAFMAT_TRY(save_checkpoint());
    TRAFMAT_TRY(copy_audit_records(manifest));
    TRAFMAT_ASSIGN(const wire::BackupManifest later, fetch_point());
    if (!std::ranges::all_of(manifest.logs(), [&](const BackupLog& log) {
          return has_same_history(manifest, log, later);
        })) {
      return make_error(ErrorCode::kConflict, "a log was rolled back during the backup");
    }
    return finish_backup(manifest, later.credentials());
  }

  Result<wire::BackupManifest> fetch_point() const {
    TRAFMAT_ASSIGN(const std::string body, client_.send_request({.path = "/v1/backup"}));
    return parse_backup_manifest(body);
  }

  Status copy_logs(wire::BackupManifest& manifest) {
    std::vector<KnownLog> known_logs;
    for (const BackupLog& log : manifest.logs()) {
      const BackupLog& finished = find_log(finished_, log.id());
      known_logs.push_back(
          {.finished = finished,
           .min_rollback_time = find_min_rollback_time(finished_, finished, manifest),
           .may_mix_histories = finished_.cluster_id() == 0 && manifest.cluster_id() != 0,
           .unfinished = find_log(unfinished_, log.id())});
    }
    // Retention overtakes the logs that begin at their floors, so those come first.
    std::vector<int> order(manifest.logs_size());
    std::iota(order.begin(), order.end(), 0);
    std::ranges::partition(order, [&](int index) {
      return known_logs[index].finished.files().empty() &&
             known_logs[index].unfinished.files().empty();
    });
    std::atomic<int> next_index = 0;
    const auto copy_remaining_logs = [&]() -> Status {
      TRAFMAT_ASSIGN(const auto api, client_.create_client());
      LogCopier copier(*api, directory_, progress_);
      for (int index = next_index++; index < manifest.logs_size(); index = next_index++) {
        BackupLog& log = *manifest.mutable_logs(order[index]);
        const KnownLog& known = known_logs[order[index]];
        TRAFMAT_TRY(copier.copy_log(log, known, [&] { return record_log(log, known); }));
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

  Status record_log(const BackupLog& log, const KnownLog& known) {
    // The earlier attempt's files stay known while this one verifies them.
    if (!known.unfinished.files().empty() &&
        (log.files().empty() || log.files().rbegin()->sequence_end() <
                                    known.unfinished.files().rbegin()->sequence_end())) {
      return {};
    }
    const std::lock_guard lock(mutex_);
    auto& logs = *unfinished_.mutable_logs();
    const auto entry = std::ranges::find(logs, log.id(), &BackupLog::id);
    *(entry == logs.end() ? logs.Add() : &*entry) = log;
    if (Clock::now() < next_checkpoint_time_) {
      return {};
    }
    next_checkpoint_time_ = Clock::now() + kCheckpointInterval;
    if (::isatty(STDERR_FILENO) != 0) {
      spdlog::info("copied {}", format_byte_size(progress_.copied_bytes));
    }
    return save_checkpoint();
  }

  Status save_checkpoint() const {
    return write_file_atomically(directory_.get_checkpoint_path(),
                                 serialize_backup_manifest(unfinished_));
  }

  Status copy_audit_records(wire::BackupManifest& manifest) {
    TRAFMAT_ASSIGN(const auto api, client_.create_client());
    for (int attempt = 1;; ++attempt) {
      AuditWriter writer(directory_, manifest, finished_);
      bool has_response = false;
      const Status status = api->stream_response(
          {.path = "/v1/backup/audit"}, [&](const HttpClientResponse&, std::string_view part) {
            has_response = true;
            return writer.append_part(part);
          });
      const Status result = status ? writer.finish_stream() : status;
      progress_.copied_bytes += writer.get_saved_bytes();
      if (result && writer.get_lost_record_count() > 0) {
        spdlog::warn("the backup lacks at least {} audit record(s), which the cluster has lost",
                     writer.get_lost_record_count());
      }
      // The client itself repeats a request until its response begins.
      if (result || !has_response || !is_retryable(result.error().code) ||
          attempt == kMaxAttemptCount) {
        return result;
      }
    }
  }

  Status finish_backup(wire::BackupManifest& manifest, const std::string& credentials) const {
    const Path& path = directory_.get_path();
    manifest.set_number(directory_.get_next_manifest_number());
    TRAFMAT_TRY(make_directories(path / "logs"));
    TRAFMAT_TRY(sync_directory(path / "logs"));
    TRAFMAT_TRY(write_file_atomically(directory_.get_credentials_path(), credentials));
    TRAFMAT_TRY(write_file_atomically(directory_.get_manifest_path(manifest),
                                      serialize_backup_manifest(manifest)));
    ::unlink(directory_.get_checkpoint_path().c_str());
    return {};
  }

  const ClientOptions& client_;
  const BackupDirectory directory_;
  const std::size_t thread_count_;
  const bool has_only_summaries_;
  BackupProgress progress_;
  wire::BackupManifest finished_;    // The newest manifest. Its format_version is 0 without one.
  std::mutex mutex_;                 // Guards the next two members while the threads run.
  wire::BackupManifest unfinished_;  // The files of the attempts since then.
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
    BackupWriter writer(client, output_directory, thread_count, has_only_summaries);
    TRAFMAT_ASSIGN(const wire::BackupManifest manifest, writer.write_backup());
    const BackupDirectory directory(output_directory);
    fmt::print("Copied {}. The manifest is {}.\n", format_byte_size(writer.get_copied_bytes()),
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
    if (!prunes_files) {
      return {};
    }
    TRAFMAT_ASSIGN(const std::vector<Path> kept_manifests, directory.prune_files(manifest));
    for (const Path& path : kept_manifests) {
      spdlog::warn(
          "--prune kept the backup {}, which may have packets or records that the cluster has "
          "lost; "
          "once you delete that manifest, the next --prune deletes its files",
          path.string());
    }
    return {};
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
