#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "matrix/address_ranges.h"
#include "query/execute/shard_report.h"

namespace trafmat {

// The exact totals of the addresses that a second pass has selected on one axis.
class CountedAddresses {
 public:
  void add_batch(const AddressBatch& batch);
  void add_totals(AddressHash hash, AddressTotals totals) { totals_[hash] += totals; }
  void merge_addresses(const CountedAddresses& other);

  // Returns the addresses of `selected` that a later scan should count exactly: those that are a
  // range by themselves, and the largest ones of the other ranges.
  [[nodiscard]] std::vector<KeyedTotals> choose_contenders(const AddressRangeSet& selected) const;

 private:
  absl::flat_hash_map<AddressHash, AddressTotals> totals_;
};

}  // namespace trafmat
