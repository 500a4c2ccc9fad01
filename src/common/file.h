#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <string_view>
#include <utility>

#include "common/bytes.h"
#include "common/result.h"

// Blocking file operations.
namespace trafmat {

// Owns a file descriptor.
class FileDescriptor {
 public:
  FileDescriptor() = default;
  explicit FileDescriptor(int descriptor) : descriptor_(descriptor) {}
  FileDescriptor(FileDescriptor&& other) noexcept
      : descriptor_(std::exchange(other.descriptor_, -1)) {}
  FileDescriptor& operator=(FileDescriptor&& other) noexcept {
    std::swap(descriptor_, other.descriptor_);
    return *this;
  }
  ~FileDescriptor();

  [[nodiscard]] int get() const { return descriptor_; }

 private:
  int descriptor_ = -1;
};

// Calls open(2) with `flags` and O_CLOEXEC.
Result<FileDescriptor> open_file(const std::filesystem::path& path, int flags, mode_t mode = 0600);

Status write_all(int descriptor, ByteSpan bytes);

// Returns kTooLarge for a file of more than `max_bytes`.
Result<std::string> read_file(const std::filesystem::path& path,
                              std::size_t max_bytes = std::size_t{16} << 20);

// As read_file, without a UTF-8 byte order mark and surrounding white space.
Result<std::string> read_text_file(const std::filesystem::path& path);

// Replaces `path` durably: after a crash it has either the old or the new contents.
Status write_file_atomically(const std::filesystem::path& path, std::string_view contents,
                             mode_t mode = 0600);

// As write_file_atomically, but overwrites the blocks of the previous version but one, which it
// keeps as `path`.spare. It thus works on a full disk, unless `contents` needs more blocks.
Status write_file_through_spare(const std::filesystem::path& path, std::string_view contents);

// Creates `path` and its missing parents.
Status make_directories(const std::filesystem::path& path);

// Makes the creation, renaming and removal of the entries in `path` durable.
Status sync_directory(const std::filesystem::path& path);

}  // namespace trafmat
