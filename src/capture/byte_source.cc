#include "capture/byte_source.h"

#include <poll.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>

namespace trafmat {
namespace {

class DescriptorSource final : public ByteSource {
 public:
  DescriptorSource(FileDescriptor descriptor, const StopFlag& stop)
      : descriptor_(std::move(descriptor)), stop_(stop) {}

  Result<std::size_t> read_bytes(std::span<std::uint8_t> output) override {
    while (true) {
      TRAFMAT_ASSIGN(const bool is_readable, wait_until_readable(descriptor_.get(), stop_));
      const ssize_t count = is_readable ? read(descriptor_.get(), output.data(), output.size()) : 0;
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
    if (fstat(descriptor_.get(), &status) != 0 || !S_ISREG(status.st_mode) || status.st_size == 0) {
      return {};
    }
    return {.progress = static_cast<double>(lseek(descriptor_.get(), 0, SEEK_CUR)) /
                        static_cast<double>(status.st_size)};
  }

 private:
  FileDescriptor descriptor_;
  const StopFlag& stop_;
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

std::unique_ptr<ByteSource> make_descriptor_source(FileDescriptor descriptor,
                                                   const StopFlag& stop) {
  return std::make_unique<DescriptorSource>(std::move(descriptor), stop);
}

}  // namespace trafmat
