#pragma once

#include "block/block_links.h"

namespace trafmat {

// Moves `entries` to `output` in key order, unstably. Their keys must be in [min_key, max_key].
// Overwrites `scratch`. All three need the capacity for the entries. Takes O(n log n) time.
void sort_entries(TableEntries& entries, LinkKey min_key, LinkKey max_key, TableEntries& scratch,
                  TableEntries& output);

// As sort_entries, for the first `entry_count` entries, which must be ordered by the first
// `prefix_bits` bits of their keys. The other entries remain.
void sort_leading_entries(TableEntries& entries, std::size_t entry_count, int prefix_bits,
                          TableEntries& scratch, TableEntries& output);

}  // namespace trafmat
