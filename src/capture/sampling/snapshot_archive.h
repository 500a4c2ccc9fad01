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

// The encoding of exporter snapshots. A class lists its stored members once, for both directions:
//
//   void visit_fields(auto& archive) { archive(sequence_, gaps_); }
//
// An integer is a varint, an optional has a leading flag, and a container its element count. A
// change of any such list requires a new snapshot version.
namespace trafmat {

// Version 1 lacks the details of held packets. Version 3 adds IPFIX scopes and directions, and the
// interfaces of sFlow data sources. It is written only if an exporter needs those, because release
// 0.4.0 refuses it.
inline constexpr std::uint32_t kBasicSnapshotVersion = 2;
inline constexpr std::uint32_t kExtendedSnapshotVersion = 3;

template <typename T>
concept TupleLike = requires { std::tuple_size<T>::value; };

class SnapshotWriter {
 public:
  void operator()(const auto&... values) { (write_value(values), ...); }

  [[nodiscard]] std::string take_bytes() { return std::move(bytes_); }
  [[nodiscard]] std::size_t get_size() const { return bytes_.size(); }

  std::uint32_t version = kBasicSnapshotVersion;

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

  std::string bytes_;
};

// Accepts arbitrary bytes. Each element consumes at least one, which bounds time and memory.
class SnapshotReader {
 public:
  explicit SnapshotReader(ByteSpan bytes) : reader_(bytes) {}

  // The containers among `values` must be empty.
  void operator()(auto&... values) { (read_value(values), ...); }

  // Makes is_complete() false unless `condition` holds.
  void require_condition(bool condition) { is_valid_ &= condition; }
  // Returns whether all values were valid, and no byte remains.
  [[nodiscard]] bool is_complete() const {
    return is_valid_ && !reader_.is_overrun() && reader_.get_remaining().empty();
  }

  std::uint32_t version = 0;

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

  PacketReader reader_;
  bool is_valid_ = true;
};

}  // namespace trafmat
