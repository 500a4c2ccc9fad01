#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <vector>

namespace trafmat {

// Key i is the pair (high[i], low[i]). Each array is followed by kLinkPadding readable entries.
struct KeyPairs {
  const std::uint32_t* high = nullptr;
  const std::uint32_t* low = nullptr;
  std::size_t size = 0;
};

// Finds equal keys in unsorted arrays, fastest for a few thousand keys. Holds reusable scratch
// memory of up to 48 bytes per key.
class DuplicateFinder {
 public:
  // Optional steps that do a part of the next combine_values() early, while the caller waits for
  // memory. `expected_key_count` must be below 2^16. Each call of add_keys() passes a longer prefix
  // of the keys.
  void start_keys(std::size_t expected_key_count);
  void add_keys(KeyPairs keys);

  // Moves the sum of each key's values to its last occurrence and zeroes the others. Returns the
  // number of distinct keys. Takes O(keys.size) expected time.
  template <typename Value>
  std::size_t combine_values(KeyPairs keys, Value* __restrict values) {
    const std::size_t chained_count = chain_keys(keys);
    const std::uint32_t* const predecessors = predecessors_.data();
    const std::uint32_t no_index = keys.size <= UINT16_MAX ? UINT16_MAX : UINT32_MAX;
    std::size_t distinct_count = keys.size;
    for (std::size_t chained = 0; chained < chained_count; ++chained) {
      const std::uint32_t later = chained_indexes_[chained];
      const std::uint32_t high = keys.high[later];
      const std::uint32_t low = keys.low[later];
      std::uint32_t earlier = chained_predecessors_[chained];
      std::uint32_t difference = (keys.high[earlier] ^ high) | (keys.low[earlier] ^ low);
      // The minimum tests both ends of the search in one predictable branch.
      while (hide_value(std::min(difference, predecessors[earlier] ^ no_index)) != 0) [[unlikely]] {
        earlier = predecessors[earlier];
        difference = (keys.high[earlier] ^ high) | (keys.low[earlier] ^ low);
      }
      const std::uint32_t is_equal = hide_value(difference == 0 ? 1 : 0);
      const Value moved = values[earlier] * is_equal;
      values[earlier] -= moved;
      values[later] += moved;
      distinct_count -= is_equal;
    }
    return distinct_count;
  }

 private:
  // Prevents the compiler from turning arithmetic on `value` into an unpredictable branch.
  static std::uint32_t hide_value(std::uint32_t value) {
    asm("" : "+r"(value));
    return value;
  }

  // Finds the predecessor of each key: the previous key with the same hash, or the
  // maximum of the table's index type. Lists the keys that have one, and returns their number.
  std::size_t chain_keys(KeyPairs keys);

  std::vector<std::uint16_t> narrow_table_;
  std::vector<std::uint32_t> wide_table_;
  std::vector<std::uint32_t> predecessors_;
  std::vector<std::uint32_t> chained_indexes_;
  std::vector<std::uint32_t> chained_predecessors_;  // Makes store addresses available early.
  int hash_shift_ = 0;
  std::size_t max_key_count_ = 0;  // For which the current table is suitable.
  std::size_t added_key_count_ = 0;
};

}  // namespace trafmat
