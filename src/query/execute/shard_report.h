#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "matrix/address_totals.h"

namespace trafmat {

inline constexpr std::uint32_t kMinBucketBits = 10;
inline constexpr std::uint32_t kMaxBucketBits = 17;

struct KeyedTotals {
  std::uint32_t key = 0;  // An AddressHash or a bucket index.
  AddressTotals totals;
};

// Bounds on the totals of every row, or every column, of one shard. For each address,
//   known <= totals <= known + residual,
// where `known` is its entry in `known_addresses` or zero, and `residual` is its bucket's entry in
// `heavy_buckets` or `residual_bound`. An address's bucket is the top `bucket_bits` of its hash.
struct AxisBounds {
  std::vector<KeyedTotals> known_addresses;
  std::uint32_t bucket_bits = kMinBucketBits;
  std::vector<KeyedTotals> heavy_buckets;
  AddressTotals residual_bound;
  // The first `exact_count` of known_addresses have their exact totals, and `absent_addresses` have
  // no link. All of them are distinct.
  std::size_t exact_count = 0;
  std::vector<AddressHash> absent_addresses;
};

// The result of scanning one shard.
struct ShardReport {
  std::uint64_t unfiltered_packet_count = 0;
  LinkTotals links;  // Of the links that pass the query's filters.
  PerAxis<AxisBounds> bounds;
  // For an axis without known addresses: an estimate of the links of its few frequent addresses,
  // such as a scanner, which take almost no entries in an exchange.
  PerAxis<std::uint64_t> dominant_link_counts = {};
  std::uint64_t max_round_entry_count = 1;  // What the shard's node can buffer in an exchange.
};

}  // namespace trafmat
