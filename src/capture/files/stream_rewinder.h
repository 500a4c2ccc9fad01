#pragma once

#include <sys/types.h>

#include <memory>
#include <string>

#include "capture/files/byte_source.h"

namespace trafmat {

// Lets a stream be read again from its start, by buffering what its sources read.
class StreamRewinder : public std::enable_shared_from_this<StreamRewinder> {
 public:
  // Standard input that is redirected from a file is repositioned instead.
  explicit StreamRewinder(bool is_redirected_file);

  // Whether make_source() requires `bytes`.
  [[nodiscard]] bool needs_bytes() const { return bytes_ == nullptr; }
  [[nodiscard]] std::unique_ptr<ByteSource> make_source(std::unique_ptr<ByteSource> bytes);

  // False after stop_buffering(), or once a source has read more than the buffer holds.
  [[nodiscard]] bool can_rewind() const { return can_rewind_; }
  // Makes the next source begin at the start. Requires can_rewind().
  void rewind_stream();
  void stop_buffering() { can_rewind_ = false; }
  // While this is set, a read beyond the buffer's capacity consumes nothing and fails with
  // kTooLarge, so can_rewind() stays true.
  void set_read_limit(bool has_read_limit) { has_read_limit_ = has_read_limit; }

 private:
  class Source;

  Result<std::size_t> read_bytes(std::span<std::uint8_t> output);

  off_t file_offset_;  // Negative unless it is a redirected file.
  std::unique_ptr<ByteSource> bytes_;
  std::string buffer_;
  std::size_t buffer_offset_ = 0;
  bool can_rewind_ = true;
  bool has_read_limit_ = false;
  bool is_at_end_ = false;
};

}  // namespace trafmat
