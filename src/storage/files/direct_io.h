#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "common/bytes.h"
#include "common/result.h"

// Blocking I/O on descriptors opened with O_DIRECT, which requires page-aligned offsets, lengths
// and buffers.
namespace trafmat {

// Returns a failure to open or read a stored file as kCorrupt, unless it is a lack of descriptors
// or memory. A drive reports a bad sector as EIO.
[[nodiscard]] Error classify_read_error(Error error);

// Reads arbitrary byte ranges through one buffer.
class DirectReader {
 public:
  // Reads nothing beyond the page that holds `end_offset` - 1.
  DirectReader(int descriptor, std::uint64_t end_offset, std::size_t read_ahead_bytes)
      : descriptor_(descriptor), end_offset_(end_offset), read_ahead_bytes_(read_ahead_bytes) {}

  // Returns kCorrupt if the range is unreadable, or extends past `end_offset` or the end of the
  // file.
  Result<SharedBytes> read_range(std::uint64_t offset, std::size_t length);

  // Reads from `offset` to `end_offset`, in steps of `read_ahead_bytes`, which must be positive.
  // Fails only for a read error: the file may end earlier.
  Status verify_readable(std::uint64_t offset);

 private:
  Status fill_buffer(std::uint64_t begin, std::uint64_t end);

  int descriptor_;
  std::uint64_t end_offset_;
  std::size_t read_ahead_bytes_;
  std::uint64_t buffer_offset_ = 0;
  SharedBytes buffer_;
};

// Collects consecutive bytes for one write. Whole pages of suitably aligned input are not copied.
class DirectWrite {
 public:
  // The bytes start at the page boundary `offset`.
  explicit DirectWrite(std::uint64_t offset) : begin_offset_(offset), end_offset_(offset) {}

  [[nodiscard]] std::uint64_t get_end_offset() const { return end_offset_; }

  // Adds `bytes` at `offset` >= get_end_offset(). The gap, if any, is filled with zeros.
  void add_bytes(std::uint64_t offset, SharedBytes bytes);

  // Writes everything, padded with zeros to a page boundary, and then `zero_bytes`, a multiple of
  // the page size. Returns the bytes of the last page if it is partial; a write that continues this
  // one must start with them.
  Result<SharedBytes> write_to(int descriptor, std::size_t zero_bytes = 0) const;

 private:
  struct Piece {
    std::uint64_t offset;
    SharedBytes bytes;

    [[nodiscard]] std::size_t count_uncopied_bytes() const;
  };

  std::uint64_t begin_offset_;
  std::uint64_t end_offset_;
  std::vector<Piece> pieces_;
};

}  // namespace trafmat
