#include "query/execute/contenders.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "matrix/top_selector.h"

namespace trafmat {
namespace {

// Limits the size of a request and the cost of matching links against the selection.
constexpr std::size_t kMaxContenderCount = 8192;

using KnownTotals = absl::flat_hash_map<AddressHash, AddressTotals>;

// Returns a lower bound on the last value of the ranking by `metric`.
std::uint64_t compute_threshold(const KnownTotals& known, std::uint64_t AddressTotals::* metric,
                                std::uint32_t top_count) {
  TopSelector selector(top_count);
  for (const auto& [hash, totals] : known) {
    selector.offer_entry({hash, totals.*metric});
  }
  const std::vector<RankedKey> ranking = selector.get_sorted_entries();
  return ranking.size() == top_count ? ranking.back().value : 1;
}

// Returns the sum over the shards of the residual of each of 2^bucket_bits buckets. A shard's
// coarser bucket bounds each of the buckets that it contains.
std::vector<AddressTotals> sum_residuals(std::span<const ShardReport> reports, Axis axis,
                                         std::uint32_t bucket_bits) {
  // Holds the differences between adjacent buckets, modulo 2^64, until the prefix sum below.
  std::vector<AddressTotals> residuals((std::size_t{1} << bucket_bits) + 1);
  for (const ShardReport& report : reports) {
    const AxisBounds& bounds = report.bounds[axis];
    const std::uint32_t shift = bucket_bits - bounds.bucket_bits;
    residuals[0] += bounds.residual_bound;
    for (auto [bucket, excess] : bounds.heavy_buckets) {
      excess -= bounds.residual_bound;
      residuals[bucket << shift] += excess;
      residuals[(bucket + 1) << shift] -= excess;
    }
  }
  residuals.pop_back();
  AddressTotals sum;
  for (AddressTotals& residual : residuals) {
    residual = sum += residual;
  }
  return residuals;
}

}  // namespace

std::optional<std::vector<Contender>> find_contenders(std::span<const ShardReport> reports,
                                                      Axis axis, std::uint32_t top_count) {
  KnownTotals known;
  AddressTotals default_residual;
  std::uint32_t bucket_bits = kMinBucketBits;
  for (const ShardReport& report : reports) {
    const AxisBounds& bounds = report.bounds[axis];
    for (const auto& [hash, totals] : bounds.known_addresses) {
      known[hash] += totals;
    }
    default_residual += bounds.residual_bound;
    bucket_bits = std::max(bucket_bits, bounds.bucket_bits);
  }
  const AddressTotals threshold = {compute_threshold(known, &AddressTotals::packets, top_count),
                                   compute_threshold(known, &AddressTotals::degree, top_count)};
  const auto reaches_threshold = [threshold](AddressTotals upper_bound) {
    return upper_bound.packets >= threshold.packets || upper_bound.degree >= threshold.degree;
  };
  if (reaches_threshold(default_residual)) {
    return std::nullopt;
  }

  const std::vector<AddressTotals> residuals = sum_residuals(reports, axis, bucket_bits);
  const std::uint32_t shift = 32 - bucket_bits;
  std::vector<Contender> contenders;
  for (std::uint32_t bucket = 0; bucket < residuals.size(); ++bucket) {
    if (reaches_threshold(residuals[bucket])) {
      contenders.push_back(
          {{bucket << shift, ((bucket + 1) << shift) - 1}, residuals[bucket].degree});
    }
  }
  for (auto [hash, upper_bound] : known) {
    upper_bound += residuals[hash >> shift];
    if (reaches_threshold(upper_bound)) {
      contenders.push_back({{hash, hash}, reports.size()});
    }
  }
  if (contenders.size() > kMaxContenderCount) {
    return std::nullopt;
  }
  // The order of `known` differs between processes, and a simulation must repeat.
  std::ranges::sort(contenders, {}, [](const Contender& contender) {
    return std::pair(contender.hashes.first, contender.hashes.last);
  });
  return contenders;
}

}  // namespace trafmat
