#pragma once

#include <cstddef>
#include <memory>

#include "capture/files/byte_source.h"
#include "common/bytes.h"

namespace trafmat {

// A contiguous view of the unconsumed bytes of a ByteSource.
class InputBuffer {
 public:
  explicit InputBuffer(std::unique_ptr<ByteSource> source);

  // Consumed bytes, too, stay valid until the next read.
  [[nodiscard]] ByteSpan get_bytes() const { return {storage_.data() + begin_, end_ - begin_}; }
  void consume_bytes(std::size_t count) { begin_ += count; }

  // Reads at least one more byte, growing the buffer if it is full. Returns false at the end.
  Result<bool> read_more();

  // Reads until get_bytes() has `count` bytes. Returns false if the input ends first.
  Result<bool> read_at_least(std::size_t count);

  // See ByteSource::skip_hole(). get_bytes() must have only zeros.
  void skip_hole() { read_byte_count_ += source_->skip_hole(); }

  // Bytes that remain unconsumed at the end count as a truncated record.
  [[nodiscard]] InputStatistics get_statistics() const;

 private:
  std::unique_ptr<ByteSource> source_;
  ByteBuffer storage_;
  std::size_t begin_ = 0;
  std::size_t end_ = 0;
  std::uint64_t read_byte_count_ = 0;
  bool is_at_end_ = false;
};

}  // namespace trafmat
