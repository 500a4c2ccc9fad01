#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <vector>

#include "common/address_filter.h"

namespace trafmat {

inline constexpr std::uint32_t kDefaultTopCount = 10;
inline constexpr std::uint32_t kStoredTopCount = 100;
inline constexpr std::uint32_t kMaxTopCount = 10'000;

// The unit of the values of top_sources and top_destinations.
enum class Weight : std::uint8_t { kPackets, kBytes };

struct QueryOptions {
  std::uint32_t top_count = kDefaultTopCount;
  bool count_unique_addresses = false;  // metrics=all
  // In [1, 32]. Below 32, rankings and unique address counts are of prefixes of this length, each
  // named by its first address. A prefix's value is the sum of its addresses' values, so its
  // fan-out or fan-in is its number of links.
  std::uint32_t group_prefix_length = 32;
  // Every metric describes only the links that pass both filters.
  AddressFilter source_filter = {};
  AddressFilter destination_filter = {};
  Weight weight = Weight::kPackets;

  auto operator<=>(const QueryOptions&) const = default;
};

struct RankedAddress {
  std::uint32_t address = 0;  // Anonymized.
  std::uint64_t value = 0;

  bool operator==(const RankedAddress&) const = default;
};

// Ordered by value descending, then address ascending.
using Ranking = std::vector<RankedAddress>;

// The exact metrics of one matrix.
struct Summary {
  std::uint64_t valid_packets = 0;
  std::uint64_t unique_links = 0;
  std::uint64_t max_link_packets = 0;
  std::optional<std::uint64_t> unique_sources;  // Set if count_unique_addresses.
  std::optional<std::uint64_t> unique_destinations;
  Ranking top_sources;
  Ranking top_destinations;
  Ranking top_fan_out;
  Ranking top_fan_in;
  std::optional<std::uint64_t> valid_bytes;  // Set for Weight::kBytes.

  bool operator==(const Summary&) const = default;
};

}  // namespace trafmat
