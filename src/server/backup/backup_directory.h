#pragma once

#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "protocol/backup.pb.h"
#include "server/backup/backup_record.h"
#include "server/table_format.h"

namespace trafmat {

template <>
inline constexpr std::uint32_t kTableFormatVersion<wire::BackupManifest> = 1;

using BackupLog = wire::BackupManifest::Log;
using BackupFile = wire::BackupManifest::File;

Result<wire::BackupManifest> parse_backup_manifest(const std::string& text);
Result<wire::BackupManifest> read_backup_manifest(const std::filesystem::path& path);

// Returns a message for each range of unexpired headers in which `manifest` lacks parts.
[[nodiscard]] std::vector<std::string> list_incomplete_ranges(const wire::BackupManifest& manifest);

// The files of the backups of one cluster (docs/design/segment-format.md). Blocking.
class BackupDirectory {
 public:
  explicit BackupDirectory(std::filesystem::path path) : path_(std::move(path)) {}

  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }
  [[nodiscard]] std::filesystem::path get_manifest_path(const wire::BackupManifest& manifest) const;
  [[nodiscard]] std::filesystem::path get_log_directory(const BackupLog& log) const;
  [[nodiscard]] std::filesystem::path get_file_path(const BackupLog& log,
                                                    const BackupFile& file) const;
  [[nodiscard]] std::filesystem::path get_audit_path(const wire::BackupManifest& manifest) const;

  // In ascending order of their numbers.
  [[nodiscard]] std::vector<std::filesystem::path> list_manifests() const;
  [[nodiscard]] std::uint64_t get_next_manifest_number() const;

  // Fails, naming the file, unless it has its size. Reads nothing.
  Status check_file_size(const BackupLog& log, const BackupFile& file) const;

  // Calls `visit` with each record. Fails, naming the file, unless they are those of `file`.
  Status read_records(const BackupLog& log, const BackupFile& file,
                      const BackupRecordReader::PartFilter& filter,
                      const std::function<Status(BackupRecord)>& visit) const;

  Result<std::string> read_audit_records(const wire::BackupManifest& manifest) const;

  // Deletes the other manifests, and then the files that `manifest` does not name.
  Status prune_files(const wire::BackupManifest& manifest) const;

 private:
  std::filesystem::path path_;
};

}  // namespace trafmat
