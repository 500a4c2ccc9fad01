#pragma once

#include <cstddef>
#include <span>

#include "query/execute/totals_format.h"

namespace trafmat {

// The entries that a reducer holds for one partition. Filters remove entries in place.
struct TotalsPartition {
  [[nodiscard]] std::size_t get_entry_count() const { return narrow.size() + wide.size(); }

  AddressHash first_hash = 0;
  std::span<NarrowEntry::Word> narrow;  // Followed by kLinkPadding writable entries.
  std::span<WideEntry::Word> wide;
};

}  // namespace trafmat
