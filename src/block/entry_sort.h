#pragma once

#include "block/block_links.h"

namespace trafmat {

// Sorts `entries` by key, unstably. Takes O(n log n) expected time and allocates a second copy of
// the entries.
void sort_entries(TableEntries& entries);

}  // namespace trafmat
