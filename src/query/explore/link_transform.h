#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "common/address_filter.h"
#include "matrix/link_selector.h"

namespace trafmat {

// The links that an export contains, and their keys in it.
struct LinkSelection {
  AddressFilter source_filter;
  AddressFilter destination_filter;
  bool swaps_bytes = false;  // Reverses the bytes of each address, after the filters.

  [[nodiscard]] bool has_filter() const {
    return !source_filter.empty() || !destination_filter.empty();
  }
};

// Applies the filters of a LinkSelection. Immutable and thread-safe.
class LinkFilter {
 public:
  explicit LinkFilter(const LinkSelection& selection = {})
      : sources_(kSourceAxis, selection.source_filter),
        destinations_(kDestinationAxis, selection.destination_filter) {}

  // `layers` must be in memory. A packed one stays packed if all links are selected.
  [[nodiscard]] std::vector<LayerPtr> select_links(std::span<const LayerPtr> layers) const {
    return destinations_.select_links(sources_.select_links(layers));
  }

 private:
  LinkSelector sources_;
  LinkSelector destinations_;
};

// Returns the sum of the unpacked `layers`: no layer if it is empty, one if it has fewer than 2^32
// packets, and otherwise as few as can hold them.
[[nodiscard]] std::vector<LayerPtr> consolidate_layers(std::span<const LayerPtr> layers);

// As consolidate_layers(), with the bytes of each address reversed.
[[nodiscard]] std::vector<LayerPtr> swap_address_bytes(std::span<const LayerPtr> layers);

}  // namespace trafmat
