#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>

#include "block/extraction/block_links.h"

namespace trafmat {

// Adds up most entries that have equal keys, by hashing, which costs much less than anonymizing and
// sorting them. Stops once it has seen that few entries are duplicates.
class DuplicateMerger {
 public:
  static constexpr std::size_t kMaxEntryCount = UINT16_MAX;

  // `max_entry_count` is at most kMaxEntryCount.
  explicit DuplicateMerger(std::size_t max_entry_count);

  // Preserves each link's packet count in each slice. A sum has the position of its last entry.
  // Takes O(entries.size) time, and is fastest if wide counts come last.
  void merge_duplicates(TableEntries& entries, WideCountTable& wide_counts);

 private:
  std::size_t max_entry_count_;
  std::unique_ptr<std::uint16_t[]> slots_;
  std::unique_ptr<std::uint32_t[]> scratch_;
  std::size_t examined_count_ = 0;
  std::size_t removed_count_ = 0;
};

}  // namespace trafmat
