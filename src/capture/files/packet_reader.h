#pragma once

#include <array>
#include <boost/endian/conversion.hpp>
#include <cstddef>
#include <cstdint>

#include "common/bytes.h"

namespace trafmat {

// Reads big-endian fields from untrusted bytes. A read past the end yields zeros or a shortened
// span and sets is_overrun(), so that a sequence of reads needs one check.
class PacketReader {
 public:
  explicit PacketReader(ByteSpan bytes) : bytes_(bytes) {}

  [[nodiscard]] ByteSpan get_remaining() const { return bytes_; }
  [[nodiscard]] bool is_overrun() const { return is_overrun_; }

  ByteSpan read_bytes(std::size_t count) {
    if (count > bytes_.size()) [[unlikely]] {
      is_overrun_ = true;
      count = bytes_.size();
    }
    const ByteSpan prefix = bytes_.first(count);
    bytes_ = bytes_.subspan(count);
    return prefix;
  }

  void skip_bytes(std::size_t count) { read_bytes(count); }

  std::uint8_t read_u8() { return read_integer<std::uint8_t>(); }
  std::uint16_t read_u16() { return read_integer<std::uint16_t>(); }
  std::uint32_t read_u32() { return read_integer<std::uint32_t>(); }

  // Faster than as many calls of read_u32(). After an overrun, all words are 0.
  template <std::size_t Count>
  std::array<std::uint32_t, Count> read_words() {
    std::array<std::uint32_t, Count> words{};
    if (const ByteSpan fields = read_bytes(sizeof(words)); fields.size() == sizeof(words))
        [[likely]] {
      for (std::size_t index = 0; index < Count; ++index) {
        words[index] = boost::endian::load_big_u32(&fields[index * sizeof(std::uint32_t)]);
      }
    }
    return words;
  }

 private:
  template <typename T>
  T read_integer() {
    const ByteSpan field = read_bytes(sizeof(T));
    return field.size() == sizeof(T) ? boost::endian::big_to_native(load_unaligned<T>(field.data()))
                                     : T{0};
  }

  ByteSpan bytes_;
  bool is_overrun_ = false;
};

}  // namespace trafmat
