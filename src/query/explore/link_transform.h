#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "common/address_filter.h"
#include "common/result.h"
#include "common/summary.h"
#include "matrix/link_selector.h"

namespace trafmat {

// The links that an export contains, and their keys in it.
struct LinkSelection {
  AddressFilter source_filter;
  AddressFilter destination_filter;
  bool swaps_bytes = false;  // Reverses the bytes of each address, after the filters.
  // Whether a reader supplies the bytes of each link; see attach_link_bytes(). Excludes
  // swaps_bytes.
  bool has_bytes = false;

  [[nodiscard]] QueryOptions get_filters() const {
    return {.source_filter = source_filter,
            .destination_filter = destination_filter,
            .weight = has_bytes ? Weight::kBytes : Weight::kPackets};
  }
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

// Gives the unpacked `layers` a volume with exactly one entry for each of their links, which has
// the link's bytes in `volume`.
Status attach_link_bytes(const VolumePtr& volume, std::vector<LayerPtr>& layers);

// Returns the bytes of each link in key order, for disjoint results of attach_link_bytes().
Result<std::vector<std::uint64_t>> read_link_bytes(const VolumePtr& volume);

}  // namespace trafmat
