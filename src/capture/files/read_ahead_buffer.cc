#include "capture/files/read_ahead_buffer.h"

#include <poll.h>

#include <array>
#include <utility>

namespace trafmat {
namespace {

constexpr std::size_t kReadBytes = std::size_t{64} << 10;  // The default capacity of a pipe.
constexpr std::size_t kChunkBytes = std::size_t{1} << 20;
constexpr int kPollMilliseconds = 10;

}  // namespace

class ReadAheadBuffer::Source final : public ByteSource {
 public:
  explicit Source(std::shared_ptr<ReadAheadBuffer> buffer) : buffer_(std::move(buffer)) {}

  Result<std::size_t> read_bytes(std::span<std::uint8_t> output) override {
    return buffer_->read_bytes(output);
  }

 private:
  std::shared_ptr<ReadAheadBuffer> buffer_;
};

std::unique_ptr<ByteSource> ReadAheadBuffer::make_source(std::unique_ptr<ByteSource> bytes,
                                                         int descriptor) {
  bytes_ = std::move(bytes);
  descriptor_ = descriptor;
  return std::make_unique<Source>(shared_from_this());
}

std::jthread ReadAheadBuffer::start_read_thread() {
  return std::jthread([this](const std::stop_token& stop) {
    while (!stop.stop_requested() && can_append()) {
      append_available_bytes(kPollMilliseconds);
    }
  });
}

void ReadAheadBuffer::append_available_bytes(int timeout_milliseconds) {
  pollfd request{.fd = descriptor_, .events = POLLIN};
  if (poll(&request, 1, timeout_milliseconds) <= 0) {
    return;
  }
  std::array<std::uint8_t, kReadBytes> block{};
  const Result<std::size_t> count = bytes_->read_bytes(block);
  if (!count.ok() || *count == 0) {
    is_at_end_ = true;
    end_status_ = count.ok() ? Status{} : Status(count.error());
    return;
  }
  if (chunks_.empty() || chunks_.back().size() + *count > kChunkBytes) {
    chunks_.emplace_back().reserve(kChunkBytes);
  }
  chunks_.back() += as_string_view(std::span(block).first(*count));
  byte_count_ += *count;
}

Result<std::size_t> ReadAheadBuffer::read_bytes(std::span<std::uint8_t> output) {
  if (chunks_.empty()) {
    if (!is_at_end_) {
      return bytes_->read_bytes(output);
    }
    if (!end_status_.ok()) {
      return end_status_.error();
    }
    return std::size_t{0};
  }
  if (can_append()) {
    append_available_bytes(0);  // The writer continues while the backlog is decoded.
  }
  const std::size_t count =
      chunks_.front().copy(reinterpret_cast<char*>(output.data()), output.size(), front_offset_);
  front_offset_ += count;
  byte_count_ -= count;
  if (front_offset_ == chunks_.front().size()) {
    chunks_.pop_front();
    front_offset_ = 0;
  }
  return count;
}

}  // namespace trafmat
