#include "cli/export_output.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdio>
#include <filesystem>

#include "cli/secret_files.h"
#include "common/file.h"
#include "common/text.h"

namespace trafmat {
namespace {

constexpr Duration kProgressInterval = std::chrono::milliseconds(200);
constexpr std::string_view kEraseLine = "\r\x1b[K";

// Removes what follows `initial_size` in a regular file, or else appends a line that no reader
// takes for data.
void invalidate_output(int descriptor, off_t initial_size) {
  if (::ftruncate(descriptor, initial_size) == 0) {
    ::lseek(descriptor, 0, SEEK_END);
  } else {
    static_cast<void>(write_all(descriptor, as_byte_span("\ntrafmat: the export is incomplete\n")));
  }
}

Status write_to_descriptor(int descriptor, const ExportWriter& writer) {
  struct stat initial_state{};
  if (::fstat(descriptor, &initial_state) != 0) {
    return make_system_error(errno, "fstat the output");
  }
  ExportOutput output(descriptor);
  Status status = writer(output);
  if (!status && output.get_written_bytes() > 0) {
    invalidate_output(descriptor, initial_state.st_size);
  }
  return status;
}

// Gives the open file the group of the file at `path`, if there is one, and at most its
// permissions.
Status inherit_permissions(const std::filesystem::path& path, int descriptor, mode_t max_mode) {
  struct stat state{};
  if (::stat(path.c_str(), &state) != 0) {
    return {};
  }
  if (::fchown(descriptor, static_cast<uid_t>(-1), state.st_gid) != 0) {
    max_mode &= ~S_IRWXG;
  }
  return ::fchmod(descriptor, state.st_mode & max_mode) == 0
             ? Status()
             : make_system_error(errno, "keep the permissions of " + path.string());
}

Status replace_file(const std::filesystem::path& path, const ExportWriter& writer,
                    mode_t max_mode) {
  TRAFMAT_TRY(check_file_is_replaceable(path));
  const std::string partial_path = path.string() + ".partial";
  ::unlink(partial_path.c_str());  // A leftover may be a link, or have other permissions.
  TRAFMAT_ASSIGN(const FileDescriptor file,
                 open_file(partial_path, O_WRONLY | O_CREAT | O_EXCL,
                           std::filesystem::exists(path) ? 0600 : max_mode));
  Status status = inherit_permissions(path, file.get(), max_mode);
  if (status) {
    status = write_to_descriptor(file.get(), writer);
  }
  if (status &&
      (::fdatasync(file.get()) != 0 || std::rename(partial_path.c_str(), path.c_str()) != 0)) {
    status = make_system_error(errno, "save " + path.string());
  }
  if (!status) {
    ::unlink(partial_path.c_str());
  }
  return status;
}

}  // namespace

ExportOutput::ExportOutput(int descriptor)
    : descriptor_(descriptor),
      shows_progress_(isatty(STDERR_FILENO) != 0 && isatty(descriptor) == 0) {}

ExportOutput::~ExportOutput() {
  if (shows_progress_) {
    std::fwrite(kEraseLine.data(), 1, kEraseLine.size(), stderr);
  }
}

Status ExportOutput::write_bytes(ByteSpan bytes) {
  written_bytes_ += bytes.size();
  if (shows_progress_ && Clock::now() >= next_progress_time_) {
    next_progress_time_ = Clock::now() + kProgressInterval;
    print_progress();
  }
  return write_all(descriptor_, bytes);
}

void ExportOutput::print_progress() const {
  std::string bar;
  if (estimated_bytes_ > 0) {
    const auto percent = std::min<std::uint64_t>(100 * written_bytes_ / estimated_bytes_, 99);
    bar = fmt::format("[{:<50}] {:2}% ", std::string(percent / 2, '#'), percent);
  }
  fmt::print(stderr, "{}{}{}", kEraseLine, bar, format_byte_size(written_bytes_));
}

Status write_export(const std::string& path, const ExportWriter& writer, mode_t max_mode) {
  if (path.empty() || path == "-") {
    return write_to_descriptor(STDOUT_FILENO, writer);
  }
  if (std::filesystem::exists(path) && !std::filesystem::is_regular_file(path)) {
    TRAFMAT_ASSIGN(const FileDescriptor device, open_file(path, O_WRONLY));
    return write_to_descriptor(device.get(), writer);
  }
  return replace_file(std::filesystem::weakly_canonical(path), writer, max_mode);
}

}  // namespace trafmat
