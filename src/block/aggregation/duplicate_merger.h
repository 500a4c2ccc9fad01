#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "block/extraction/block_links.h"

namespace trafmat {

// Adds up most entries that have equal keys, by hashing, which costs much less than anonymizing and
// sorting them. Stops once it has seen that few entries are duplicates.
class DuplicateMerger {
 public:
  static constexpr std::size_t kMaxEntryCount = UINT16_MAX;

  // Preserves each link's packet count in each slice. A sum has the position of its last entry.
  // Takes O(entries.size) time, and is fastest if wide counts come last.
  void merge_duplicates(TableEntries& entries, WideCountTable& wide_counts);

 private:
  std::vector<std::uint16_t> slots_;
  std::vector<std::uint32_t> scratch_;
  std::size_t examined_count_ = 0;
  std::size_t removed_count_ = 0;
};

}  // namespace trafmat
