#include "server/backup/backup_directory.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <charconv>
#include <ranges>
#include <regex>
#include <set>

#include "server/backup/backup_audit.h"
#include "storage/log/wire_format.h"

namespace trafmat {
namespace {

using Path = std::filesystem::path;

constexpr std::string_view kManifestPrefix = "manifest-";
constexpr std::size_t kMaxManifestBytes = std::size_t{2} << 30;

Error add_path(const Path& path, const Error& error) {
  return make_error(error.code, "{}: {}", path.string(), error.message);
}

// Whether the union of `ranges` contains `range`.
bool is_range_covered(OffsetRange range, std::vector<OffsetRange> ranges) {
  std::ranges::sort(ranges, {}, &OffsetRange::begin);
  for (const OffsetRange other : ranges) {
    if (other.contains(range.begin)) {
      range.begin = other.end;
    }
  }
  return range.begin >= range.end;
}

// Returns the unexpired sequence numbers of `log` whose records or parts its files lack.
std::vector<OffsetRange> list_missing_sequences(const BackupLog& log) {
  std::vector<OffsetRange> ranges;
  std::uint64_t end = log.sequence_floor();
  for (const BackupFile& file : log.files()) {
    ranges.push_back({end, file.sequence_begin()});
    end = file.sequence_end();
    for (const auto& range : file.incomplete_ranges()) {
      if (range.valid_end() > log.valid_floor()) {
        ranges.push_back({range.sequence_begin(), range.sequence_end()});
      }
    }
  }
  ranges.push_back({end, log.sequence_end()});
  std::erase_if(ranges, [](OffsetRange range) { return range.begin >= range.end; });
  return ranges;
}

// Whether `file` has a record of `sequences` with all its parts.
bool has_complete_record(const BackupFile& file, OffsetRange sequences) {
  const OffsetRange common{std::max(sequences.begin, file.sequence_begin()),
                           std::min(sequences.end, file.sequence_end())};
  return common.begin < common.end &&
         std::ranges::none_of(
             file.incomplete_ranges(),
             [&](const auto& range) {
               return OffsetRange{range.sequence_begin(), range.sequence_end()}.contains(common);
             });
}

// Returns the entries whose whole name matches `pattern`.
std::vector<Path> list_entries(const Path& directory, const char* pattern) {
  const std::regex expression(pattern);
  std::vector<Path> paths;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; entry != end;
       entry.increment(error)) {
    if (std::regex_match(entry->path().filename().string(), expression)) {
      paths.push_back(entry->path());
    }
  }
  std::ranges::sort(paths);
  return paths;
}

// The file name of `path` starts with kManifestPrefix and a number.
std::uint64_t parse_manifest_number(const Path& path) {
  const std::string name = path.filename().string();
  std::uint64_t number = 0;
  std::from_chars(name.data() + kManifestPrefix.size(), name.data() + name.size(), number);
  return number;
}

Result<SharedBytes> read_exactly(int descriptor, std::uint64_t offset, std::size_t length) {
  ByteBuffer buffer(length);
  const ssize_t count = ::pread(descriptor, buffer.data(), length, static_cast<off_t>(offset));
  if (std::cmp_not_equal(count, length)) {
    return make_system_error(count < 0 ? errno : EIO, fmt::format("read at offset={}", offset));
  }
  return std::move(buffer).share();
}

// A rebuild of etcd can lose the end of any log, but changes only the publisher's rollback_epoch.
bool has_rollback(const wire::BackupManifest& earlier, const wire::BackupManifest& later) {
  return std::ranges::any_of(earlier.logs(), [&](const BackupLog& log) {
    const auto other = std::ranges::find(later.logs(), log.id(), &BackupLog::id);
    return other != later.logs().end() && other->rollback_epoch() != log.rollback_epoch();
  });
}

}  // namespace

std::string serialize_backup_manifest(const wire::BackupManifest& manifest) {
  if (manifest.feature_version() >= kBackupIdentityVersion) {
    return serialize_table_message(manifest);
  }
  wire::BackupManifest first_version = manifest;
  for (BackupLog& log : *first_version.mutable_logs()) {
    log.clear_accepted_losses();
    for (BackupFile& file : *log.mutable_files()) {
      for (auto& range : *file.mutable_incomplete_ranges()) {
        range.clear_valid_begin();
      }
    }
  }
  return serialize_table_message(first_version, /*format_version=*/1);
}

Result<wire::BackupManifest> parse_backup_manifest(const std::string& text) {
  TRAFMAT_ASSIGN(auto manifest, parse_table_message<wire::BackupManifest>(text, "backup manifest"));
  // A lower version is valid in the earlier manifests of a directory.
  if (manifest.feature_version() > get_supported_feature_versions().maximum) {
    TRAFMAT_TRY(check_feature_version("the backup", manifest.feature_version()));
  }
  return manifest;
}

Result<wire::BackupManifest> read_backup_manifest(const Path& path) {
  TRAFMAT_ASSIGN(const std::string text, read_file(path, kMaxManifestBytes));
  Result<wire::BackupManifest> manifest = parse_backup_manifest(text);
  if (!manifest) {
    return add_path(path, manifest.error());
  }
  return manifest;
}

std::vector<std::string> list_incomplete_ranges(const wire::BackupManifest& manifest) {
  std::vector<std::string> messages;
  for (const BackupLog& log : manifest.logs()) {
    const AcceptedLosses accepted = from_wire(log.accepted_losses());
    for (const wire::OffsetRange* range : {&log.omitted_prefix(), &log.omitted_suffix()}) {
      if (range->begin() < range->end() &&
          find_lost_records(accepted.records, from_wire(*range)) == nullptr) {
        messages.push_back(
            fmt::format("log={} lacks sequences [{}, {}), because the cluster had lost the record "
                        "of sequence={}",
                        format_log_id(log.id()), range->begin(), range->end(), range->end() - 1));
      }
    }
    for (const BackupFile& file : log.files()) {
      for (const auto& range : file.incomplete_ranges()) {
        const OffsetRange valid{std::max(range.valid_begin(), log.valid_floor()),
                                range.valid_end()};
        if (!is_range_covered(valid, accepted.parts)) {
          messages.push_back(
              fmt::format("feed={} lacks parts of sequences [{}, {}), which the cluster had lost",
                          log.id(), range.sequence_begin(), range.sequence_end()));
        }
      }
    }
  }
  return messages;
}

Status read_file_parts(const Path& path, const std::function<Status(std::string_view)>& visit) {
  TRAFMAT_ASSIGN(const FileDescriptor input, open_file(path, O_RDONLY));
  std::string buffer(std::size_t{1} << 20, '\0');
  while (true) {
    const ssize_t count = ::read(input.get(), buffer.data(), buffer.size());
    if (count <= 0) {
      return count == 0 ? Status() : make_system_error(errno, "read " + path.string());
    }
    TRAFMAT_TRY(visit(std::string_view(buffer).substr(0, count)));
  }
}

Status save_partial_file(const FileDescriptor& file, const Path& partial_path, const Path& path) {
  if (::fdatasync(file.get()) != 0 || ::rename(partial_path.c_str(), path.c_str()) != 0) {
    return make_system_error(errno, "save " + partial_path.string());
  }
  return {};
}

Path BackupDirectory::get_manifest_path(const wire::BackupManifest& manifest) const {
  std::string time = manifest.time();
  std::erase_if(time, [](char character) { return character == ':' || character == '/'; });
  return path_ / fmt::format("{}{:06}-{}.json", kManifestPrefix, manifest.number(), time);
}

Path BackupDirectory::get_log_directory(const BackupLog& log) const {
  return path_ / "logs" / format_log_id(log.id());
}

Path BackupDirectory::get_file_path(const BackupLog& log, const BackupFile& file) const {
  return get_log_directory(log) / fmt::format("{}-{}-{}-{:016x}.records", file.sequence_begin(),
                                              file.sequence_end(), file.byte_count(),
                                              file.last_record_id());
}

Path BackupDirectory::get_audit_path(const std::string& sha256) const {
  return path_ / "audit" / Path(sha256 + ".jsonl").filename();
}

std::vector<Path> BackupDirectory::list_manifests() const {
  std::vector<Path> paths = list_entries(path_, R"(manifest-\d{6,}-\d{4}-\d\d-\d\dT[\d.]+Z\.json)");
  std::ranges::sort(paths, {}, parse_manifest_number);
  return paths;
}

std::uint64_t BackupDirectory::get_next_manifest_number() const {
  const std::vector<Path> paths = list_manifests();
  return paths.empty() ? 1 : parse_manifest_number(paths.back()) + 1;
}

Status BackupDirectory::check_file_size(const BackupLog& log, const BackupFile& file) const {
  const Path path = get_file_path(log, file);
  std::error_code error;
  const std::uint64_t byte_count = std::filesystem::file_size(path, error);
  if (error) {
    return make_error(ErrorCode::kNotFound, "{}: {}", path.string(), error.message());
  }
  if (byte_count != file.byte_count()) {
    return make_error(ErrorCode::kCorrupt, "{} has {} bytes, expected {}", path.string(),
                      byte_count, file.byte_count());
  }
  return {};
}

Status BackupDirectory::read_records(const BackupLog& log, const BackupFile& file,
                                     const BackupRecordReader::PartFilter& filter,
                                     const std::function<Status(BackupRecord)>& visit) const {
  TRAFMAT_TRY(check_file_size(log, file));
  const Path path = get_file_path(log, file);
  TRAFMAT_ASSIGN(const FileDescriptor input, open_file(path, O_RDONLY));
  BackupRecordReader reader(std::bind_front(read_exactly, input.get()), file.byte_count());
  std::uint64_t sequence_end = file.sequence_begin();
  std::uint64_t last_id = 0;
  bool is_contiguous = true;
  while (!reader.is_at_end() && is_contiguous) {
    Result<BackupRecord> record = reader.read_record(filter);
    if (!record) {
      return add_path(path, record.error());
    }
    const OffsetRange sequences = record->record.metadata.sequences;
    is_contiguous = std::exchange(sequence_end, sequences.end) == sequences.begin;
    last_id = record->id;
    TRAFMAT_TRY(is_contiguous ? visit(std::move(*record)) : Status());
  }
  if (!is_contiguous || sequence_end != file.sequence_end() || last_id != file.last_record_id()) {
    return make_error(ErrorCode::kCorrupt, "{} has other records than the manifest states",
                      path.string());
  }
  return {};
}

Result<std::vector<Path>> BackupDirectory::prune_files(const wire::BackupManifest& manifest) const {
  std::set<Path> kept;
  const auto keep_backup = [&](const Path& path, const wire::BackupManifest& backup) {
    kept.insert(path);
    for (const std::string& sha256 : list_audit_files(backup)) {
      kept.insert(get_audit_path(sha256));
    }
    for (const BackupLog& log : backup.logs()) {
      for (const BackupFile& file : log.files()) {
        kept.insert(get_file_path(log, file));
      }
    }
  };
  keep_backup(get_manifest_path(manifest), manifest);
  // After a rollback, nothing may show whether such a file is of the cluster's history.
  const auto has_only_copy = [&](const wire::BackupManifest& earlier, const BackupLog& log) {
    const auto later = std::ranges::find(manifest.logs(), log.id(), &BackupLog::id);
    if (later == manifest.logs().end()) {
      return false;
    }
    std::vector<OffsetRange> ranges = list_missing_sequences(*later);
    // A takeover or a recovery may have lost the log's end. A restore discards it on purpose.
    if ((earlier.cluster_id() == 0 || earlier.cluster_id() == manifest.cluster_id()) &&
        (has_rollback(earlier, manifest) || later->sequence_end() < log.sequence_end())) {
      ranges = {{later->sequence_floor(), UINT64_MAX}};
    }
    return std::ranges::any_of(ranges, [&](OffsetRange range) {
      return std::ranges::any_of(log.files(), [&](const BackupFile& file) {
        return has_complete_record(file, range) && !kept.contains(get_file_path(log, file));
      });
    });
  };
  std::vector<Path> earlier_paths;
  const std::vector<Path> manifest_paths = list_manifests();
  for (const Path& path : manifest_paths | std::views::reverse) {
    const Result<wire::BackupManifest> earlier = read_backup_manifest(path);
    if (earlier && std::ranges::any_of(earlier->logs(), [&](const BackupLog& log) {
          return has_only_copy(*earlier, log);
        })) {
      keep_backup(earlier_paths.emplace_back(path), *earlier);
    }
  }
  const auto delete_files = [&](const std::vector<Path>& paths) -> Status {
    for (const Path& path : paths) {
      if (!kept.contains(path) && ::unlink(path.c_str()) != 0) {
        return make_system_error(errno, "delete " + path.string());
      }
    }
    return {};
  };
  TRAFMAT_TRY(delete_files(manifest_paths));
  TRAFMAT_TRY(sync_directory(path_));
  TRAFMAT_TRY(delete_files(list_entries(path_ / "audit", R"([\da-f]{64}\.jsonl)")));
  for (const Path& directory : list_entries(path_ / "logs", R"(\d+|publisher|rollups|labels)")) {
    TRAFMAT_TRY(delete_files(list_entries(directory, R"((\d+-){3}[\da-f]{16}\.records)")));
  }
  return earlier_paths;
}

}  // namespace trafmat
