#include "matrix/address_ranges.h"

#include <algorithm>
#include <iterator>
#include <utility>

namespace trafmat {
namespace {

AddressRangeSet make_prefix_set(std::span<const AddressPrefix> prefixes) {
  std::vector<AddressRange> ranges;
  for (const AddressPrefix prefix : prefixes) {
    ranges.push_back({prefix.get_first_address(), prefix.get_last_address()});
  }
  return AddressRangeSet(std::move(ranges));
}

}  // namespace

AddressRangeSet::AddressRangeSet(std::vector<AddressRange> ranges) {
  if (!std::ranges::is_sorted(ranges, {}, &AddressRange::first)) {
    std::ranges::sort(ranges, {}, &AddressRange::first);
  }
  for (const AddressRange range : ranges) {
    if (ranges_.empty() || range.first > std::uint64_t{ranges_.back().last} + 1) {
      ranges_.push_back(range);
    } else {
      ranges_.back().last = std::max(ranges_.back().last, range.last);
    }
  }
}

AddressRangeSet AddressRangeSet::from_filter(const AddressFilter& filter) {
  const AddressRangeSet excluded = make_prefix_set(filter.excluded);
  return filter.included.empty() ? excluded.get_complement()
                                 : make_prefix_set(filter.included).get_difference(excluded);
}

bool AddressRangeSet::contains(std::uint32_t address) const {
  const auto range = std::ranges::lower_bound(ranges_, address, {}, &AddressRange::last);
  return range != ranges_.end() && range->first <= address;
}

AddressRangeSet AddressRangeSet::get_complement() const {
  AddressRangeSet complement;
  std::uint32_t first = 0;
  for (const AddressRange range : ranges_) {
    if (range.first > first) {
      complement.ranges_.push_back({first, range.first - 1});
    }
    first = range.last + 1;
  }
  if (empty() || ranges_.back().last != UINT32_MAX) {
    complement.ranges_.push_back({first, UINT32_MAX});
  }
  return complement;
}

AddressRangeSet AddressRangeSet::get_difference(const AddressRangeSet& removed) const {
  std::vector<AddressRange> absent;
  std::ranges::merge(get_complement().ranges_, removed.ranges_, std::back_inserter(absent), {},
                     &AddressRange::first, &AddressRange::first);
  return AddressRangeSet(std::move(absent)).get_complement();
}

AddressRangeSet AddressRangeSet::get_intersection(AddressRange range) const {
  return get_difference(AddressRangeSet({range}).get_complement());
}

}  // namespace trafmat
