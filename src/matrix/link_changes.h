#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "matrix/address_totals.h"
#include "matrix/duplicate_finder.h"
#include "matrix/link_columns.h"

namespace trafmat {

// Distinct links whose counts differ between an old and a new matrix. A count is 0 in a matrix
// without the link. Each array is followed by kLinkPadding readable entries.
struct LinkChanges {
  LinkColumns links;  // With the new counts.
  const std::uint32_t* old_counts = nullptr;

  [[nodiscard]] LinkChanges subspan(std::size_t offset, std::size_t length) const {
    return {links.subspan(offset, length), old_counts + offset};
  }
};

struct ChangeTotals {
  std::int64_t packet_delta = 0;
  std::int64_t link_delta = 0;
  std::uint32_t max_new_count = 0;
  std::uint32_t max_old_count = 0;
  bool has_decrease = false;

  // `other` must describe a disjoint set of links.
  ChangeTotals& operator+=(const ChangeTotals& other);
};

[[nodiscard]] ChangeTotals compute_change_totals(const LinkChanges& changes);

// As reduce_links(), with one entry per link. Its totals are the new minus the old ones, modulo
// 2^64.
void reduce_changes(const LinkChanges& changes, AddressProjection projection, AddressBatch& output);

// Holds reusable scratch memory.
class ChangeFinder {
 public:
  // The links before `added_end` are terms of the new matrix, those from there to `removed_end` of
  // the old one, and the rest of both. Their counts must sum to less than 2^32. Overwrites `links`.
  // The result is valid until the next call. Takes O(links.size()) expected time.
  [[nodiscard]] LinkChanges find_changes(ColumnBuffer& links, std::size_t added_end,
                                         std::size_t removed_end);

 private:
  DuplicateFinder finder_;
  std::vector<std::uint64_t> count_pairs_;  // The new count in the low half, and the old one.
  std::vector<std::uint32_t> old_counts_;
};

}  // namespace trafmat
