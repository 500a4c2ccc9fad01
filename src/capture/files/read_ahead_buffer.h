#pragma once

#include <atomic>
#include <deque>
#include <memory>
#include <string>
#include <thread>

#include "capture/files/byte_source.h"

namespace trafmat {

// Reads a pipe while its source is not being read, so that the pipe's writer does not block.
class ReadAheadBuffer : public std::enable_shared_from_this<ReadAheadBuffer> {
 public:
  explicit ReadAheadBuffer(std::size_t max_bytes) : max_bytes_(max_bytes) {}

  // `bytes` reads and owns the pipe `descriptor`. The result returns the buffered bytes first.
  [[nodiscard]] std::unique_ptr<ByteSource> make_source(std::unique_ptr<ByteSource> bytes,
                                                        int descriptor);

  // Fills the buffer until the result is destroyed. The source must not be read until then.
  [[nodiscard]] std::jthread start_read_thread();
  // Both are thread-safe.
  [[nodiscard]] std::size_t get_byte_count() const { return byte_count_; }
  [[nodiscard]] bool is_full() const { return byte_count_ >= max_bytes_; }

 private:
  class Source;

  [[nodiscard]] bool can_append() const { return bytes_ && !is_at_end_ && !is_full(); }
  // Appends one read, if the pipe becomes readable within `timeout_milliseconds`.
  void append_available_bytes(int timeout_milliseconds);
  Result<std::size_t> read_bytes(std::span<std::uint8_t> output);

  std::size_t max_bytes_;
  std::unique_ptr<ByteSource> bytes_;
  int descriptor_ = -1;
  std::deque<std::string> chunks_;
  std::size_t front_offset_ = 0;  // The consumed bytes of the first chunk.
  std::atomic<std::size_t> byte_count_ = 0;
  bool is_at_end_ = false;
  Status end_status_;  // Follows the buffered bytes if is_at_end_.
};

}  // namespace trafmat
