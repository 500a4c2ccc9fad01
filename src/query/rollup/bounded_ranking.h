#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "common/summary.h"
#include "matrix/address_totals.h"

namespace trafmat {

// The true value of the address is in [value, value + max_error].
struct BoundedValue {
  std::uint32_t address = 0;
  std::uint64_t value = 0;
  std::uint64_t max_error = 0;

  [[nodiscard]] std::uint64_t get_upper_bound() const { return value + max_error; }
  bool operator==(const BoundedValue&) const = default;
};

// Bounds on the total of every address or prefix. Rankings of disjoint packets can be added.
struct BoundedRanking {
  std::vector<BoundedValue> entries;     // By increasing address.
  std::uint64_t max_unlisted_value = 0;  // No other address has more.

  // Takes O(entries of both) time.
  BoundedRanking& operator+=(const BoundedRanking& other);

  // Keeps `entry_count` entries: those of `preferred`, which must be increasing, and then those
  // with the highest values.
  void truncate_entries(std::size_t entry_count, std::span<const std::uint32_t> preferred = {});

  // Adds `other`, and keeps between `capacity` and three times as many entries. Some are those with
  // the highest upper bounds, so that repeated calls do not inflate max_unlisted_value, and some
  // are those with the smallest errors.
  void accumulate_ranking(const BoundedRanking& other, std::size_t capacity);

  // Both return increasing addresses: all, or the `count` with the smallest errors.
  [[nodiscard]] std::vector<std::uint32_t> list_addresses() const;
  [[nodiscard]] std::vector<std::uint32_t> list_tightest_addresses(std::size_t count) const;

  // Accounts for further traffic of unknown addresses, whose total is at most `value`.
  void add_unranked_value(std::uint64_t value);

  // `addresses` must be increasing. After the first function, the ranking says nothing about them.
  void remove_addresses(std::span<const std::uint32_t> addresses);
  void set_exact_values(std::span<const std::uint32_t> addresses,
                        std::span<const std::uint64_t> values);

  [[nodiscard]] BoundedValue find_value(std::uint32_t address) const;

  bool operator==(const BoundedRanking&) const = default;
};

// A rollup has a ranking for each weight, each of these prefix lengths and each axis. The order is
// part of the stored format of prefix peaks.
inline constexpr std::array<std::uint32_t, 4> kRollupPrefixLengths = {32, 24, 20, 16};
inline constexpr std::size_t kRankingsPerWeight = kRollupPrefixLengths.size() * kAxes.size();
inline constexpr std::size_t kRankingCount = 2 * kRankingsPerWeight;

using BoundedRankings = std::array<BoundedRanking, kRankingCount>;

[[nodiscard]] std::size_t count_memory_bytes(const BoundedRankings& rankings);

[[nodiscard]] bool is_rollup_prefix_length(std::uint32_t prefix_length);
// Requires is_rollup_prefix_length(prefix_length).
[[nodiscard]] std::size_t get_ranking_index(Axis axis, std::uint32_t prefix_length, Weight weight);
[[nodiscard]] constexpr Axis get_ranking_axis(std::size_t index) {
  return kAxes[index % kAxes.size()];
}
[[nodiscard]] constexpr std::uint32_t get_ranking_prefix_length(std::size_t index) {
  return kRollupPrefixLengths[index % kRankingsPerWeight / kAxes.size()];
}
[[nodiscard]] constexpr Weight get_ranking_weight(std::size_t index) {
  return index < kRankingsPerWeight ? Weight::kPackets : Weight::kBytes;
}

struct TopValues {
  std::vector<BoundedValue> entries;  // By value descending, then address ascending. None is 0.
  bool is_exact = false;              // The bounds prove the addresses, their order and values.
};

[[nodiscard]] TopValues select_top_values(const BoundedRanking& ranking, std::size_t top_count);

// Returns bounds on `current` minus `previous` for the addresses for which that can be positive.
[[nodiscard]] BoundedRanking subtract_ranking(const BoundedRanking& current,
                                              const BoundedRanking& previous);

}  // namespace trafmat
