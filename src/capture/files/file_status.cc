#include "capture/files/file_status.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <cerrno>
#include <cstring>
#include <filesystem>

namespace trafmat {
namespace {

std::int64_t convert_time(statx_timestamp time) {
  return static_cast<std::int64_t>((static_cast<std::uint64_t>(time.tv_sec) * 1'000'000'000) +
                                   time.tv_nsec);
}

Result<FileStatus> read_status_at(int descriptor, const std::string& path) {
  struct statx status{};
  if (statx(descriptor, path.c_str(), AT_EMPTY_PATH, STATX_BASIC_STATS | STATX_BTIME, &status) !=
      0) {
    return make_system_error(errno, path);
  }
  const statx_timestamp birth_time =
      (status.stx_mask & STATX_BTIME) != 0 ? status.stx_btime : statx_timestamp{};
  return FileStatus{.id = {status.stx_dev_major, status.stx_dev_minor, status.stx_ino,
                           birth_time.tv_sec, birth_time.tv_nsec},
                    .size = status.stx_size,
                    .is_deleted = status.stx_nlink == 0,
                    .modification_time = convert_time(status.stx_mtime),
                    .change_time = convert_time(status.stx_ctime)};
}

}  // namespace

std::string FileId::format_text() const {
  return fmt::format("{}:{}:{}:{}.{}", device_major, device_minor, inode, birth_seconds,
                     birth_nanoseconds);
}

Result<FileStatus> read_file_status(const std::string& path) {
  TRAFMAT_ASSIGN(FileStatus status, read_status_at(AT_FDCWD, path));
  status.change_time = std::max(status.change_time, read_link_change_time(path));
  return status;
}

std::int64_t read_link_change_time(const std::string& path) {
  struct statx status{};
  const bool is_link =
      statx(AT_FDCWD, path.c_str(), AT_SYMLINK_NOFOLLOW, STATX_TYPE | STATX_CTIME, &status) == 0 &&
      S_ISLNK(status.stx_mode);
  return is_link ? convert_time(status.stx_ctime) : 0;
}

Result<FileStatus> read_file_status(int descriptor) { return read_status_at(descriptor, ""); }

Result<std::vector<std::string>> list_regular_files(const std::string& directory) {
  std::vector<std::string> paths;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; !error && entry != end;
       entry.increment(error)) {
    if (std::error_code ignored;
        entry->is_regular_file(ignored) && !entry->path().filename().string().starts_with('.')) {
      paths.push_back(entry->path());
    }
  }
  if (error) {
    return make_system_error(error.value(), directory);
  }
  std::ranges::sort(paths, [](const std::string& left, const std::string& right) {
    return strverscmp(left.c_str(), right.c_str()) < 0;
  });
  return paths;
}

}  // namespace trafmat
