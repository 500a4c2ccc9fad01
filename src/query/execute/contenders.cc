#include "query/execute/contenders.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "matrix/top_selector.h"

namespace trafmat {
namespace {

// Limits the size of a request and the cost of matching links against the selection.
constexpr std::size_t kMaxContenderCount = 8192;

struct KnownAddress {
  AddressTotals totals;
  // The shards that know the exact totals, and the sum of their residual_bound.
  std::size_t exact_shard_count = 0;
  AddressTotals unused_residual;
};

using KnownTotals = absl::flat_hash_map<AddressHash, KnownAddress>;

KnownTotals sum_known_addresses(std::span<const ShardReport> reports, Axis axis) {
  KnownTotals known(reports.empty() ? 0 : 2 * reports.front().bounds[axis].known_addresses.size());
  for (const ShardReport& report : reports) {
    const AxisBounds& bounds = report.bounds[axis];
    const auto mark_exact = [&](KnownAddress& address) {
      ++address.exact_shard_count;
      address.unused_residual += bounds.residual_bound;
    };
    for (std::size_t index = 0; index < bounds.known_addresses.size(); ++index) {
      KnownAddress& address = known[bounds.known_addresses[index].key];
      address.totals += bounds.known_addresses[index].totals;
      if (index < bounds.exact_count) {
        mark_exact(address);
      }
    }
    for (const AddressHash hash : bounds.absent_addresses) {
      mark_exact(known[hash]);
    }
  }
  return known;
}

// Returns a lower bound on the last value of the ranking by `metric`.
std::uint64_t compute_threshold(const KnownTotals& known, std::uint64_t AddressTotals::* metric,
                                std::uint32_t top_count) {
  TopSelector selector(top_count);
  for (const auto& [hash, address] : known) {
    selector.offer_entry({hash, address.totals.*metric});
  }
  const std::vector<RankedKey> ranking = selector.get_sorted_entries();
  return ranking.size() == top_count ? ranking.back().value : 1;
}

// Returns the sum over the shards of the residual of each of 2^bucket_bits buckets. A shard's
// coarser bucket bounds each of the buckets that it contains. Each term is at least the shard's
// residual_bound.
std::vector<AddressTotals> sum_residuals(std::span<const ShardReport> reports, Axis axis,
                                         std::uint32_t bucket_bits) {
  // Holds the differences between adjacent buckets, modulo 2^64, until the prefix sum below.
  std::vector<AddressTotals> residuals((std::size_t{1} << bucket_bits) + 1);
  for (const ShardReport& report : reports) {
    const AxisBounds& bounds = report.bounds[axis];
    const std::uint32_t shift = bucket_bits - bounds.bucket_bits;
    residuals[0] += bounds.residual_bound;
    for (auto [bucket, excess] : bounds.heavy_buckets) {
      excess -= {std::min(excess.packets, bounds.residual_bound.packets),
                 std::min(excess.degree, bounds.residual_bound.degree)};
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

std::optional<Contenders> find_contenders(std::span<const ShardReport> reports, Axis axis,
                                          std::uint32_t top_count) {
  const KnownTotals known = sum_known_addresses(reports, axis);
  AddressTotals default_residual;
  std::uint32_t bucket_bits = kMinBucketBits;
  for (const ShardReport& report : reports) {
    const AxisBounds& bounds = report.bounds[axis];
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
  bool is_determined = contenders.empty();
  std::vector<KeyedTotals> exact_totals;
  for (const auto& [hash, address] : known) {
    AddressTotals upper_bound = address.totals;
    upper_bound += residuals[hash >> shift];
    if (!reaches_threshold(upper_bound)) {
      continue;
    }
    // An exchange includes those that are close to a ranking, so that the shards remember them.
    contenders.push_back({{hash, hash}, reports.size()});
    upper_bound -= address.unused_residual;
    if (address.exact_shard_count == reports.size() || upper_bound == address.totals) {
      exact_totals.push_back({hash, address.totals});
    } else if (reaches_threshold(upper_bound)) {
      is_determined = false;
    }
  }
  if (contenders.size() > kMaxContenderCount) {
    return std::nullopt;
  }
  // The order of `known` differs between processes, and a simulation must repeat.
  std::ranges::sort(contenders, {}, [](const Contender& contender) {
    return std::pair(contender.hashes.first, contender.hashes.last);
  });
  return Contenders{std::move(contenders),
                    is_determined ? std::optional(std::move(exact_totals)) : std::nullopt};
}

}  // namespace trafmat
