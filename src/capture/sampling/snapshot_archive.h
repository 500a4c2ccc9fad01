#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <limits>
#include <optional>
#include <ranges>
#include <string>
#include <tuple>
#include <type_traits>
#include <utility>

#include "capture/files/packet_reader.h"
#include "capture/sampling/snapshot_parts.h"

// The encoding of exporter snapshots. A class lists its stored members once, for both directions:
//
//   void visit_fields(auto& archive) { archive(sequence_, gaps_); }
//
// An integer is a varint, an optional has a leading flag, and a container its element count. A
// change of any such list requires a new snapshot version. The fields that are visited within
// visit_extension() are in SnapshotParts::extension, and keep their defaults if that is absent.
namespace trafmat {

// Version 1 lacks the details of held packets.
inline constexpr std::uint32_t kBaseSnapshotVersion = 2;
inline constexpr std::uint32_t kExtensionVersion = 1;

template <typename T>
concept TupleLike = requires { std::tuple_size<T>::value; };

class SnapshotWriter {
 public:
  void operator()(const auto&... values) { (write_value(values), ...); }

  void visit_extension(auto visit) {
    if (std::exchange(is_in_extension_, true)) {
      visit();
      return;
    }
    std::swap(bytes_, other_bytes_);
    visit();
    std::swap(bytes_, other_bytes_);
    is_in_extension_ = false;
  }

  [[nodiscard]] std::string join_parts() const;
  [[nodiscard]] std::size_t get_size() const { return bytes_.size() + other_bytes_.size(); }

 private:
  template <typename T>
  void write_value(const T& value) {
    if constexpr (std::is_same_v<T, std::uint8_t> || std::is_same_v<T, char>) {
      bytes_ += static_cast<char>(value);
    } else if constexpr (std::is_integral_v<T> || std::is_enum_v<T>) {
      auto bits = static_cast<std::uint64_t>(value);
      for (; bits >= 0x80; bits >>= 7) {
        bytes_ += static_cast<char>(bits | 0x80);
      }
      bytes_ += static_cast<char>(bits);
    } else if constexpr (TupleLike<T>) {
      std::apply(std::ref(*this), value);
    } else if constexpr (std::ranges::range<T>) {
      write_value(value.size());
      for (const auto& element : value) {
        write_value(element);
      }
    } else {
      const_cast<T&>(value).visit_fields(*this);  // This archive modifies no field.
    }
  }

  template <typename T>
  void write_value(const std::optional<T>& value) {
    write_value(value.has_value());
    if (value) {
      write_value(*value);
    }
  }

  std::string bytes_;  // The part that is being written.
  std::string other_bytes_;
  bool is_in_extension_ = false;
};

// Accepts arbitrary bytes. Each element consumes at least one, which bounds time and memory.
class SnapshotReader {
 public:
  explicit SnapshotReader(const SnapshotParts& parts);

  // Inserts the elements of a container among `values` at its end.
  void operator()(auto&... values) { (read_value(values), ...); }

  void visit_extension(auto visit) {
    if (is_in_extension_) {
      visit();
    } else if (extension_) {
      is_in_extension_ = true;
      std::swap(reader_, other_reader_);
      visit();
      std::swap(reader_, other_reader_);
      is_in_extension_ = false;
    }
  }

  // Makes is_complete() false unless `condition` holds.
  void require_condition(bool condition) { is_valid_ &= condition; }
  // Returns whether all values were valid, and no byte remains.
  [[nodiscard]] bool is_complete() const {
    return is_valid_ && !reader_.is_overrun() && reader_.get_remaining().empty() &&
           !other_reader_.is_overrun() && other_reader_.get_remaining().empty();
  }

 private:
  std::uint64_t read_varint() {
    std::uint64_t value = 0;
    for (unsigned shift = 0, byte = 0x80; byte >= 0x80 && shift < 64; shift += 7) {
      byte = reader_.read_u8();
      value |= std::uint64_t{byte & 0x7F} << shift;
    }
    return value;
  }

  template <typename T>
  void read_value(T& value) {
    if constexpr (std::is_same_v<T, std::uint8_t> || std::is_same_v<T, char>) {
      value = static_cast<T>(reader_.read_u8());
    } else if constexpr (std::is_integral_v<T>) {
      const std::uint64_t bits = read_varint();
      require_condition(bits <= std::numeric_limits<T>::max());
      value = static_cast<T>(bits);
    } else if constexpr (TupleLike<T>) {
      std::apply(std::ref(*this), value);
    } else if constexpr (std::ranges::range<T>) {
      for (std::uint64_t count = read_varint(); count > 0 && !reader_.is_overrun(); --count) {
        read_element(value);
      }
    } else {
      value.visit_fields(*this);
    }
  }

  template <typename T>
  void read_value(std::optional<T>& value) {
    if (read_varint() != 0) {
      read_value(value.emplace());
    }
  }

  template <typename Container>
  void read_element(Container& container) {
    if constexpr (requires { typename Container::mapped_type; }) {
      std::pair<typename Container::key_type, typename Container::mapped_type> element{};
      read_value(element);
      container.insert(std::move(element));
    } else {
      typename Container::value_type element{};
      read_value(element);
      container.insert(container.end(), std::move(element));
    }
  }

  const std::optional<std::string> extension_;  // Decompressed.
  PacketReader reader_;                         // Of the part that is being read.
  PacketReader other_reader_;
  bool is_in_extension_ = false;
  bool is_valid_;
};

}  // namespace trafmat
