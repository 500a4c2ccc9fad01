#pragma once

#include "block/block_links.h"

namespace trafmat {

// Moves `entries` to `output` in key order, unstably. Their keys must be in [min_key, max_key].
// Overwrites `scratch`. All three need the capacity for the entries. Takes O(n log n) time.
void sort_entries(TableEntries& entries, LinkKey min_key, LinkKey max_key, TableEntries& scratch,
                  TableEntries& output);

}  // namespace trafmat
