// The top bits of a hash remainder select a bit. The first pass sets the bit of every entry. The
// bits that were set more than once are then cleared, so in the second pass a set bit identifies a
// singleton.
#include "query/execute/singleton_filter.h"

#include <algorithm>
#include <array>
#include <bit>
#include <utility>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "query/execute/singleton_filter.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "matrix/vector_ops-inl.h"

HWY_BEFORE_NAMESPACE();
namespace trafmat::HWY_NAMESPACE {
namespace {

constexpr WordTag kTag;
constexpr std::size_t kBatchSize = 512;

struct alignas(64) BatchArray : std::array<std::uint32_t, kBatchSize + kLinkPadding> {};

// In both functions, an entry's bit has the index entry >> shift.
HWY_INLINE Words get_word_indexes(Words entries, int shift) {
  return hn::ShiftRightSame(entries, shift + 5);
}
HWY_INLINE Words get_bits(Words entries, int shift) {
  return hn::Shl(hn::Set(kTag, 1), hn::And(hn::ShiftRightSame(entries, shift), hn::Set(kTag, 31)));
}

// Sets the bit of each entry, and appends the entry to `collisions` if that bit was set already.
//
// The loop over the bitmap only records the old words. A store whose address depended on them would
// keep the following cache misses from overlapping.
void mark_entries(std::span<const std::uint32_t> entries, int shift,
                  std::uint32_t* HWY_RESTRICT bitmap, std::vector<std::uint32_t>& collisions) {
  BatchArray indexes;
  BatchArray bits;
  BatchArray words;
  for (std::size_t begin = 0; begin < entries.size(); begin += kBatchSize) {
    const std::uint32_t* const batch = &entries[begin];
    const std::size_t size = std::min(kBatchSize, entries.size() - begin);
    for (std::size_t index = 0; index < size; index += hn::Lanes(kTag)) {
      const Words entry = hn::LoadU(kTag, batch + index);
      hn::Store(get_word_indexes(entry, shift), kTag, &indexes[index]);
      hn::Store(get_bits(entry, shift), kTag, &bits[index]);
    }
#pragma clang loop unroll_count(8)
    for (std::size_t index = 0; index < size; ++index) {
      std::uint32_t& word = bitmap[indexes[index]];
      words[index] = std::exchange(word, word | bits[index]);
    }
    const std::span collided =
        select_words(size, indexes.data(), [&](std::size_t index, WordMask in_range) HWY_ATTR {
          const WordMask was_set =
              hn::TestBit(hn::Load(kTag, &words[index]), hn::Load(kTag, &bits[index]));
          return MaskedWords{hn::LoadU(kTag, batch + index), hn::And(in_range, was_set)};
        });
    collisions.insert(collisions.end(), collided.begin(), collided.end());
  }
}

// As RankedKey::precedes.
HWY_INLINE WordMask match_preceding(Words addresses, Words values, RankedKey threshold) {
  const Words min_value = hn::Set(kTag, std::min<std::uint64_t>(threshold.value, UINT32_MAX));
  return hn::Or(
      hn::Gt(values, min_value),
      hn::And(hn::Eq(values, min_value), hn::Lt(addresses, hn::Set(kTag, threshold.key))));
}

// Offers the narrow entries whose bits are set to `ranker`, and keeps the others.
void rank_marked_entries(TotalsPartition& partition, int shift, const std::uint32_t* bitmap,
                         AxisRanker& ranker) {
  constexpr AddressTotals kMasks = NarrowEntry::kMaxTotals;
  const std::span<std::uint32_t> entries = partition.narrow;
  const Words first_hash = hn::Set(kTag, partition.first_hash);
  std::uint32_t* kept_end = entries.data();
  BatchArray words;
  BatchArray ranked;
  for (std::size_t begin = 0; begin < entries.size(); begin += kBatchSize) {
    const std::uint32_t* const batch = &entries[begin];
    const std::size_t size = std::min(kBatchSize, entries.size() - begin);
    for (std::size_t index = 0; index < size; index += hn::Lanes(kTag)) {
      const auto word_indexes = hn::BitCast(
          hn::RebindToSigned<WordTag>(), get_word_indexes(hn::LoadU(kTag, batch + index), shift));
      hn::Store(hn::GatherIndex(kTag, bitmap, word_indexes), kTag, &words[index]);
    }
    const RankedKey packet_threshold = ranker.by_packets.get_threshold();
    const RankedKey degree_threshold = ranker.by_degree.get_threshold();
    std::uint32_t* ranked_end = ranked.data();
    visit_vectors(size, [&](std::size_t index, WordMask in_range) HWY_ATTR {
      const Words entry = hn::LoadU(kTag, batch + index);
      const WordMask is_singleton =
          hn::TestBit(hn::Load(kTag, &words[index]), get_bits(entry, shift));
      const Words address =
          hn::Mul(hn::Or(hn::ShiftRight<NarrowEntry::kTotalsBits>(entry), first_hash),
                  hn::Set(kTag, invert_address_hash(1)));
      const Words packets = hn::And(hn::ShiftRight<std::bit_width(kMasks.degree)>(entry),
                                    hn::Set(kTag, kMasks.packets));
      const Words degree = hn::And(entry, hn::Set(kTag, kMasks.degree));
      const WordMask is_ranked =
          hn::And(hn::And(in_range, is_singleton),
                  hn::Or(match_preceding(address, packets, packet_threshold),
                         match_preceding(address, degree, degree_threshold)));
      append_selected(entry, hn::AndNot(is_singleton, in_range), kept_end);
      if (!hn::AllFalse(kTag, is_ranked)) [[unlikely]] {
        append_selected(entry, is_ranked, ranked_end);
      }
    });
    for (const std::uint32_t entry : std::span(ranked.data(), ranked_end)) {
      ranker.offer_address(
          invert_address_hash(partition.first_hash | NarrowEntry::get_remainder(entry)),
          NarrowEntry::get_totals(entry));
    }
  }
  partition.narrow = {entries.data(), kept_end};
}

}  // namespace
}  // namespace trafmat::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace trafmat {
namespace {

HWY_EXPORT(mark_entries);
HWY_EXPORT(rank_marked_entries);

constexpr std::uint32_t kWordBits = 32;

// Returns the logarithm of 32 bits per entry, or of as few as 4 if that would not fit the cache.
int choose_index_bits(std::size_t entry_count) {
  constexpr int kCacheSizeBits = 21;
  const int entry_bits = std::bit_width(entry_count * 3 / 4 | 1);
  return std::min(std::clamp(kCacheSizeBits, entry_bits + 2, entry_bits + 5), kHashRemainderBits);
}

}  // namespace

std::size_t SingletonFilter::rank_singletons(TotalsPartition& partition, AxisRanker& ranker) {
  const std::size_t entry_count = partition.narrow.size();
  const int index_bits = choose_index_bits(entry_count);
  const int shift = 32 - index_bits;
  bitmap_.assign((std::size_t{1} << index_bits) / kWordBits, 0);
  collisions_.clear();
  HWY_DYNAMIC_DISPATCH(mark_entries)(partition.narrow, shift, bitmap_.data(), collisions_);
  const auto clear_bit = [this](std::uint32_t index) {
    bitmap_[index / kWordBits] &= ~(1U << index % kWordBits);
  };
  for (const NarrowEntry::Word entry : collisions_) {
    clear_bit(entry >> shift);
  }
  for (const WideEntry::Word entry : partition.wide) {
    clear_bit(entry >> (64 - index_bits));
  }
  HWY_DYNAMIC_DISPATCH(rank_marked_entries)(partition, shift, bitmap_.data(), ranker);
  return entry_count - partition.narrow.size();
}

}  // namespace trafmat
#endif
