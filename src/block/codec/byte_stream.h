#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <string_view>
#include <utility>

#include "common/bytes.h"
#include "common/result.h"

namespace trafmat {

// Zero bytes at the end of a block or layer, which let decoders load whole vectors.
inline constexpr std::size_t kStreamPadding = 16;

// Appends little-endian values to a growing buffer.
class ByteWriter {
 public:
  // Returns space for `byte_count` bytes at the end, valid until the next call.
  std::uint8_t* reserve_bytes(std::size_t byte_count) {
    if (size_ + byte_count > buffer_.size()) {
      ByteBuffer larger(std::max(size_ + byte_count, 2 * buffer_.size()));
      std::copy_n(buffer_.data(), size_, larger.data());
      buffer_ = std::move(larger);
    }
    return buffer_.data() + size_;
  }

  // Appends the first `byte_count` bytes of the space that reserve_bytes() returned.
  void commit_bytes(std::size_t byte_count) { size_ += byte_count; }

  template <typename T>
  void write_value(const T& value) {
    store_unaligned(reserve_bytes(sizeof(T)), value);
    commit_bytes(sizeof(T));
  }

  void write_bytes(ByteSpan bytes) {
    std::ranges::copy(bytes, reserve_bytes(bytes.size()));
    commit_bytes(bytes.size());
  }

  void write_padding() { write_value(std::array<std::uint8_t, kStreamPadding>{}); }

  // Writes a u32 byte count, then the bytes that `write_contents()` appends.
  template <typename Function>
  void write_section(Function write_contents) {
    const std::size_t offset = size_;
    write_value(std::uint32_t{0});
    write_contents();
    store_unaligned<std::uint32_t>(buffer_.data() + offset, size_ - offset - sizeof(std::uint32_t));
  }

  [[nodiscard]] ByteSpan get_bytes() const { return {buffer_.data(), size_}; }

  // The result retains at most 25% more memory than its size, because callers budget by size.
  [[nodiscard]] SharedBytes take_bytes() && {
    if (buffer_.size() > size_ + size_ / 4) {
      return SharedBytes::copy_from(get_bytes());
    }
    buffer_.truncate(size_);
    return std::move(buffer_).share();
  }

 private:
  ByteBuffer buffer_{512};
  std::size_t size_ = 0;
};

// Reads what ByteWriter wrote. A read past the end returns kInvalidArgument.
class ByteReader {
 public:
  explicit ByteReader(ByteSpan bytes) : bytes_(bytes) {}

  // Returns a reader for `bytes` without their final padding, so that kStreamPadding bytes are
  // readable after every span that it returns.
  static Result<ByteReader> open_padded(ByteSpan bytes) {
    if (bytes.size() < kStreamPadding ||
        std::ranges::count(bytes.last(kStreamPadding), 0) != kStreamPadding) {
      return make_error(ErrorCode::kInvalidArgument, "data must end in {} zero bytes",
                        kStreamPadding);
    }
    return ByteReader(bytes.first(bytes.size() - kStreamPadding));
  }

  Result<ByteSpan> read_bytes(std::size_t byte_count) {
    if (byte_count > bytes_.size()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "truncated data: byte_count={} exceeds the remaining {}", byte_count,
                        bytes_.size());
    }
    return std::exchange(bytes_, bytes_.subspan(byte_count)).first(byte_count);
  }

  template <typename T>
  Result<T> read_value() {
    TRAFMAT_ASSIGN(const ByteSpan bytes, read_bytes(sizeof(T)));
    return load_unaligned<T>(bytes.data());
  }

  Result<ByteSpan> read_section() {
    TRAFMAT_ASSIGN(const std::uint32_t byte_count, read_value<std::uint32_t>());
    return read_bytes(byte_count);
  }

  // Reads the u8 version of the format named `format_name`.
  Status expect_version(std::string_view format_name, std::uint8_t expected_version) {
    TRAFMAT_ASSIGN(const std::uint8_t version, read_value<std::uint8_t>());
    if (version != expected_version) {
      return make_error(ErrorCode::kInvalidArgument, "{} version={} is unsupported; expected {}",
                        format_name, version, expected_version);
    }
    return {};
  }

  [[nodiscard]] ByteSpan get_remaining_bytes() const { return bytes_; }

  void skip_zeros() { bytes_ = {std::ranges::find_if(bytes_, std::identity()), bytes_.end()}; }

  Status expect_end() const {
    if (!bytes_.empty()) {
      return make_error(ErrorCode::kInvalidArgument, "{} unexpected trailing bytes", bytes_.size());
    }
    return {};
  }

 private:
  ByteSpan bytes_;
};

}  // namespace trafmat
