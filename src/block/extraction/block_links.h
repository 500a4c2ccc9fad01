#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <vector>

#include "block/codec/slice.h"
#include "matrix/layer.h"

namespace trafmat {

// Parallel arrays of links and their slice counts, in which a link may occur more than once.
struct TableEntries {
  // Leaves the arrays uninitialized, with kLinkPadding elements beyond `capacity`.
  explicit TableEntries(std::size_t capacity)
      : keys(std::make_unique_for_overwrite<LinkKey[]>(capacity + kLinkPadding)),
        slice_counts(std::make_unique_for_overwrite<PackedSliceCounts[]>(capacity + kLinkPadding)) {
  }

  std::unique_ptr<LinkKey[]> keys;
  std::unique_ptr<PackedSliceCounts[]> slice_counts;
  std::size_t size = 0;
};

// The distinct links of a block, in increasing order.
struct BlockLinks {
  explicit BlockLinks(std::size_t capacity)
      : entries(capacity),
        counts(std::make_unique_for_overwrite<std::uint32_t[]>(capacity + kLinkPadding)) {}

  [[nodiscard]] LinkSpan get_links() const {
    return {entries.keys.get(), counts.get(), entries.size};
  }

  TableEntries entries;  // Slice counts are unspecified above kMaxPackedCount packets.
  std::unique_ptr<std::uint32_t[]> counts;
  std::vector<SliceCounts> wide_slice_counts;  // One per link above kMaxPackedCount packets.
};

// Sums the sorted `entries` that have equal keys, and appends the sums to `links`, whose keys must
// be smaller. Overwrites the padding of `entries`. Takes O(entries.size) time.
void combine_entries(TableEntries& entries, BlockLinks& links);

}  // namespace trafmat
