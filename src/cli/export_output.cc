#include "cli/export_output.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <csignal>
#include <cstdio>
#include <random>
#include <tuple>

#include "cli/secret_files.h"
#include "common/file.h"
#include "common/temporary_path.h"
#include "common/text.h"

namespace trafmat {
namespace {

constexpr Duration kProgressInterval = std::chrono::milliseconds(200);
constexpr std::string_view kEraseLine = "\r\x1b[K";

constexpr std::string_view kIncompleteLine = "\ntrafmat: the export is incomplete\n";
constexpr int kMaxLinkCount = 40;

std::array<std::atomic<ExportDestination*>, 2> open_destinations;

// No row may follow kIncompleteLine, so a thread that is writing rows handles the signal itself,
// and none begins to write after it.
std::atomic<pid_t> writing_thread_id = 0;
std::atomic<bool> is_terminating = false;

void block_if_terminating() {
  while (is_terminating) {
    ::pause();
  }
}

bool is_descriptor_path(const std::filesystem::path& path) {
  std::error_code ignored;
  return std::filesystem::equivalent(path.parent_path(), "/proc/self/fd", ignored);
}

// Stops at /proc/self/fd/N, to which /dev/stdout and /dev/fd/N lead.
Result<std::filesystem::path> follow_links(const std::string& path) {
  std::filesystem::path target = std::filesystem::absolute(path);
  for (int link_count = 0; link_count < kMaxLinkCount; ++link_count) {
    target = std::filesystem::weakly_canonical(target.parent_path()) / target.filename();
    if (is_descriptor_path(target) || !std::filesystem::is_symlink(target)) {
      return target;
    }
    target = target.parent_path() / std::filesystem::read_symlink(target);
  }
  return make_system_error(ELOOP, "cannot write " + path);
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
  writing_thread_id = ::gettid();
  block_if_terminating();
  Status status = write_all(descriptor_, bytes);
  writing_thread_id = 0;
  block_if_terminating();
  return status;
}

void ExportOutput::print_progress() const {
  std::string bar;
  if (estimated_bytes_ > 0) {
    const auto percent = std::min<std::uint64_t>(100 * written_bytes_ / estimated_bytes_, 99);
    bar = fmt::format("[{:<50}] {:2}% ", std::string(percent / 2, '#'), percent);
  }
  std::fputs(fmt::format("{}{}{}", kEraseLine, bar, format_byte_size(written_bytes_)).c_str(),
             stderr);
}

ExportDestination::~ExportDestination() {
  discard_output();
  for (std::atomic<ExportDestination*>& entry : open_destinations) {
    if (entry == this) {
      entry = nullptr;
    }
  }
}

Status ExportDestination::open(const std::string& path, mode_t max_mode) {
  auto* const slot =
      std::ranges::find_if(open_destinations, [](const auto& entry) { return entry == nullptr; });
  TRAFMAT_CHECK(slot != open_destinations.end());
  *slot = this;
  for (const int signal_number : {SIGHUP, SIGINT, SIGTERM}) {
    if (const auto previous = std::signal(signal_number, handle_signal); previous != SIG_DFL) {
      std::signal(signal_number, previous);
    }
  }

  if (path.empty() || path == "-") {
    path_ = "/proc/self/fd/1";
    inherited_descriptor_ = STDOUT_FILENO;
  } else {
    TRAFMAT_ASSIGN(path_, follow_links(path));
    // The descriptors that this process opened itself have FD_CLOEXEC.
    if (is_descriptor_path(path_) &&
        (!absl::SimpleAtoi(path_.filename().string(), &inherited_descriptor_) ||
         ::fcntl(inherited_descriptor_, F_GETFD) != 0)) {
      return make_system_error(EBADF, "cannot write " + path);
    }
  }
  if (inherited_descriptor_ >= 0) {
    return (max_mode & S_IRWXO) == 0 ? restrict_descriptor(inherited_descriptor_, path_.string())
                                     : Status();
  }
  const bool is_device = std::filesystem::exists(path_) && !std::filesystem::is_regular_file(path_);
  return is_device ? Status() : create_partial_file(max_mode);
}

Status ExportDestination::create_partial_file(mode_t max_mode) {
  TRAFMAT_TRY(check_file_is_replaceable(path_));
  partial_path_ =
      make_temporary_path(path_, fmt::format(".{:08x}.partial", std::random_device()()));
  TRAFMAT_ASSIGN(file_, open_file(partial_path_, O_WRONLY | O_CREAT | O_EXCL,
                                  std::filesystem::exists(path_) ? 0600 : max_mode));
  has_partial_file_ = true;
  return inherit_permissions(path_, file_.get(), max_mode);
}

bool ExportDestination::shares_file_with(const ExportDestination& other) const {
  std::error_code ignored;
  return std::filesystem::exists(path_)
             ? std::filesystem::is_regular_file(path_) &&
                   std::filesystem::equivalent(path_, other.path_, ignored)
             : path_ == other.path_;
}

Status ExportDestination::write(const ExportWriter& writer) {
  if (inherited_descriptor_ >= 0) {
    return write_to_descriptor(inherited_descriptor_, writer);
  }
  if (has_partial_file_) {
    ExportOutput output(file_.get());
    TRAFMAT_TRY(writer(output));
    return ::fdatasync(file_.get()) == 0 ? Status()
                                         : make_system_error(errno, "save " + path_.string());
  }
  // A named pipe is open only here, because its reader may wait for the end of another one.
  TRAFMAT_ASSIGN(file_, open_file(path_, O_WRONLY));
  TRAFMAT_TRY(write_to_descriptor(file_.get(), writer));
  direct_descriptor_ = -1;
  file_ = FileDescriptor();
  return {};
}

Status ExportDestination::write_to_descriptor(int descriptor, const ExportWriter& writer) {
  struct stat state{};
  if (::fstat(descriptor, &state) != 0) {
    return make_system_error(errno, "fstat the output");
  }
  initial_size_ = state.st_size;
  direct_descriptor_ = descriptor;
  ExportOutput output(descriptor);
  Status status = writer(output);
  if (output.get_written_bytes() == 0) {
    direct_descriptor_ = -1;
  }
  return status;
}

Status ExportDestination::commit() {
  if (has_partial_file_ && std::rename(partial_path_.c_str(), path_.c_str()) != 0) {
    return make_system_error(errno, "save " + path_.string());
  }
  has_partial_file_ = false;
  direct_descriptor_ = -1;
  return {};
}

void ExportDestination::discard_output() {
  if (has_partial_file_) {
    ::unlink(partial_path_.c_str());
  }
  const int descriptor = direct_descriptor_;
  if (descriptor < 0) {
    return;
  }
  if (::ftruncate(descriptor, initial_size_) == 0) {
    ::lseek(descriptor, 0, SEEK_END);
  } else {
    std::ignore = ::write(descriptor, kIncompleteLine.data(), kIncompleteLine.size());
  }
}

void ExportDestination::handle_signal(int signal_number) {
  ::alarm(1);  // Ends the process if a full pipe blocks the last line.
  is_terminating = true;
  if (const pid_t thread_id = writing_thread_id; thread_id != 0 && thread_id != ::gettid()) {
    ::tgkill(::getpid(), thread_id, signal_number);
    return;
  }
  for (ExportDestination* destination : open_destinations) {
    if (destination != nullptr) {
      destination->discard_output();
    }
  }
  std::signal(signal_number, SIG_DFL);
  std::raise(signal_number);
}

Status write_export(const std::string& path, const ExportWriter& writer, mode_t max_mode) {
  ExportDestination destination;
  TRAFMAT_TRY(destination.open(path, max_mode));
  TRAFMAT_TRY(destination.write(writer));
  return destination.commit();
}

}  // namespace trafmat
