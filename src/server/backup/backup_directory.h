#pragma once

#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "common/file.h"
#include "protocol/backup.pb.h"
#include "rpc/feature_version.h"
#include "server/backup/backup_record.h"
#include "server/table_format.h"

namespace trafmat {

template <>
inline constexpr std::uint32_t kTableFormatVersion<wire::BackupManifest> = 2;

// The first feature version whose manifests have format version 2.
inline constexpr FeatureVersion kBackupIdentityVersion = 5;

// A restore of packets keeps these bits of the cluster id, so its backups continue the original's.
inline constexpr std::uint64_t kClusterLineageMask = 0xffff'ffff'0000'0000;

using BackupLog = wire::BackupManifest::Log;
using BackupFile = wire::BackupManifest::File;

[[nodiscard]] std::string serialize_backup_manifest(const wire::BackupManifest& manifest);
Result<wire::BackupManifest> parse_backup_manifest(const std::string& text);
Result<wire::BackupManifest> read_backup_manifest(const std::filesystem::path& path);

// Returns a message for each range of unexpired headers in which `manifest` lacks parts.
[[nodiscard]] std::vector<std::string> list_incomplete_ranges(const wire::BackupManifest& manifest);

// Passes consecutive parts of the file at `path` to `visit`.
Status read_file_parts(const std::filesystem::path& path,
                       const std::function<Status(std::string_view)>& visit);

// Syncs `file`, which is open at `partial_path`, and renames it. Does not sync the directory.
Status save_partial_file(const FileDescriptor& file, const std::filesystem::path& partial_path,
                         const std::filesystem::path& path);

// The files of the backups of one cluster (docs/design/segment-format.md). Blocking.
class BackupDirectory {
 public:
  explicit BackupDirectory(std::filesystem::path path) : path_(std::move(path)) {}

  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }
  [[nodiscard]] std::filesystem::path get_manifest_path(const wire::BackupManifest& manifest) const;
  [[nodiscard]] std::filesystem::path get_log_directory(const BackupLog& log) const;
  [[nodiscard]] std::filesystem::path get_file_path(const BackupLog& log,
                                                    const BackupFile& file) const;
  [[nodiscard]] std::filesystem::path get_audit_path(const std::string& sha256) const;
  [[nodiscard]] std::filesystem::path get_credentials_path() const {
    return path_ / "credentials.json";
  }
  // The manifest of an unfinished backup.
  [[nodiscard]] std::filesystem::path get_checkpoint_path() const { return path_ / "partial.json"; }

  // In ascending order of their numbers.
  [[nodiscard]] std::vector<std::filesystem::path> list_manifests() const;
  [[nodiscard]] std::uint64_t get_next_manifest_number() const;

  // Calls `visit` with each record. Fails, naming the file, unless they are those of `file`.
  Status read_records(const BackupLog& log, const BackupFile& file,
                      const BackupRecordReader::PartFilter& filter,
                      const std::function<Status(BackupRecord)>& visit) const;

  // Deletes the other manifests, and then the files that no remaining one names. It considers only
  // names of the forms that a backup writes. Keeps and returns the earlier manifests that may have
  // the only copy of a record or part that the cluster of `manifest` has lost.
  Result<std::vector<std::filesystem::path>> prune_files(
      const wire::BackupManifest& manifest) const;

 private:
  // Fails, naming the file, unless it has its size.
  Status check_file_size(const BackupLog& log, const BackupFile& file) const;

  std::filesystem::path path_;
};

}  // namespace trafmat
