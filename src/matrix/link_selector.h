#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "common/address_filter.h"
#include "matrix/address_ranges.h"
#include "matrix/address_totals.h"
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

  // Returns layers with the selected links of `layers`, which must be unpacked. Takes O(1) time
  // per link and copies the selected ones, unless every address or none is accepted.
  [[nodiscard]] std::vector<LayerPtr> select_links(std::span<const LayerPtr> layers) const;

  void erase_rejected_keys(std::vector<LinkKey>& keys) const;

 private:
  // Writes the indexes of the selected links and returns their number.
  std::size_t find_matches(LinkSpan links, std::uint32_t* indexes) const;
  [[nodiscard]] LayerPtr select_layer_links(const Layer& layer) const;

  AddressProjection projection_;
  AddressRangeSet accepted_;
  // Bitmaps of the blocks of 2^16 values that hold an accepted and a rejected value. Only a block
  // with both needs a search of accepted_. Unused if accepted_ is a single range.
  std::vector<std::uint32_t> accepting_blocks_;
  std::vector<std::uint32_t> rejecting_blocks_;
};

}  // namespace trafmat
