#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "common/address_filter.h"
#include "matrix/address_ranges.h"
#include "matrix/address_totals.h"
#include "matrix/block_bloom_filter.h"
#include "matrix/column_sum.h"
#include "matrix/layer.h"

namespace trafmat {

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

  // Appends the selected `links` to `output`, without their extra packets.
  void append_selected_links(const LinkColumns& links, ColumnBuffer& output) const;

  // Returns a consumer that passes the selected links of each batch, if any, to `consume`. It
  // refers to this selector, and is for one thread.
  [[nodiscard]] ColumnConsumer filter_batches(ColumnConsumer consume) const;

  void erase_rejected_keys(std::vector<LinkKey>& keys) const;

  [[nodiscard]] const AddressRangeSet& get_accepted() const { return accepted_; }
  [[nodiscard]] const BlockBloomFilter& get_bloom_filter() const { return accepted_blocks_; }

 private:
  // Copies the selected links, where accepted_ has many ranges, and returns their number.
  [[nodiscard]] std::size_t copy_matches(const LinkColumns& links, MutableLinkColumns output) const;
  [[nodiscard]] LayerPtr select_layer_links(const LayerPtr& layer) const;

  AddressProjection projection_;
  AddressRangeSet accepted_;
  BlockBloomFilter accepted_blocks_;
  // Unused if accepted_ has few ranges.
  std::vector<std::uint32_t> first_range_by_block_;  // The first range that ends in or after it.
};

}  // namespace trafmat
