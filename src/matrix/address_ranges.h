#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "common/address_filter.h"

namespace trafmat {

// A range of addresses or address hashes. Both ends are inclusive. The default is every value.
struct AddressRange {
  std::uint32_t first = 0;
  std::uint32_t last = UINT32_MAX;

  bool operator==(const AddressRange&) const = default;
};

// An immutable set of addresses or address hashes.
class AddressRangeSet {
 public:
  // The empty set.
  AddressRangeSet() = default;
  // The union of `ranges`, which may overlap and be in any order.
  explicit AddressRangeSet(std::vector<AddressRange> ranges);

  // Returns the addresses that `filter` accepts.
  [[nodiscard]] static AddressRangeSet from_filter(const AddressFilter& filter);

  // Sorted, and neither overlapping nor adjacent.
  [[nodiscard]] std::span<const AddressRange> get_ranges() const { return ranges_; }
  [[nodiscard]] bool empty() const { return ranges_.empty(); }
  [[nodiscard]] bool is_full() const { return !empty() && ranges_.front() == AddressRange{}; }

  // Takes O(log get_ranges().size()) time.
  [[nodiscard]] bool contains(std::uint32_t address) const;

  [[nodiscard]] AddressRangeSet get_complement() const;
  [[nodiscard]] AddressRangeSet get_difference(const AddressRangeSet& removed) const;
  [[nodiscard]] AddressRangeSet get_intersection(AddressRange range) const;

 private:
  std::vector<AddressRange> ranges_;
};

}  // namespace trafmat
