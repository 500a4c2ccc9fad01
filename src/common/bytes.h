#pragma once

#include <cstddef>
#include <cstdint>
#include <cstdlib>
#include <cstring>
#include <memory>
#include <span>
#include <string>
#include <string_view>

namespace trafmat {

using ByteSpan = std::span<const std::uint8_t>;

inline constexpr std::size_t kPageSize = 4096;

[[nodiscard]] constexpr std::size_t round_up(std::size_t value, std::size_t multiple) {
  return (value + multiple - 1) / multiple * multiple;
}

[[nodiscard]] inline ByteSpan as_byte_span(std::string_view text) {
  return {reinterpret_cast<const std::uint8_t*>(text.data()), text.size()};
}

[[nodiscard]] inline std::string_view as_string_view(ByteSpan bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

template <typename T>
[[nodiscard]] T load_unaligned(const void* source) {
  T value;
  std::memcpy(&value, source, sizeof(T));
  return value;
}

template <typename T>
void store_unaligned(void* destination, T value) {
  std::memcpy(destination, &value, sizeof(T));
}

// An immutable byte range that shares ownership of its storage. Copies take O(1) time.
class SharedBytes {
 public:
  SharedBytes() = default;
  SharedBytes(std::shared_ptr<const void> owner, ByteSpan bytes)
      : owner_(std::move(owner)), bytes_(bytes) {}

  [[nodiscard]] static SharedBytes copy_from(ByteSpan bytes);
  [[nodiscard]] static SharedBytes from_string(std::string text);

  [[nodiscard]] const std::uint8_t* data() const { return bytes_.data(); }
  [[nodiscard]] std::size_t size() const { return bytes_.size(); }
  [[nodiscard]] bool empty() const { return bytes_.empty(); }
  [[nodiscard]] ByteSpan span() const { return bytes_; }

  // Aborts if offset + length > size().
  [[nodiscard]] SharedBytes slice(std::size_t offset, std::size_t length) const;

 private:
  std::shared_ptr<const void> owner_;
  ByteSpan bytes_;
};

// An uninitialized, uniquely owned buffer. One of kMinPageAlignedSize bytes or more starts on a
// page boundary, as O_DIRECT requires; a smaller one starts on a cache line.
class ByteBuffer {
 public:
  static constexpr std::size_t kMinPageAlignedSize = kPageSize;

  ByteBuffer() = default;
  explicit ByteBuffer(std::size_t size);

  [[nodiscard]] std::uint8_t* data() const { return storage_.get(); }
  [[nodiscard]] std::size_t size() const { return storage_ ? size_ : 0; }
  [[nodiscard]] std::span<std::uint8_t> span() const { return {data(), size()}; }

  // Reduces size() without releasing memory. Aborts if new_size > size().
  void truncate(std::size_t new_size);

  // Transfers the storage without copying.
  [[nodiscard]] SharedBytes share() &&;

 private:
  struct Deleter {
    void operator()(std::uint8_t* storage) const { std::free(storage); }
  };

  std::unique_ptr<std::uint8_t, Deleter> storage_;
  std::size_t size_ = 0;
};

}  // namespace trafmat
