#pragma once

#include <compare>
#include <cstdint>
#include <string>
#include <vector>

#include "common/result.h"

namespace trafmat {

// Identifies a file through renames. File systems give a deleted file's inode number to the next
// new file, so it includes the birth time, where one is recorded.
struct FileId {
  [[nodiscard]] std::string format_text() const;
  // Nanoseconds since 1970, or 0 if none is recorded.
  [[nodiscard]] std::int64_t get_birth_time() const {
    return (birth_seconds * 1'000'000'000) + birth_nanoseconds;
  }
  auto operator<=>(const FileId&) const = default;

  std::uint32_t device_major = 0;
  std::uint32_t device_minor = 0;
  std::uint64_t inode = 0;
  std::int64_t birth_seconds = 0;
  std::uint32_t birth_nanoseconds = 0;
};

struct FileStatus {
  [[nodiscard]] bool has_same_version(const FileStatus& other) const {
    return size == other.size && modification_time == other.modification_time;
  }

  FileId id;
  std::uint64_t size = 0;
  bool is_deleted = false;
  // Nanoseconds since 1970. A rename also updates change_time, which no program can set.
  std::int64_t modification_time = 0;
  std::int64_t change_time = 0;
};

// If `path` is a symbolic link, change_time is at least read_link_change_time().
Result<FileStatus> read_file_status(const std::string& path);
Result<FileStatus> read_file_status(int descriptor);

// Returns the change time of the symbolic link at `path`, or 0 if there is none.
[[nodiscard]] std::int64_t read_link_change_time(const std::string& path);

// Returns the paths of the regular files in `directory`, except hidden ones, in natural order.
Result<std::vector<std::string>> list_regular_files(const std::string& directory);

}  // namespace trafmat
