#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "matrix/address_ranges.h"
#include "matrix/address_totals.h"
#include "matrix/layer.h"

// The marginals of a layer are the totals of all its rows and columns. They add up over layers,
// except that a link in several layers adds to a degree once per layer.
namespace trafmat {

// Partial totals as parallel arrays. The entries of an address add up, modulo 2^64.
struct AddressEntries {
  std::vector<AddressHash> hashes;
  std::vector<AddressTotals> totals;

  void append_entry(AddressHash hash, AddressTotals entry_totals) {
    hashes.push_back(hash);
    totals.push_back(entry_totals);
  }
  void append_entries(const AddressEntries& other);
  void add_batch(const AddressBatch& batch);
  // Leaves one entry per address whose totals are not zero.
  void combine_entries();
};

// The light entries of the buckets before some bucket. Each sum is modulo 2^32.
struct BucketPrefix {
  std::uint32_t entry_count = 0;
  std::uint32_t packets = 0;
  std::uint32_t degree = 0;
};

// The totals of an address are the sum of its heavy entry, if any, and its light entries. Heavy
// entries are few and large. Light ones take 4 bytes and are grouped into buckets by the top bits
// of the hash. Immutable.
class AxisMarginals {
 public:
  static constexpr int kMinBucketBits = 12;
  static constexpr int kMaxBucketBits = 17;

  // `layer` must be in memory and have fewer than 2^kPackedDegreeBits links. `packet_count` only
  // decides which entries are heavy. Takes O(links) time, and 8 bytes per link of scratch memory.
  AxisMarginals(const Layer& layer, Axis axis, std::uint64_t packet_count);

  [[nodiscard]] const AddressEntries& get_heavy_entries() const { return heavy_entries_; }
  [[nodiscard]] int get_bucket_bits() const { return bucket_bits_; }
  [[nodiscard]] std::uint32_t get_light_degree() const { return prefixes_.back().degree; }
  [[nodiscard]] std::size_t get_memory_bytes() const;

  // `sums` has one more element than a power of two of buckets, at most 2^get_bucket_bits().
  void add_bucket_prefixes(std::span<BucketPrefix> sums) const;

  // Takes time in proportion to the entries of the buckets that `hashes` overlaps.
  void append_light_entries(const AddressRangeSet& hashes, AddressEntries& output) const;

 private:
  void sort_light_entries(std::span<const AddressHash> hashes,
                          std::span<const std::uint32_t> totals);

  AddressEntries heavy_entries_;
  int bucket_bits_ = kMinBucketBits;
  std::vector<BucketPrefix> prefixes_;  // One per bucket, and one for the end.
  // From the top: the hash without its top kMinBucketBits, 10 bits of packets and 2 of degree.
  std::vector<std::uint32_t> light_entries_;
};

struct Marginals {
  // Has the requirements of AxisMarginals.
  explicit Marginals(const LayerPtr& layer);

  [[nodiscard]] std::size_t get_memory_bytes() const {
    return axes[kSourceAxis].get_memory_bytes() + axes[kDestinationAxis].get_memory_bytes();
  }

  LinkTotals links;
  PerAxis<AxisMarginals> axes;
};

}  // namespace trafmat
