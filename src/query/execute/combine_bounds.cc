#include "query/execute/combine_bounds.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <map>
#include <utility>

namespace trafmat {
namespace {

using TotalsByKey = absl::flat_hash_map<std::uint32_t, AddressTotals>;

// The sum of the residuals that have one value of bucket_bits.
struct ResidualSum {
  AddressTotals bound;
  TotalsByKey excess_by_bucket;
};

std::vector<KeyedTotals> list_totals(const TotalsByKey& totals_by_key, AddressTotals offset) {
  std::vector<KeyedTotals> entries;
  entries.reserve(totals_by_key.size());
  for (auto [key, totals] : totals_by_key) {
    entries.push_back({key, totals += offset});
  }
  std::ranges::sort(entries, {}, &KeyedTotals::key);  // Unlike the table's, this order repeats.
  return entries;
}

}  // namespace

void combine_bounds(std::span<ShardReport> reports) {
  for (const Axis axis : kAxes) {
    TotalsByKey known;
    std::map<std::uint32_t, ResidualSum> residuals;
    for (ShardReport& report : reports) {
      const AxisBounds bounds = std::exchange(report.bounds[axis], {});
      for (const auto& [hash, totals] : bounds.known_addresses) {
        known[hash] += totals;
      }
      ResidualSum& residual = residuals[bounds.bucket_bits];
      residual.bound += bounds.residual_bound;
      for (auto [bucket, totals] : bounds.heavy_buckets) {
        residual.excess_by_bucket[bucket] += totals -= bounds.residual_bound;
      }
    }
    auto output = reports.begin();
    for (const auto& [bucket_bits, residual] : residuals) {
      (output++)->bounds[axis] = {
          .known_addresses = list_totals(std::exchange(known, {}), {}),
          .bucket_bits = bucket_bits,
          .heavy_buckets = list_totals(residual.excess_by_bucket, residual.bound),
          .residual_bound = residual.bound};
    }
  }
}

}  // namespace trafmat
