#include "query/execute/counted_addresses.h"

#include <algorithm>
#include <array>
#include <utility>

namespace trafmat {

void CountedAddresses::add_batch(const AddressBatch& batch) {
  for (std::size_t index = 0; index < batch.size; ++index) {
    totals_[batch.hashes[index]] += unpack_totals(batch.totals[index]);
  }
}

void CountedAddresses::merge_addresses(const CountedAddresses& other) {
  for (const auto& [hash, totals] : other.totals_) {
    totals_[hash] += totals;
  }
}

std::vector<KeyedTotals> CountedAddresses::choose_contenders(
    const AddressRangeSet& selected) const {
  const std::span<const AddressRange> ranges = selected.get_ranges();
  // Of each range, by packets and by degree.
  std::vector<std::array<KeyedTotals, 2>> largest(ranges.size());
  for (const auto& [hash, totals] : totals_) {
    auto& [by_packets, by_degree] = largest.at(
        std::ranges::lower_bound(ranges, hash, {}, &AddressRange::last) - ranges.begin());
    if (std::pair(totals.packets, hash) > std::pair(by_packets.totals.packets, by_packets.key)) {
      by_packets = {hash, totals};
    }
    if (std::pair(totals.degree, hash) > std::pair(by_degree.totals.degree, by_degree.key)) {
      by_degree = {hash, totals};
    }
  }
  std::vector<KeyedTotals> contenders;
  for (std::size_t index = 0; index < ranges.size(); ++index) {
    const auto& [by_packets, by_degree] = largest[index];
    if (ranges[index].first == ranges[index].last) {
      contenders.push_back({ranges[index].first, by_packets.totals});
    } else if (by_packets.totals.degree > 0) {
      contenders.push_back(by_packets);
      if (by_degree.key != by_packets.key) {
        contenders.push_back(by_degree);
      }
    }
  }
  return contenders;
}

}  // namespace trafmat
