#pragma once

#include <cstddef>
#include <memory>

#include "block/codec/slice_counts.h"
#include "matrix/layer.h"

namespace trafmat {

// Parallel arrays of links and their counts. A link may occur more than once.
struct TableEntries {
  // Leaves the arrays uninitialized, with kLinkPadding elements beyond `capacity`.
  explicit TableEntries(std::size_t capacity)
      : keys(std::make_unique_for_overwrite<LinkKey[]>(capacity + kLinkPadding)),
        slice_counts(std::make_unique_for_overwrite<BlockCounts[]>(capacity + kLinkPadding)) {}

  std::unique_ptr<LinkKey[]> keys;
  std::unique_ptr<BlockCounts[]> slice_counts;
  std::size_t size = 0;
};

// The distinct links of a block, in increasing order.
struct BlockLinks {
  TableEntries entries;
  const WideCountTable& wide_counts;
};

// Replaces the entries from index `begin`, which are sorted, with one sum per key. Overwrites the
// padding. Takes O(entries.size - begin) time, and is fastest if few keys repeat.
void combine_entries(TableEntries& entries, std::size_t begin, WideCountTable& wide_counts);

// Returns the links that have packets in one fragment, as a block of only that fragment.
[[nodiscard]] BlockLinks select_fragment_links(const BlockLinks& links, std::size_t fragment_index);

// Returns the number of links that have packets in both fragments.
[[nodiscard]] std::size_t count_common_links(const BlockLinks& links);

}  // namespace trafmat
