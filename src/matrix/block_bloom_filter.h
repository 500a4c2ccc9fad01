#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>

#include "matrix/address_ranges.h"
#include "matrix/address_totals.h"

namespace trafmat {

// A Bloom filter over blocks of 2^kBlockShift projected addresses. Each table fits one 512-bit
// register, so probing it needs no memory access.
struct BlockBloomFilter {
  using Table = std::array<std::uint32_t, 16>;
  static constexpr int kBlockShift = 18;
  static constexpr int kTableCount = 3;
  static constexpr std::size_t kMaxListedRangeCount = 3;

  // Each table is indexed by its own 9 bits of hash_address(block).
  [[nodiscard]] static constexpr int get_hash_shift(int table_index) {
    return 23 - 9 * table_index;
  }

  void insert_range(AddressRange range) {
    if (range_count++ < kMaxListedRangeCount) {
      std::fill(listed_ranges.begin() + range_count - 1, listed_ranges.end(), range);
    }
    constexpr std::uint32_t kSaturatingBlockCount = 1024;
    const std::uint32_t first_block = range.first >> kBlockShift;
    const std::uint32_t last_block = range.last >> kBlockShift;
    for (int index = 0; index < kTableCount; ++index) {
      Table& table = tables[index];
      if (last_block - first_block >= kSaturatingBlockCount) {
        table.fill(UINT32_MAX);
        continue;
      }
      for (std::uint32_t block = first_block; block <= last_block; ++block) {
        const std::uint32_t bit = hash_address(block) >> get_hash_shift(index);
        table[bit / 32 % table.size()] |= 1U << bit % 32;
      }
    }
  }

  AddressProjection projection;
  std::array<Table, kTableCount> tables = {};
  // The first ranges, with the last one repeated. Comparing so few is faster than the tables.
  std::array<AddressRange, kMaxListedRangeCount> listed_ranges = {};
  std::size_t range_count = 0;
};

}  // namespace trafmat
