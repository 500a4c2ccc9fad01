// Probes a BlockBloomFilter. Included once per target.
#if defined(TRAFMAT_MATRIX_BLOCK_BLOOM_FILTER_INL_H_) == defined(HWY_TARGET_TOGGLE)
#ifdef TRAFMAT_MATRIX_BLOCK_BLOOM_FILTER_INL_H_
#undef TRAFMAT_MATRIX_BLOCK_BLOOM_FILTER_INL_H_
#else
#define TRAFMAT_MATRIX_BLOCK_BLOOM_FILTER_INL_H_
#endif

#include <hwy/highway.h>

#include "matrix/block_bloom_filter.h"
#include "matrix/vector_ops-inl.h"

HWY_BEFORE_NAMESPACE();
namespace trafmat::HWY_NAMESPACE {

HWY_API Words project_addresses(Words addresses, AddressProjection projection) {
  const WordTag d;
  return hn::Mul(hn::And(addresses, hn::Set(d, projection.prefix_mask)),
                 hn::Set(d, projection.multiplier));
}

// For a filter that lists all its ranges, and has at least one.
class RangeProbe {
 public:
  HWY_INLINE explicit RangeProbe(const BlockBloomFilter& filter)
      : ranges_(filter.listed_ranges), projection_(filter.projection) {}

  [[nodiscard]] HWY_INLINE WordMask match_addresses(Words addresses) const {
    const WordTag d;
    const Words values = project_addresses(addresses, projection_);
    WordMask is_rejected = hn::FirstN(d, hn::Lanes(d));
    for (const auto [first, last] : ranges_) {
      is_rejected = hn::And(is_rejected,
                            hn::Gt(hn::Sub(values, hn::Set(d, first)), hn::Set(d, last - first)));
    }
    return hn::Not(is_rejected);
  }

 private:
  decltype(BlockBloomFilter::listed_ranges) ranges_;
  AddressProjection projection_;
};

// For a filter without ranges. The compiler removes the unpacking of its addresses.
struct EmptyProbe {
  [[nodiscard]] HWY_INLINE static WordMask match_addresses(Words /*addresses*/) {
    return hn::FirstN(WordTag(), 0);
  }
};

class BloomProbe {
 public:
  HWY_INLINE explicit BloomProbe(const BlockBloomFilter& filter)
      : first_(load_table(filter.tables[0])),
        second_(load_table(filter.tables[1])),
        third_(load_table(filter.tables[2])),
        projection_(filter.projection) {}

  [[nodiscard]] HWY_INLINE WordMask match_addresses(Words addresses) const {
    const WordTag d;
    const Words blocks =
        hn::ShiftRight<BlockBloomFilter::kBlockShift>(project_addresses(addresses, projection_));
    const Words hashes = hn::Mul(blocks, hn::Set(d, kAddressMultiplier));
    const Words bits =
        hn::And(hn::And(probe_table<0>(first_, hashes), probe_table<1>(second_, hashes)),
                probe_table<2>(third_, hashes));
    return hn::TestBit(bits, hn::Set(d, 1));
  }

 private:
  // Folds `table` into one vector, which only adds false positives.
  static HWY_INLINE Words load_table(const BlockBloomFilter::Table& table) {
    const WordTag d;
    Words words = hn::Zero(d);
    for (std::size_t index = 0; index < table.size(); index += hn::Lanes(d)) {
      words = hn::Or(words, hn::LoadU(d, &table[index]));
    }
    return words;
  }

  // Returns, in bit 0 of each lane, the bit of table kIndex for that lane's hash.
  template <int kIndex>
  static HWY_INLINE Words probe_table(Words table, Words hashes) {
    constexpr int kShift = BlockBloomFilter::get_hash_shift(kIndex);
    const WordTag d;
    const Words lanes = hn::And(hn::ShiftRight<kShift + 5>(hashes), hn::Set(d, hn::Lanes(d) - 1));
    return hn::Shr(hn::TableLookupLanes(table, hn::IndicesFromVec(d, lanes)),
                   hn::And(hn::ShiftRight<kShift>(hashes), hn::Set(d, 31)));
  }

  Words first_;
  Words second_;
  Words third_;
  AddressProjection projection_;
};

// Returns visit(probe) for the fastest probe of `filter`.
template <typename Visitor>
HWY_INLINE auto visit_probe(const BlockBloomFilter& filter, Visitor visit) {
  if (filter.range_count == 0) {
    return visit(EmptyProbe());
  }
  return filter.range_count <= BlockBloomFilter::kMaxListedRangeCount ? visit(RangeProbe(filter))
                                                                      : visit(BloomProbe(filter));
}

}  // namespace trafmat::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
