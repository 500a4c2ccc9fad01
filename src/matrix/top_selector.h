#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

namespace trafmat {

struct RankedKey {
  std::uint64_t key = 0;
  std::uint64_t value = 0;

  // The ranking order: value descending, then key ascending.
  [[nodiscard]] bool precedes(RankedKey other) const {
    return (__uint128_t{value} << 64 | other.key) > (__uint128_t{other.value} << 64 | key);
  }
  bool operator==(const RankedKey&) const = default;
};

// Keeps the first `top_count` entries of a stream in ranking order, in O(1) amortized time per
// entry and O(top_count) memory. Keys must be distinct. Entries with value 0 are ignored.
class TopSelector {
 public:
  // `top_count` must be positive.
  explicit TopSelector(std::size_t top_count) : top_count_(top_count) {}

  void offer_entry(RankedKey entry) {
    if (entry.precedes(threshold_)) [[unlikely]] {
      insert_entry(entry);
    }
  }

  // Only entries that precede the threshold can still be selected.
  [[nodiscard]] RankedKey get_threshold() const { return threshold_; }

  // Returns an empty selector with this one's threshold, for a parallel job whose result will be
  // passed to merge_selector().
  [[nodiscard]] TopSelector fork_selector() const;
  void merge_selector(const TopSelector& other);

  // Returns the selected entries in ranking order.
  [[nodiscard]] std::vector<RankedKey> get_sorted_entries() const;
  // Returns the selected entries in unspecified order.
  [[nodiscard]] std::vector<RankedKey> get_entries() const;

 private:
  void insert_entry(RankedKey entry);
  void discard_excess_entries();

  std::size_t top_count_;
  RankedKey threshold_;
  std::vector<RankedKey> entries_;  // Fewer than 2 * top_count_.
};

}  // namespace trafmat
