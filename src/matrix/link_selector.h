#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "common/address_filter.h"
#include "matrix/address_ranges.h"
#include "matrix/address_totals.h"
#include "matrix/layer.h"

namespace trafmat {

// A Bloom filter over blocks of 2^kBlockShift values. Each table fits one 512-bit register, so
// probing it needs no memory access.
struct BlockBloomFilter {
  using Table = std::array<std::uint32_t, 16>;
  static constexpr int kBlockShift = 18;

  // Each table is indexed by its own 9 bits of hash_address(block).
  [[nodiscard]] static constexpr int get_hash_shift(int table_index) {
    return 23 - 9 * table_index;
  }
  void insert_block(std::uint32_t block);

  std::array<Table, 3> tables = {};
};

// Extracts rows or columns from layers. Immutable and thread-safe.
class LinkSelector {
 public:
  // Selects the links that `projection` maps into `accepted`.
  LinkSelector(AddressProjection projection, AddressRangeSet accepted);
  // Selects the links whose address on `axis` passes `filter`.
  LinkSelector(Axis axis, const AddressFilter& filter)
      : LinkSelector({.axis = axis, .multiplier = 1}, AddressRangeSet::from_filter(filter)) {}

  // Returns layers with the selected links of `layers`, which must be in memory. Takes O(1) time
  // per link and copies the selected ones, unless every address or none is accepted.
  [[nodiscard]] std::vector<LayerPtr> select_links(std::span<const LayerPtr> layers) const;

  void erase_rejected_keys(std::vector<LinkKey>& keys) const;

 private:
  // Copies the selected links among [begin, end) and returns their number.
  [[nodiscard]] std::size_t copy_matches(LinkSpan links, std::size_t begin, std::size_t end,
                                         MutableLinkSpan output) const;
  [[nodiscard]] LayerPtr select_layer_links(const Layer& layer) const;

  AddressProjection projection_;
  AddressRangeSet accepted_;
  // The next two members are unused if accepted_ is a single range.
  BlockBloomFilter accepted_blocks_;
  std::vector<std::uint32_t> first_range_by_block_;  // The first range that ends in or after it.
};

}  // namespace trafmat
