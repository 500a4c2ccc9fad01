#include "capture/files/byte_source.h"

#include <poll.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>

namespace trafmat {
namespace {

class DescriptorSource final : public ByteSource {
 public:
  DescriptorSource(FileDescriptor descriptor, const StopFlag& stop, std::function<bool()> may_grow)
      : descriptor_(std::move(descriptor)), stop_(stop), may_grow_(std::move(may_grow)) {}

  Result<std::size_t> read_bytes(std::span<std::uint8_t> output) override {
    while (true) {
      TRAFMAT_ASSIGN(const bool is_readable, wait_until_readable(descriptor_.get(), stop_));
      const ssize_t count = is_readable ? read(descriptor_.get(), output.data(), output.size()) : 0;
      if (count == 0 && is_readable && may_grow_) {
        if (has_shrunk()) {
          return std::size_t{0};
        }
        if (may_grow_()) {
          poll(nullptr, 0, kStopPollMilliseconds);
        } else {
          may_grow_ = nullptr;  // One more read gets what was written before that answer.
        }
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

  [[nodiscard]] InputStatistics get_statistics() const override {
    struct stat status{};
    if (fstat(descriptor_.get(), &status) != 0 || !S_ISREG(status.st_mode)) {
      return {};
    }
    if (status.st_size == 0) {
      return {.progress = 1};
    }
    return {.progress = static_cast<double>(lseek(descriptor_.get(), 0, SEEK_CUR)) /
                        static_cast<double>(status.st_size)};
  }

 private:
  // A program that rotates through one file truncates it.
  [[nodiscard]] bool has_shrunk() const {
    struct stat status{};
    return fstat(descriptor_.get(), &status) == 0 &&
           status.st_size < lseek(descriptor_.get(), 0, SEEK_CUR);
  }

  FileDescriptor descriptor_;
  const StopFlag& stop_;
  std::function<bool()> may_grow_;
};

}  // namespace

Result<bool> wait_until_readable(int descriptor, const StopFlag& stop) {
  while (!stop.load()) {
    pollfd request{.fd = descriptor, .events = POLLIN};
    const int ready_count = poll(&request, 1, kStopPollMilliseconds);
    if (ready_count > 0) {
      return true;
    }
    if (ready_count < 0 && errno != EINTR) {
      return make_system_error(errno, "poll");
    }
  }
  return false;
}

std::unique_ptr<ByteSource> make_descriptor_source(FileDescriptor descriptor, const StopFlag& stop,
                                                   std::function<bool()> may_grow) {
  return std::make_unique<DescriptorSource>(std::move(descriptor), stop, std::move(may_grow));
}

}  // namespace trafmat
