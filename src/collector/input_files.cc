#include "collector/input_files.h"

#include <algorithm>
#include <filesystem>
#include <set>

#include "capture/files/decompressor.h"

namespace trafmat {
namespace {

std::string get_directory(const std::string& path) {
  return std::filesystem::path(path).remove_filename() / ".";
}

std::string resolve_directory_path(const std::string& directory) {
  std::error_code error;
  const std::filesystem::path path = std::filesystem::canonical(directory, error);
  return error ? std::filesystem::absolute(directory, error).lexically_normal() : path;
}

}  // namespace

std::string make_watermark_key(const std::string& directory) {
  const std::string path = resolve_directory_path(directory);
  const Result<FileStatus> status = read_file_status(path);
  const FileId id = status.ok() ? status->id : FileId{};
  return fmt::format("{} {} {}", id.inode, id.get_birth_time(), path);
}

Result<FileIdentity> read_file_identity(const Input& input) {
  TRAFMAT_ASSIGN(const FileStatus status, input.read_status());
  if (input.name == "-") {
    return FileIdentity{.status = status};
  }
  const std::filesystem::path directory = resolve_directory_path(get_directory(input.name));
  return FileIdentity{directory / std::filesystem::path(input.name).filename(), status};
}

void visit_earlier_files(const LedgerEntry& entry, const Input& input,
                         std::span<const std::string> other_paths, const StopFlag& stop,
                         const RecordSourceVisitor& visit_source) {
  std::set<std::string> visited_paths;
  const auto visit_path = [&](const std::string& path) {
    if (std::error_code ignored; stop || !visited_paths.insert(path).second ||
                                 !std::filesystem::is_regular_file(path, ignored)) {
      return false;
    }
    // The entry's digest verifies the keys, so no checksum needs to.
    const Input file{.name = path, .format = input.format, .options = {.allows_padding = true}};
    const auto source = file.open_records(stop, ChecksumOrder::kAfterRecords);
    return source.ok() && visit_source(**source);
  };
  std::vector<std::string> entry_paths;
  std::set<std::string> directories;
  for (const FileIdentity& file : entry.files) {
    if (!file.path.empty()) {
      entry_paths.push_back(file.path);
      directories.insert(resolve_directory_path(get_directory(file.path)));
    }
  }
  if (std::ranges::any_of(entry_paths, visit_path)) {
    return;
  }
  if (input.kind == InputKind::kFile) {
    directories.insert(resolve_directory_path(get_directory(input.name)));
  }
  std::vector<std::string> paths(other_paths.begin(), other_paths.end());
  for (const std::string& directory : directories) {
    if (const Result<std::vector<std::string>> files = list_regular_files(directory); files.ok()) {
      paths.insert(paths.end(), files->begin(), files->end());
    }
  }
  std::ranges::partition(paths, [&](const std::string& path) {
    return std::ranges::count(entry_paths, remove_compression_suffix(path)) != 0;
  });
  std::ignore = std::ranges::any_of(paths, visit_path);
}

}  // namespace trafmat
