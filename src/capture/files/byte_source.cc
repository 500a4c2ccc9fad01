#include "capture/files/byte_source.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <chrono>
#include <optional>
#include <utility>

#include "capture/files/file_status.h"
#include "capture/files/pipe_monitor.h"

namespace trafmat {
namespace {

constexpr int kMinPipeBytes = 1 << 20;
// Assumed for a socket or a terminal. A full UNIX socket can have only 10 KB of small writes.
constexpr int kDefaultPipeBytes = 1 << 14;
// A PipeMonitor cannot see a delay within a poll's timeout, so that is short while bytes arrive.
constexpr int kBusyPollMilliseconds = 10;
const TimePoint kProcessStartTime = Clock::now();
// The writer of a pipe usually starts with this process, and takes as long.
constexpr Duration kMaxStartupDuration = std::chrono::seconds(1);
constexpr std::size_t kComparedBytes = 4096;
// More than a full-size packet of zeros.
constexpr std::size_t kMinPaddingBytes = 2048;
constexpr std::size_t kAllocationUnitBytes = 4096;
// More than any packet that libpcap captures.
constexpr std::size_t kPaddingSearchBytes = std::size_t{320} << 10;

Result<std::string> read_range(int descriptor, off_t offset, std::size_t size) {
  std::string bytes(size, '\0');
  const ssize_t count = pread(descriptor, bytes.data(), size, offset);
  if (count < 0) {
    return make_system_error(errno, "read");
  }
  bytes.resize(static_cast<std::size_t>(count));
  return bytes;
}

std::size_t count_bytes_before_padding(std::string_view bytes) {
  return bytes.find_last_not_of('\0') + 1;
}

// Returns -1 unless `descriptor` is a regular file.
off_t find_file_offset(int descriptor) {
  struct stat status{};
  return fstat(descriptor, &status) == 0 && S_ISREG(status.st_mode) ? lseek(descriptor, 0, SEEK_CUR)
                                                                    : -1;
}

std::size_t read_pipe_capacity(int descriptor) {
  const int capacity = fcntl(descriptor, F_GETPIPE_SZ);
  return static_cast<std::size_t>(capacity > 0 ? capacity : kDefaultPipeBytes);
}

std::size_t count_unread_bytes(int descriptor) {
  int count = 0;
  ioctl(descriptor, FIONREAD, &count);
  return static_cast<std::size_t>(count);
}

Result<bool> poll_descriptor(int descriptor, int timeout_milliseconds) {
  pollfd request{.fd = descriptor, .events = POLLIN};
  const int ready_count = poll(&request, 1, timeout_milliseconds);
  if (ready_count < 0 && errno != EINTR) {
    return make_system_error(errno, "poll");
  }
  return ready_count > 0;
}

class DescriptorSource final : public ByteSource {
 public:
  DescriptorSource(FileDescriptor descriptor, const StopFlag& stop, std::function<bool()> may_grow,
                   std::string head, std::optional<off_t> end_offset)
      : descriptor_(std::move(descriptor)),
        stop_(stop),
        may_grow_(std::move(may_grow)),
        offset_(find_file_offset(descriptor_.get())),
        end_offset_(end_offset),
        head_(std::move(head)) {
    if (offset_ >= 0) {
      return;
    }
    // The pipe can have waited for the command's earlier inputs, or for the listing of its spool.
    const TimePoint now = Clock::now();
    pipe_monitor_.emplace(read_pipe_capacity(descriptor_.get()),
                          now - kProcessStartTime > kMaxStartupDuration ? kProcessStartTime : now);
    pipe_monitor_->record_read(count_unread_bytes(descriptor_.get()), now);
    // The wake-ups for each 64 KiB cost more than parsing them. This fails except for a pipe.
    if (read_pipe_capacity(descriptor_.get()) < kMinPipeBytes) {
      fcntl(descriptor_.get(), F_SETPIPE_SZ, kMinPipeBytes);
    }
    pipe_monitor_->set_capacity(read_pipe_capacity(descriptor_.get()));
  }

  Result<std::size_t> read_bytes(std::span<std::uint8_t> output) override {
    if (end_offset_) {
      output =
          output.first(std::min(output.size(), static_cast<std::size_t>(*end_offset_ - offset_)));
    }
    if (std::exchange(is_idle_, false) && !stop_) {
      poll(nullptr, 0, kStopPollMilliseconds);
    }
    while (true) {
      TRAFMAT_ASSIGN(const bool is_readable, wait_for_bytes());
      if (!is_readable) {
        return std::size_t{0};
      }
      const std::size_t size =
          may_grow_ ? std::min(output.size(), count_written_bytes()) : output.size();
      const ssize_t count = offset_ >= 0 ? pread(descriptor_.get(), output.data(), size, offset_)
                                         : read(descriptor_.get(), output.data(), size);
      if (count >= 0 && offset_ >= 0) {
        TRAFMAT_TRY(verify_content(as_string_view(output.first(static_cast<std::size_t>(count)))));
      }
      if (count > 0 && pipe_monitor_) {
        pipe_monitor_->record_read(std::cmp_equal(count, size)
                                       ? size + count_unread_bytes(descriptor_.get())
                                       : static_cast<std::size_t>(count),
                                   Clock::now());
      }
      if (count == 0 && may_grow_) {
        if (may_grow_()) {
          is_idle_ = true;
          return make_error(kIdleInputCode, "the file has no new bytes");
        }
        may_grow_ = nullptr;  // One more read gets what was written before that answer.
        continue;
      }
      if (count >= 0) {
        return static_cast<std::size_t>(count);
      }
      if (errno != EINTR && errno != EAGAIN) {
        return make_system_error(errno, "read");
      }
    }
  }

  std::uint64_t skip_hole() override {
    const off_t shared_offset = find_file_offset(descriptor_.get());
    if (shared_offset < 0 || end_offset_) {
      return 0;
    }
    const off_t end = lseek(descriptor_.get(), offset_, SEEK_DATA) - off_t{kComparedBytes};
    lseek(descriptor_.get(), shared_offset, SEEK_SET);
    if (end <= offset_) {
      return 0;
    }
    tail_.clear();
    const off_t begin = std::exchange(offset_, end);
    return static_cast<std::uint64_t>(end - begin);
  }

  [[nodiscard]] InputStatistics get_statistics() const override {
    if (pipe_monitor_) {
      return {.blocked_microseconds = static_cast<std::uint64_t>(
                  pipe_monitor_->get_blocked_duration() / std::chrono::microseconds(1))};
    }
    struct stat status{};
    if (fstat(descriptor_.get(), &status) != 0 || !S_ISREG(status.st_mode)) {
      return {};
    }
    if (status.st_size == 0) {
      return {.progress = 1};
    }
    return {.progress = static_cast<double>(offset_) / static_cast<double>(status.st_size)};
  }

 private:
  // As wait_until_readable().
  Result<bool> wait_for_bytes() {
    if (!pipe_monitor_) {
      return !stop_;
    }
    // Only the first poll can show that the pipe has stayed empty since the previous read.
    for (int timeout = 0; !stop_;
         timeout = timeout == 0 ? kBusyPollMilliseconds : kStopPollMilliseconds) {
      const TimePoint begin = Clock::now();
      TRAFMAT_ASSIGN(const bool is_readable, poll_descriptor(descriptor_.get(), timeout));
      pipe_monitor_->record_poll(begin, Clock::now(), std::chrono::milliseconds(timeout),
                                 is_readable);
      if (is_readable) {
        return true;
      }
    }
    return false;
  }

  // Returns how many bytes from offset_ on are final. The zeros at the end of a preallocated file
  // are not, including those that complete a record.
  std::size_t count_written_bytes() {
    const Result<FileStatus> status = read_file_status(descriptor_.get());
    if (!status.ok() || offset_ < 0) {
      return SIZE_MAX;
    }
    // Most of a new extent can have been written since the last call.
    const bool has_new_extent = padded_size_ != 0 && status->size > padded_size_ &&
                                status->size % kAllocationUnitBytes == 0;
    if (status->size != padded_size_ && !has_new_extent &&
        !has_padding(descriptor_.get(), status->size)) {
      return status->size - std::min<std::uint64_t>(status->size, offset_);
    }
    padded_size_ = status->size;
    const Result<std::string> bytes = read_range(descriptor_.get(), offset_, kPaddingSearchBytes);
    return bytes.ok() ? count_bytes_before_padding(*bytes) : SIZE_MAX;
  }

  // A program that reuses a file truncates it, and may have written past offset_ again. If the
  // earlier bytes are intact after a read, the `new_bytes` of that read continue them.
  Status verify_content(std::string_view new_bytes) {
    TRAFMAT_ASSIGN(const std::string head, read_range(descriptor_.get(), 0, head_.size()));
    TRAFMAT_ASSIGN(const std::string tail,
                   read_range(descriptor_.get(), offset_ - std::ssize(tail_), tail_.size()));
    if (head != head_ || tail != tail_) {
      if (head.starts_with(head_.substr(0, count_bytes_before_padding(head_))) &&
          tail.starts_with(tail_.substr(0, count_bytes_before_padding(tail_)))) {
        return make_error(ErrorCode::kNotFound, "{}", kPaddingChangeMessage);
      }
      return make_error(ErrorCode::kNotFound,
                        "the file was truncated or rewritten after {} bytes were read", offset_);
    }
    if (offset_ == std::ssize(head_) || offset_ == 0) {
      const auto size = static_cast<std::size_t>(offset_);
      head_.replace(size, new_bytes.size(), new_bytes.substr(0, kComparedBytes - size));
    }
    offset_ += std::ssize(new_bytes);
    tail_ += new_bytes.substr(new_bytes.size() - std::min(new_bytes.size(), kComparedBytes));
    tail_.erase(0, tail_.size() - std::min(tail_.size(), kComparedBytes));
    return {};
  }

  FileDescriptor descriptor_;
  const StopFlag& stop_;
  std::function<bool()> may_grow_;
  off_t offset_;                   // Of find_file_offset().
  std::uint64_t padded_size_ = 0;  // The last size at which the file had padding.
  bool is_idle_ = false;           // Whether the last read failed with kIdleInputCode.
  std::optional<off_t> end_offset_;
  std::optional<PipeMonitor> pipe_monitor_;  // Unless it is a regular file.
  std::string head_;
  std::string tail_;  // The bytes before offset_.
};

}  // namespace

Result<bool> wait_until_readable(int descriptor, const StopFlag& stop) {
  while (!stop.load()) {
    TRAFMAT_ASSIGN(const bool is_readable, poll_descriptor(descriptor, kStopPollMilliseconds));
    if (is_readable) {
      return true;
    }
  }
  return false;
}

Result<std::string> read_file_head(int descriptor) {
  TRAFMAT_ASSIGN(std::string head, read_range(descriptor, 0, kComparedBytes));
  head.resize(count_bytes_before_padding(head));
  return head;
}

bool has_padding(int descriptor, std::uint64_t file_size) {
  if (file_size < kMinPaddingBytes) {
    return false;
  }
  const Result<std::string> tail =
      read_range(descriptor, static_cast<off_t>(file_size - kMinPaddingBytes), kMinPaddingBytes);
  return tail.ok() && count_bytes_before_padding(*tail) == 0;
}

std::unique_ptr<ByteSource> make_descriptor_source(FileDescriptor descriptor, const StopFlag& stop,
                                                   std::function<bool()> may_grow, std::string head,
                                                   std::optional<off_t> end_offset) {
  return std::make_unique<DescriptorSource>(std::move(descriptor), stop, std::move(may_grow),
                                            std::move(head), end_offset);
}

}  // namespace trafmat
