#include "capture/files/stream_rewinder.h"

#include <unistd.h>

#include <utility>

namespace trafmat {
namespace {

constexpr std::size_t kMaxBufferBytes = std::size_t{64} << 20;

}  // namespace

class StreamRewinder::Source final : public ByteSource {
 public:
  explicit Source(std::shared_ptr<StreamRewinder> rewinder) : rewinder_(std::move(rewinder)) {}

  Result<std::size_t> read_bytes(std::span<std::uint8_t> output) override {
    return rewinder_->read_bytes(output);
  }

 private:
  std::shared_ptr<StreamRewinder> rewinder_;
};

StreamRewinder::StreamRewinder(bool is_redirected_file)
    : file_offset_(is_redirected_file ? lseek(STDIN_FILENO, 0, SEEK_CUR) : -1) {}

std::unique_ptr<ByteSource> StreamRewinder::make_source(std::unique_ptr<ByteSource> bytes) {
  if (file_offset_ >= 0) {
    return bytes;
  }
  if (needs_bytes()) {
    bytes_ = std::move(bytes);
  }
  return std::make_unique<Source>(shared_from_this());
}

void StreamRewinder::rewind_stream() {
  TRAFMAT_CHECK(can_rewind_);
  buffer_offset_ = 0;
  TRAFMAT_CHECK(file_offset_ < 0 || lseek(STDIN_FILENO, file_offset_, SEEK_SET) == file_offset_);
}

Result<std::size_t> StreamRewinder::read_bytes(std::span<std::uint8_t> output) {
  if (buffer_offset_ < buffer_.size()) {
    const std::size_t count =
        buffer_.copy(reinterpret_cast<char*>(output.data()), output.size(), buffer_offset_);
    buffer_offset_ += count;
    return count;
  }
  if (is_at_end_) {
    return std::size_t{0};
  }
  if (has_read_limit_) {
    if (buffer_.size() == kMaxBufferBytes) {
      return make_error(ErrorCode::kTooLarge, "the rewind buffer of {} bytes is full",
                        kMaxBufferBytes);
    }
    output = output.first(std::min(output.size(), kMaxBufferBytes - buffer_.size()));
  }
  TRAFMAT_ASSIGN(const std::size_t count, bytes_->read_bytes(output));
  is_at_end_ = count == 0;
  can_rewind_ = can_rewind_ && buffer_.size() + count <= kMaxBufferBytes;
  if (can_rewind_) {
    buffer_ += as_string_view(output.first(count));
    buffer_offset_ = buffer_.size();
  } else {
    std::string().swap(buffer_);
  }
  return count;
}

}  // namespace trafmat
