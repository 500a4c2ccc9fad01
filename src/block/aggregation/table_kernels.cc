#include "block/aggregation/table_kernels.h"

#include <algorithm>
#include <array>
#include <bit>
#include <utility>

#include "block/codec/scalar_loop.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "block/aggregation/table_kernels.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "matrix/vector_ops-inl.h"

HWY_BEFORE_NAMESPACE();
namespace trafmat::HWY_NAMESPACE {
namespace {

using Slot = TableEntry;

constexpr std::size_t kStepSize = kMaxExtractedHeaderCount;
constexpr std::size_t kGroupSize = 8;  // Scalar loops are unrolled by this number.
constexpr std::size_t kHeadersPerCacheLine = 64 / sizeof(PacketHeader);

// Each wraparound of a count appends an entry of this many packets.
constexpr std::uint64_t kCountModulus = 128;
constexpr std::uint64_t kLowBits = 0x0101010101010101;
constexpr std::uint64_t kCountMask = (kCountModulus - 1) * kLowBits;

// Views of a Slot. Unlike Highway's, these compiler vector types have 16 bytes on every target.
using SlotWords [[gnu::vector_size(sizeof(Slot))]] = std::uint64_t;
using SlotBytes [[gnu::vector_size(sizeof(Slot))]] = std::uint8_t;

template <typename T, std::size_t kCapacity = kStepSize>
struct alignas(64) PaddedArray : std::array<T, kCapacity + kLinkPadding> {};

// The valid packets of up to kStepSize headers.
struct Step {
  PaddedArray<LinkKey> keys;
  PaddedArray<std::uint64_t> slot_offsets;  // In bytes.
  std::size_t size;
  const PacketHeader* prefetch_address;  // One header per packet is prefetched from here.
};

// Returns, in the high half of each lane, the sum of the products of its halves with those of
// `factors`, modulo 2^32.
HWY_INLINE Keys multiply_halves(Keys values, std::uint64_t factors) {
  const KeyTag d;
#if HWY_TARGET == HWY_SCALAR
  const std::uint64_t value = hn::GetLane(values);
  return hn::Set(d, (value * factors + (value >> 32) * (factors >> 32)) << 32);
#else
  const hn::Repartition<std::uint32_t, KeyTag> half_tag;
  const Keys products =
      hn::BitCast(d, hn::BitCast(half_tag, values) * hn::BitCast(half_tag, hn::Set(d, factors)));
  return products + hn::ShiftLeft<32>(products);
#endif
}

// Accesses a multiple of kGroupSize elements of both arrays.
HWY_INLINE void find_slots(std::span<const LinkKey> keys, std::size_t slot_count,
                           std::uint64_t* slot_offsets) {
  const KeyTag d;
  const int shift = 64 - std::countr_zero(slot_count * sizeof(Slot));
  const Keys offset_mask = hn::Set(d, ~(sizeof(Slot) - 1));
  for (std::size_t i = 0; i < round_up(keys.size(), kGroupSize); i += hn::Lanes(d)) {
    const Keys hashes = multiply_halves(hn::LoadU(d, keys.data() + i), 0x85EBCA6B'9E3779B1);
    hn::Store(hn::ShiftRightSame(hashes, shift) & offset_mask, d, slot_offsets + i);
  }
}

// Consumes up to kStepSize `headers`.
HWY_INLINE void read_step(HeaderSpan& headers, const SliceOutput& output, Step& step) {
  const std::size_t header_count = std::min(headers.size(), kStepSize);
  step.size =
      extract_valid_keys(headers.first(header_count), step.keys.data(), output.status_counts);
  step.prefetch_address = headers.data() + kHeaderPrefetchDistance;
  find_slots({step.keys.data(), step.size}, output.slots.size(), step.slot_offsets.data());
  headers = headers.subspan(header_count);
}

// Counts one packet and returns the slot's previous contents. `increment` has a 1 in the byte of
// the packet's slice.
HWY_INLINE SlotWords update_slot(std::byte* slot, LinkKey key, std::uint64_t increment) {
  const auto previous = load_unaligned<SlotWords>(slot);
  const SlotWords packet = {increment, key};
  const SlotWords is_equal = previous == packet;
  const SlotWords retained = previous & __builtin_shufflevector(is_equal, SlotWords{}, 1, 2);
  store_unaligned(slot, std::bit_cast<SlotBytes>(packet) + std::bit_cast<SlotBytes>(retained));
  return previous;
}

// Counts the packets of `step`, and stores the previous contents of their slots in
// `previous_slots`.
//
// No store address depends on a loaded slot. Appending the evicted entries here would make the
// processor delay each load until the preceding comparison is complete.
HWY_NOINLINE void update_slots(const Step& step, std::uint64_t increment, Slot* slots,
                               Slot* previous_slots) {
  const PacketHeader* const prefetch_address = step.prefetch_address;
  auto* const base = reinterpret_cast<std::byte*>(slots);
  const std::size_t size = step.size;
  const auto count_packet = [&](std::size_t i) HWY_ATTR {
    store_unaligned(&previous_slots[i],
                    update_slot(base + step.slot_offsets[i], step.keys[i], increment));
  };
  std::size_t index = 0;
  for (; index + kHeadersPerCacheLine <= size; index += kHeadersPerCacheLine) {
    prefetch_to_l2(prefetch_address + index);
    HWY_UNROLL(7)
    for (std::size_t i = 0; i < kHeadersPerCacheLine; ++i) {
      count_packet(index + i);
    }
  }
  for (; index < size; ++index) {
    count_packet(index);
  }
}

// Collects entries for the buckets, so that the table and the buckets take turns in the L1 cache.
struct EntryBuffer {
  static constexpr std::size_t kCapacity = 1024;

  explicit EntryBuffer(CountedPackets& output) : packets(output) {}

  // Entries of one packet become words, which halves the bytes of most.
  HWY_NOINLINE void flush_entries() {
    const KeyTag d;
    PaddedArray<LinkKey, kCapacity> single_keys;
    PaddedArray<PacketWord, kCapacity> words;
    const auto is_single = [=](Keys counts) HWY_ATTR {
      const Keys other_bits = counts & ((counts - hn::Set(d, 1)) | hn::Set(d, ~kLowBits));
      return hn::Eq(other_bits, hn::Zero(d));
    };
    const std::size_t single_count = select_entries(
        size, single_keys.data(), words.data(), [&](std::size_t i, auto in_range) HWY_ATTR {
          const Keys key = hn::Load(d, &keys[i]);
          const Keys counts = hn::Load(d, &slice_counts[i]);
          // Multiplying by 2^(8 * i) moves byte 3 - i of a constant to the top.
          const Keys slices = hn::ShiftRight<56>(multiply_halves(counts, 0x04050607'00010203));
          return EntryLanes{key, hn::ShiftLeft<kSliceIndexBits>(key) | slices,
                            hn::And(in_range, is_single(counts))};
        });
    const std::size_t sum_count = select_entries(
        size, keys.data(), slice_counts.data(), [&](std::size_t i, auto in_range) HWY_ATTR {
          const Keys counts = hn::Load(d, &slice_counts[i]);
          return EntryLanes{hn::Load(d, &keys[i]), counts, hn::AndNot(is_single(counts), in_range)};
        });
    packets.singles.append_words({single_keys.data(), single_count}, words.data());
    packets.sums.append_by_prefix({keys.data(), sum_count}, slice_counts.data());
    size = 0;
  }

  CountedPackets& packets;
  PaddedArray<LinkKey, kCapacity> keys;
  PaddedArray<std::uint64_t, kCapacity> slice_counts;
  std::size_t size = 0;
};

// Appends each slot's key with get_counts(index, keys, slice_counts, in_range), unless that is 0.
// Reads whole vectors of at most kStepSize `slots`.
template <typename Function>
HWY_INLINE void append_entries(std::span<const Slot> slots, EntryBuffer& entries,
                               Function get_counts) {
  const KeyTag d;
  const auto load_entries = [&](std::size_t i, auto in_range) HWY_ATTR {
    Keys counts;
    Keys keys;
    hn::LoadInterleaved2(d, &slots[i].slice_counts, counts, keys);
    counts = get_counts(i, keys, counts & hn::Set(d, kCountMask), in_range);
    return EntryLanes{keys, counts, hn::AndNot(hn::Eq(counts, hn::Zero(d)), in_range)};
  };
  entries.size += select_entries(slots.size(), &entries.keys[entries.size],
                                 &entries.slice_counts[entries.size], load_entries);
  if (entries.size + kStepSize > EntryBuffer::kCapacity) {
    entries.flush_entries();
  }
}

// Appends the packets that update_slots removed from the table by eviction or wraparound. Returns
// the number of misses.
HWY_NOINLINE std::size_t append_removed_packets(const Step& step, const Slot* previous_slots,
                                                std::uint64_t increment, EntryBuffer& entries) {
  const KeyTag d;
  Keys hit_counts = hn::Zero(d);
  append_entries({previous_slots, step.size}, entries,
                 [&](std::size_t i, Keys previous_keys, Keys counts, auto in_range) HWY_ATTR {
                   const auto is_hit =
                       hn::And(in_range, hn::Eq(previous_keys, hn::Load(d, &step.keys[i])));
                   hit_counts = hn::IfThenElse(is_hit, hit_counts + hn::Set(d, 1), hit_counts);
                   const Keys carries = (counts + hn::Set(d, increment)) & hn::Set(d, ~kCountMask);
                   return hn::IfThenElse(is_hit, carries, counts);
                 });
  return step.size - hn::GetLane(hn::SumOfLanes(d, hit_counts));
}

std::size_t insert_with_eviction(HeaderSpan headers, const SliceOutput& output) {
  const std::uint64_t increment = std::uint64_t{1} << 8 * output.slice_index;
  EntryBuffer evicted(output.packets);
  Step step;
  PaddedArray<Slot> previous_slots;
  std::size_t miss_count = 0;
  while (!headers.empty()) {
    read_step(headers, output, step);
    update_slots(step, increment, output.slots.data(), previous_slots.data());
    miss_count += append_removed_packets(step, previous_slots.data(), increment, evicted);
  }
  evicted.flush_entries();
  return miss_count;
}

HWY_NOINLINE void load_resident_keys(const Step& step, const Slot* slots, LinkKey* resident_keys) {
  const auto* const base = reinterpret_cast<const std::byte*>(&slots->key);
  const PacketHeader* const prefetch_address = step.prefetch_address;
  const std::size_t size = step.size;
#pragma clang loop vectorize(disable) unroll(disable)  // Gather instructions are slower.
  for (std::size_t begin = 0; begin < size; begin += kGroupSize) {
    prefetch_to_l2(prefetch_address + begin);
    HWY_UNROLL(8)
    for (std::size_t i = 0; i < kGroupSize; ++i) {
      resident_keys[begin + i] = load_unaligned<LinkKey>(base + step.slot_offsets[begin + i]);
    }
  }
}

// Stores the keys of the packets whose link is not resident, and returns their number.
HWY_NOINLINE std::size_t select_misses(const Step& step, const LinkKey* resident_keys,
                                       LinkKey* miss_keys, std::uint64_t* hit_offsets) {
  const KeyTag d;
  LinkKey* miss_end = miss_keys;
  transform_vectors<KeyTag>(
      step.size,
      [&](std::size_t i, auto in_range) HWY_ATTR {
        const Keys keys = hn::Load(d, &step.keys[i]);
        return EntryLanes{keys, hn::Load(d, &step.slot_offsets[i]),
                          hn::And(in_range, hn::Ne(keys, hn::Load(d, resident_keys + i)))};
      },
      [&](const EntryLanes& lanes) HWY_ATTR {
        hn::StoreU(compress_lanes(lanes.keys, lanes.mask), d, miss_end);
        hn::StoreU(compress_lanes(lanes.values, hn::Not(lanes.mask)), d, hit_offsets);
        const std::size_t miss_count = hn::CountTrue(d, lanes.mask);
        miss_end += miss_count;
        hit_offsets += hn::Lanes(d) - miss_count;
      });
  return miss_end - miss_keys;
}

// The attribute keeps the caller's loop short.
[[clang::preserve_most]] HWY_NOINLINE void flush_slot(Slot& slot, EntryBuckets& sums) {
  sums.append_by_prefix({&slot.key, 1}, &slot.slice_counts);
  slot.slice_counts = 0;
}

HWY_NOINLINE void count_hits(std::span<const std::uint64_t> slot_offsets,
                             const SliceOutput& output) {
  Slot* const slots = output.slots.data();
  auto* const base = reinterpret_cast<std::uint8_t*>(&slots->slice_counts) + output.slice_index;
  const auto count_hit = [&](std::size_t offset) {
    if (++base[offset] >= kCountModulus) [[unlikely]] {
      flush_slot(slots[offset / sizeof(Slot)], output.packets.sums);
    }
  };
  visit_indexes(slot_offsets.size(), [&](std::size_t i) { count_hit(slot_offsets[i]); });
}

// Makes the first of `keys` resident, unless the link in the slot has a count in this slice or the
// previous one. Reads kGroupSize keys.
HWY_NOINLINE void admit_keys(std::span<const LinkKey> keys, const SliceOutput& output) {
  keys = keys.first(std::min(keys.size(), kGroupSize));
  PaddedArray<std::uint64_t, kGroupSize> slot_offsets;
  find_slots(keys, output.slots.size(), slot_offsets.data());
  const std::uint64_t old_mask =
      ~(UINT64_MAX << 8 * (std::max<std::size_t>(output.slice_index, 1) - 1));
  for (std::size_t i = 0; i < keys.size(); ++i) {
    Slot& slot = output.slots[slot_offsets[i] / sizeof(Slot)];
    if (slot.slice_counts - 1 < old_mask) [[unlikely]] {  // It has counts, and all are old.
      flush_slot(slot, output.packets.sums);
    }
    const LinkKey key = keys[i];
    const LinkKey resident_key = slot.key;
    slot.key = __builtin_unpredictable(slot.slice_counts == 0) ? key : resident_key;
  }
}

HWY_NOINLINE void append_singles(std::span<const LinkKey> keys, const SliceOutput& output) {
  output.packets.singles.append_packets(keys, output.slice_index);
}

// Each stage is a loop of its own, so that no store address depends on a key comparison.
std::size_t insert_with_admission(HeaderSpan headers, const SliceOutput& output) {
  constexpr std::size_t kMissCapacity = 6 * kStepSize;  // See EntryBuffer.
  PaddedArray<LinkKey, kMissCapacity> miss_keys;
  std::size_t buffered_count = 0;
  std::size_t total_miss_count = 0;
  Step step;
  PaddedArray<LinkKey> resident_keys;
  PaddedArray<std::uint64_t> hit_offsets;
  while (!headers.empty()) {
    read_step(headers, output, step);
    load_resident_keys(step, output.slots.data(), resident_keys.data());
    LinkKey* const misses = &miss_keys[buffered_count];
    const std::size_t miss_count =
        select_misses(step, resident_keys.data(), misses, hit_offsets.data());
    count_hits({hit_offsets.data(), step.size - miss_count}, output);
    admit_keys({misses, miss_count}, output);
    total_miss_count += miss_count;
    buffered_count += miss_count;
    if (headers.empty() || buffered_count + kStepSize > kMissCapacity) {
      append_singles({miss_keys.data(), std::exchange(buffered_count, 0)}, output);
    }
  }
  return total_miss_count;
}

void append_headers(HeaderSpan headers, const SliceOutput& output) {
  constexpr std::size_t kHeaderCount = 128;  // Limits the burst of prefetches.
  PaddedArray<LinkKey, kHeaderCount> keys;
  while (!headers.empty()) {
    const HeaderSpan step = headers.first(std::min(headers.size(), kHeaderCount));
    for (std::size_t index = 0; index < kHeaderCount; index += kHeadersPerCacheLine) {
      prefetch_to_l2(step.data() + kHeaderPrefetchDistance + index);
    }
    append_singles({keys.data(), extract_valid_keys(step, keys.data(), output.status_counts)},
                   output);
    headers = headers.subspan(step.size());
  }
}

void mask_counts(std::span<Slot> slots, std::uint64_t mask) {
  for (Slot& slot : slots) {
    store_unaligned(&slot, load_unaligned<SlotWords>(&slot) & SlotWords{mask, UINT64_MAX});
  }
}

void mask_top_bits(std::span<Slot> slots) { mask_counts(slots, kCountMask); }

void flush_all_slots(std::span<Slot> slots, CountedPackets& packets) {
  EntryBuffer entries(packets);
  for (std::size_t begin = 0; begin < slots.size(); begin += kStepSize) {
    const std::span step = slots.subspan(begin, std::min(kStepSize, slots.size() - begin));
    append_entries(step, entries,
                   [](std::size_t, Keys, Keys counts, auto) HWY_ATTR { return counts; });
    mask_counts(step, 0);
  }
  entries.flush_entries();
}

}  // namespace
}  // namespace trafmat::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace trafmat {

HWY_EXPORT(insert_with_eviction);
HWY_EXPORT(insert_with_admission);
HWY_EXPORT(append_headers);
HWY_EXPORT(mask_top_bits);
HWY_EXPORT(flush_all_slots);

std::size_t count_with_eviction(HeaderSpan headers, const SliceOutput& output) {
  return HWY_DYNAMIC_DISPATCH(insert_with_eviction)(headers, output);
}

std::size_t count_with_admission(HeaderSpan headers, const SliceOutput& output) {
  return HWY_DYNAMIC_DISPATCH(insert_with_admission)(headers, output);
}

void count_without_table(HeaderSpan headers, const SliceOutput& output) {
  HWY_DYNAMIC_DISPATCH(append_headers)(headers, output);
}

void clear_top_bits(std::span<TableEntry> slots) { HWY_DYNAMIC_DISPATCH(mask_top_bits)(slots); }

void flush_slots(std::span<TableEntry> slots, CountedPackets& packets) {
  HWY_DYNAMIC_DISPATCH(flush_all_slots)(slots, packets);
}

}  // namespace trafmat
#endif
