#include "common/file.h"

#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <cerrno>

#include "common/temporary_path.h"

namespace trafmat {
namespace {

Status write_and_rename(const FileDescriptor& file, const std::string& temporary_path,
                        const std::filesystem::path& path, std::string_view contents, mode_t mode) {
  TRAFMAT_TRY(write_all(file.get(), as_byte_span(contents)));
  if (fchmod(file.get(), mode) != 0 || fsync(file.get()) != 0 ||
      rename(temporary_path.c_str(), path.c_str()) != 0) {
    return make_system_error(errno, "cannot write " + path.string());
  }
  return sync_directory(std::filesystem::absolute(path).parent_path());
}

}  // namespace

FileDescriptor::~FileDescriptor() {
  if (descriptor_ >= 0) {
    close(descriptor_);
  }
}

Result<FileDescriptor> open_file(const std::filesystem::path& path, int flags, mode_t mode) {
  const int descriptor = open(path.c_str(), flags | O_CLOEXEC, mode);
  if (descriptor < 0) {
    return make_system_error(errno, "cannot open " + path.string());
  }
  return FileDescriptor(descriptor);
}

Status write_all(int descriptor, ByteSpan bytes) {
  while (!bytes.empty()) {
    const ssize_t byte_count = TEMP_FAILURE_RETRY(write(descriptor, bytes.data(), bytes.size()));
    if (byte_count < 0) {
      return make_system_error(errno, "write failed");
    }
    bytes = bytes.subspan(byte_count);
  }
  return {};
}

Result<std::string> read_file(const std::filesystem::path& path, std::size_t max_bytes) {
  TRAFMAT_ASSIGN(const FileDescriptor file, open_file(path, O_RDONLY));
  std::string contents;
  std::array<char, 65536> buffer;
  while (contents.size() <= max_bytes) {
    const ssize_t byte_count = TEMP_FAILURE_RETRY(read(file.get(), buffer.data(), buffer.size()));
    if (byte_count < 0) {
      return make_system_error(errno, "cannot read " + path.string());
    }
    if (byte_count == 0) {
      return contents;
    }
    contents.append(buffer.data(), byte_count);
  }
  return make_error(ErrorCode::kTooLarge, "{} exceeds max_bytes={}", path.string(), max_bytes);
}

Result<std::string> read_text_file(const std::filesystem::path& path) {
  TRAFMAT_ASSIGN(const std::string contents, read_file(path));
  return std::string(absl::StripAsciiWhitespace(absl::StripPrefix(contents, "\xEF\xBB\xBF")));
}

Status write_file_atomically(const std::filesystem::path& path, std::string_view contents,
                             mode_t mode) {
  std::string temporary_path = make_temporary_path(path, ".tmpXXXXXX");
  const FileDescriptor file(mkostemp(temporary_path.data(), O_CLOEXEC));
  if (file.get() < 0) {
    return make_system_error(errno, "cannot write " + path.string());
  }
  Status status = write_and_rename(file, temporary_path, path, contents, mode);
  if (!status) {
    unlink(temporary_path.c_str());
  }
  return status;
}

Status write_file_through_spare(const std::filesystem::path& path, std::string_view contents) {
  if (std::error_code ignored; !std::filesystem::exists(path, ignored)) {
    TRAFMAT_TRY(write_file_atomically(path, contents));
  }
  const std::string spare_path = path.string() + ".spare";
  const std::string previous_path = path.string() + ".previous";
  TRAFMAT_ASSIGN(const FileDescriptor spare, open_file(spare_path, O_WRONLY | O_CREAT));
  TRAFMAT_TRY(write_all(spare.get(), as_byte_span(contents)));
  unlink(previous_path.c_str());  // Left by a crash.
  if (ftruncate(spare.get(), std::ssize(contents)) != 0 || fsync(spare.get()) != 0 ||
      link(path.c_str(), previous_path.c_str()) != 0 ||
      rename(spare_path.c_str(), path.c_str()) != 0) {
    return make_system_error(errno, "cannot write " + path.string());
  }
  // Before this, a crash could leave the spare as a second name of `path`.
  TRAFMAT_TRY(sync_directory(path.parent_path()));
  rename(previous_path.c_str(), spare_path.c_str());  // After a failure, the next call creates one.
  return {};
}

Status make_directories(const std::filesystem::path& path) {
  std::filesystem::path directory;
  for (const std::filesystem::path& component : path) {
    directory /= component;
    std::error_code error;
    // A new directory survives a power loss only once its parent is synchronized.
    if (std::filesystem::create_directory(directory, error)) {
      TRAFMAT_TRY(sync_directory(directory / ".."));
    } else if (error) {
      return make_system_error(error.value(), "cannot create " + directory.string());
    }
  }
  return {};
}

Status sync_directory(const std::filesystem::path& path) {
  TRAFMAT_ASSIGN(const FileDescriptor directory, open_file(path, O_RDONLY | O_DIRECTORY));
  if (fsync(directory.get()) != 0) {
    return make_system_error(errno, "cannot fsync " + path.string());
  }
  return {};
}

}  // namespace trafmat
