#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace trafmat {

// The indexes of two consecutive occurrences of a key.
struct Duplicate {
  std::uint32_t earlier = 0;
  std::uint32_t later = 0;
};

// Finds equal keys in unsorted arrays, fastest for a few thousand keys. Holds reusable scratch
// memory of up to 56 bytes per key.
class DuplicateFinder {
 public:
  // Returns all duplicates in increasing order of `later`, valid until the next call. Takes
  // O(keys.size()) expected time.
  std::span<const Duplicate> find_duplicates(std::span<const std::uint64_t> keys);

  // Moves the sum of each key's values to its last occurrence and zeroes the others. Returns the
  // number of distinct keys.
  template <typename Value>
  std::size_t combine_values(std::span<const std::uint64_t> keys, Value* values) {
    const std::span<const Duplicate> duplicates = find_duplicates(keys);
    for (const auto [earlier, later] : duplicates) {
      values[later] += values[earlier];
      values[earlier] = {};
    }
    return keys.size() - duplicates.size();
  }

 private:
  std::vector<std::uint32_t> table_;
  std::uint32_t position_ = 1;
  std::vector<std::uint32_t> predecessors_;
  std::vector<std::uint32_t> chained_indexes_;
  std::vector<Duplicate> duplicates_;
};

}  // namespace trafmat
