#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>

#include "matrix/layer.h"

// The form in which kernels process links: three arrays of 32-bit values. A vector holds twice as
// many of them as of 64-bit keys, and AVX2 lacks most 64-bit operations.
namespace trafmat {

// Parallel arrays, each followed by kLinkPadding readable entries.
struct LinkColumns {
  const std::uint32_t* sources = nullptr;
  const std::uint32_t* destinations = nullptr;
  const std::uint32_t* counts = nullptr;
  std::size_t size = 0;
  std::uint64_t extra_packet_count = 0;  // Belongs to link 0, whose total exceeds 32 bits.

  [[nodiscard]] LinkKey get_key(std::size_t index) const {
    return make_link_key(sources[index], destinations[index]);
  }
  [[nodiscard]] std::uint64_t get_count(std::size_t index) const {
    return counts[index] + (index == 0 ? extra_packet_count : 0);
  }
  [[nodiscard]] LinkColumns subspan(std::size_t offset, std::size_t length) const {
    return {sources + offset, destinations + offset, counts + offset, length,
            offset == 0 ? extra_packet_count : 0};
  }
};

struct MutableLinkColumns {
  std::uint32_t* sources = nullptr;
  std::uint32_t* destinations = nullptr;
  std::uint32_t* counts = nullptr;
};

// Growable storage for LinkColumns.
class ColumnBuffer {
 public:
  [[nodiscard]] std::size_t size() const { return size_; }
  [[nodiscard]] LinkColumns get_links() const {
    return {columns_.sources, columns_.destinations, columns_.counts, size_};
  }
  [[nodiscard]] MutableLinkColumns get_mutable_links() { return columns_; }

  // Returns uninitialized space for `link_count` + kLinkPadding further links.
  [[nodiscard]] MutableLinkColumns reserve_links(std::size_t link_count) {
    if (size_ + link_count + kLinkPadding > capacity_) [[unlikely]] {
      grow_storage(size_ + link_count + kLinkPadding);
    }
    return {columns_.sources + size_, columns_.destinations + size_, columns_.counts + size_};
  }
  // `size` must not exceed the reserved size.
  void set_size(std::size_t size) { size_ = size; }

 private:
  void grow_storage(std::size_t min_capacity);

  std::unique_ptr<std::uint32_t[]> storage_;
  MutableLinkColumns columns_;
  std::size_t capacity_ = 0;
  std::size_t size_ = 0;
};

// Writes the key of each link to `keys`.
void copy_keys(const LinkColumns& links, LinkKey* keys);

// `output` must have space for `links`, which must have no extra packets.
void copy_columns(const LinkColumns& links, MutableLinkSpan output);

// `links` must continue the key order of `builder`, and have no extra packets.
void append_columns(const LinkColumns& links, LayerBuilder& builder);

// Removes the links whose count is 0, keeping the order.
void remove_empty_links(ColumnBuffer& links);

}  // namespace trafmat
