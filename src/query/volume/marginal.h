#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "common/packet_details.h"
#include "common/result.h"
#include "common/summary.h"
#include "matrix/top_selector.h"
#include "query/volume/volume_selection.h"

// A *marginal* has the totals of one volume by source, destination or service. Unlike counts of
// links, these add up over any layers, feeds and tiles.
namespace trafmat {

struct VolumeTotals {
  [[nodiscard]] std::uint64_t get_value(Weight weight) const {
    return weight == Weight::kBytes ? byte_count : packet_count;
  }
  VolumeTotals& operator+=(VolumeTotals other) {
    packet_count += other.packet_count;
    byte_count += other.byte_count;
    return *this;
  }
  bool operator==(const VolumeTotals&) const = default;

  std::uint64_t packet_count = 0;
  std::uint64_t byte_count = 0;
};

// The key is an address, the first address of a prefix, or a ServiceKey.
struct KeyedVolume {
  bool operator==(const KeyedVolume&) const = default;

  std::uint64_t key = 0;
  VolumeTotals totals;
};

// Immutable, and has fewer than 2^32 packets.
class Marginal {
 public:
  // Enough for rankings of kStoredTopCount.
  static constexpr std::size_t kCachedCandidateCount = 400;

  // Selecting from this many entries would take longer than adding them all.
  static constexpr std::size_t kMaxFullyListedCount = 4 * kCachedCandidateCount;

  struct Candidates {
    std::vector<RankedKey> keys;  // Unordered. If `bound` is 0, a key can have several addends.
    std::uint64_t bound = 0;      // The other keys have at most this value, and these have more.
  };

  // From the most significant bit: a bijective hash of the key, the bytes and the packets.
  using Entry = __uint128_t;

  // `entries` may repeat a key, and be in any order.
  Marginal(std::span<const Entry> entries, Weight weight);

  // Counts a key once for each of its entries.
  [[nodiscard]] std::size_t get_key_count() const { return bucket_begins_.back(); }
  [[nodiscard]] std::uint64_t get_byte_count() const { return byte_count_; }
  [[nodiscard]] std::size_t get_memory_bytes() const;

  // Returns at most max(`count`, kMaxFullyListedCount) keys. Takes O(get_key_count()) time if
  // `count` exceeds kCachedCandidateCount.
  [[nodiscard]] std::shared_ptr<const Candidates> find_candidates(std::size_t count) const;

  // Whether even the largest keys are close to the bound of the candidates, as in a flood.
  [[nodiscard]] bool is_flat() const;

  // Adds the totals of each element's key to it. Takes O(1) expected time for each.
  void add_totals(std::span<KeyedVolume> sums) const;

  // Returns one of `page_count` disjoint sets of keys, which are the same in every marginal and
  // have similar sizes. `page_count` is at most 2^kServiceKeyBits. A key can occur repeatedly.
  [[nodiscard]] std::vector<KeyedVolume> read_page(std::uint64_t page_index,
                                                   std::uint64_t page_count) const;

 private:
  [[nodiscard]] std::size_t find_bucket(std::uint64_t hash) const;
  // `bucket_values` has the sum of the values of each bucket.
  [[nodiscard]] Candidates select_candidates(std::span<const std::uint64_t> bucket_values,
                                             std::size_t count) const;

  std::unique_ptr<Entry[]> entries_;          // Grouped by a prefix of the hash.
  std::vector<std::uint32_t> bucket_begins_;  // Followed by the end of the last bucket.
  // Most lookups are of keys of other feeds. Each key sets one bit of its bucket's element.
  std::vector<std::uint16_t> bucket_filters_;
  Weight weight_;
  std::shared_ptr<const Candidates> candidates_;
  std::uint64_t byte_count_ = 0;
};

using MarginalPtr = std::shared_ptr<const Marginal>;

// The peak memory of compute_marginals().
[[nodiscard]] std::size_t estimate_marginal_bytes(std::size_t entry_count,
                                                  std::size_t dimension_count);

// Returns the marginal of each dimension, for the filters, the grouping and the weight of
// `options`, in one pass. Each 2^32 packets begin a further such group of marginals. `coverage` is
// as for VolumeSelection. Takes O(entries) expected time.
Result<std::vector<MarginalPtr>> compute_marginals(const VolumePtr& volume,
                                                   const QueryOptions& options,
                                                   std::span<const Dimension> dimensions,
                                                   VolumeCoverage* coverage);

}  // namespace trafmat
