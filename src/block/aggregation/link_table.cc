#include "block/aggregation/link_table.h"

#include <algorithm>
#include <array>
#include <bit>
#include <utility>

#include "block/aggregation/header_scan.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "block/aggregation/link_table.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "matrix/vector_ops-inl.h"

HWY_BEFORE_NAMESPACE();
namespace trafmat::HWY_NAMESPACE {
namespace {

using Slot = TableEntry;  // Empty if its counts are 0.

constexpr std::size_t kStepSize = kMaxExtractedHeaderCount;
constexpr std::size_t kHeadersPerCacheLine = 64 / sizeof(PacketHeader);

// A slot counts modulo kCountModulus: the top bit of each byte is ignored. Each wraparound appends
// an entry of kCountModulus packets.
constexpr std::uint64_t kCountModulus = 128;
constexpr PackedSliceCounts kCountMask = (kCountModulus - 1) * 0x0101010101010101;

// Views of a Slot. Unlike Highway's, these compiler vector types have 16 bytes on every target.
using SlotWords [[gnu::vector_size(sizeof(Slot))]] = std::uint64_t;
using SlotBytes [[gnu::vector_size(sizeof(Slot))]] = std::uint8_t;

// Counts one packet and returns the slot's previous contents. `increment` has a 1 in the byte of
// the packet's slice.
HWY_INLINE SlotWords update_slot(std::byte* slot, LinkKey key, PackedSliceCounts increment) {
  const auto previous = load_unaligned<SlotWords>(slot);
  const SlotWords packet = {increment, key};
  const SlotWords is_equal = previous == packet;
  const SlotWords retained = previous & __builtin_shufflevector(is_equal, SlotWords{}, 1, 2);
  store_unaligned(slot, std::bit_cast<SlotBytes>(packet) + std::bit_cast<SlotBytes>(retained));
  return previous;
}

// The valid packets of up to kStepSize headers.
struct Step {
  alignas(64) std::array<LinkKey, kStepSize + kLinkPadding> keys;
  alignas(64) std::array<std::uint32_t, kStepSize + kLinkPadding> slot_offsets{};  // In bytes.
  std::size_t size = 0;
};

// Counts the packets of `step`, and stores the previous contents of their slots in
// `previous_slots`. Prefetches the slots of `next_step`, and one header per packet from
// `prefetch_address`.
//
// No store address depends on a loaded slot. Appending the evicted entries here would make the
// processor delay each load until the preceding comparison is complete.
HWY_NOINLINE void update_slots(const Step& step, const Step& next_step, PackedSliceCounts increment,
                               Slot* slots, Slot* previous_slots,
                               const PacketHeader* prefetch_address) {
  auto* const base = reinterpret_cast<std::byte*>(slots);
  const std::span<const LinkKey> keys(step.keys.data(), step.size);
  const auto count_packet = [&](std::size_t i) HWY_ATTR {
    prefetch_to_l2(base + next_step.slot_offsets[i]);
    store_unaligned(&previous_slots[i],
                    update_slot(base + step.slot_offsets[i], keys[i], increment));
  };
  std::size_t index = 0;
  for (; index + kHeadersPerCacheLine <= keys.size(); index += kHeadersPerCacheLine) {
    prefetch_to_l2(prefetch_address + index);
    HWY_UNROLL(7)
    for (std::size_t i = 0; i < kHeadersPerCacheLine; ++i) {
      count_packet(index + i);
    }
  }
  for (; index < keys.size(); ++index) {
    count_packet(index);
  }
}

// Collects entries for the buckets, so that the table and the buckets take turns in the L1 cache.
struct EntryBuffer {
  static constexpr std::size_t kCapacity = 1536;

  explicit EntryBuffer(EntryBuckets& output) : buckets(output) {}

  HWY_NOINLINE void flush_entries() {
    flushed_count += size;
    buckets.append_by_prefix({keys.data(), std::exchange(size, 0)}, slice_counts.data());
  }

  EntryBuckets& buckets;
  std::array<LinkKey, kCapacity + kLinkPadding> keys;
  std::array<PackedSliceCounts, kCapacity + kLinkPadding> slice_counts;
  std::size_t size = 0;
  std::size_t flushed_count = 0;
};

// Appends each slot's key with get_counts(index, keys, slice_counts), unless that is 0. Reads whole
// vectors of at most kStepSize `slots`.
template <typename Function>
HWY_INLINE void append_entries(std::span<const Slot> slots, EntryBuffer& entries,
                               Function get_counts) {
  const KeyTag d;
  const auto load_entries = [&](std::size_t i, auto) HWY_ATTR {
    Keys counts;
    Keys keys;
    hn::LoadInterleaved2(d, &slots[i].slice_counts, counts, keys);
    counts = get_counts(i, keys, counts & hn::Set(d, kCountMask));
    return EntryLanes{keys, counts, hn::Ne(counts, hn::Zero(d))};
  };
  entries.size += select_entries(slots.size(), &entries.keys[entries.size],
                                 &entries.slice_counts[entries.size], load_entries);
  if (entries.size + kStepSize > EntryBuffer::kCapacity) {
    entries.flush_entries();
  }
}

// Appends the packets that update_slots removed from the table by eviction or wraparound.
HWY_NOINLINE void append_removed_packets(const LinkKey* keys, std::span<const Slot> previous_slots,
                                         PackedSliceCounts increment, EntryBuffer& entries) {
  const KeyTag d;
  append_entries(
      previous_slots, entries, [&](std::size_t i, Keys previous_keys, Keys counts) HWY_ATTR {
        const Keys carries = (counts + hn::Set(d, increment)) & hn::Set(d, ~kCountMask);
        return hn::IfThenElse(hn::Eq(previous_keys, hn::Load(d, keys + i)), carries, counts);
      });
}

// Returns the number of entries that it appends to `buckets`.
std::size_t insert_headers(HeaderSpan headers, std::size_t slice_index, std::span<Slot> slots,
                           EntryBuckets& buckets, StatusCounts& status_counts) {
  EntryBuffer evicted(buckets);
  const PackedSliceCounts increment = PackedSliceCounts{1} << 8 * slice_index;
  std::array<Step, 2> steps;
  alignas(64) std::array<Slot, kStepSize + kLinkPadding> previous_slots;
  for (std::size_t index = 0; !headers.empty() || steps[index].size > 0; index ^= 1) {
    const Step& step = steps[index];
    Step& next_step = steps[index ^ 1];
    const std::size_t header_count = std::min(headers.size(), kStepSize);
    next_step.size =
        extract_valid_keys(headers.first(header_count), next_step.keys.data(), status_counts);
    hash_keys<Slot>({next_step.keys.data(), next_step.size}, slots.size(),
                    next_step.slot_offsets.data());

    std::fill_n(&previous_slots[step.size], hn::Lanes(KeyTag()), Slot{});
    update_slots(step, next_step, increment, slots.data(), previous_slots.data(),
                 headers.data() + LinkTable::kHeaderPrefetchDistance);
    append_removed_packets(step.keys.data(), {previous_slots.data(), step.size}, increment,
                           evicted);
    headers = headers.subspan(header_count);
  }
  evicted.flush_entries();
  return evicted.flushed_count;
}

// Appends a packet for each valid header.
void append_headers(HeaderSpan headers, std::size_t slice_index, PacketBuckets& buckets,
                    StatusCounts& status_counts) {
  constexpr std::size_t kHeaderCount = 128;  // Limits the burst of prefetches.
  std::array<LinkKey, kHeaderCount + kLinkPadding> keys;
  while (!headers.empty()) {
    const HeaderSpan step = headers.first(std::min(headers.size(), kHeaderCount));
    for (std::size_t index = 0; index < kHeaderCount; index += kHeadersPerCacheLine) {
      prefetch_to_l2(step.data() + LinkTable::kHeaderPrefetchDistance + index);
    }
    buckets.append_packets({keys.data(), extract_valid_keys(step, keys.data(), status_counts)},
                           slice_index);
    headers = headers.subspan(step.size());
  }
}

void append_all_slots(std::span<const Slot> slots, EntryBuckets& buckets) {
  EntryBuffer entries(buckets);
  for (std::size_t begin = 0; begin < slots.size(); begin += kStepSize) {
    append_entries(slots.subspan(begin, std::min(kStepSize, slots.size())), entries,
                   [](std::size_t, Keys, Keys counts) HWY_ATTR { return counts; });
  }
  entries.flush_entries();
}

}  // namespace
}  // namespace trafmat::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace trafmat {
namespace {

HWY_EXPORT(insert_headers);
HWY_EXPORT(append_headers);
HWY_EXPORT(append_all_slots);

constexpr std::size_t kPacketsPerSlot = 2;
constexpr std::size_t kMaxSlotCount = std::size_t{1} << 14;

// After a sample in which the table absorbs fewer than one packet in kMaxPacketsPerHit, it costs
// more than it saves, and some packets bypass it.
constexpr std::size_t kSamplePacketCount = 2048;
constexpr std::size_t kMaxPacketsPerHit = 16;
constexpr std::size_t kBypassPacketCount = std::size_t{1} << 17;

void append_as_packets(const EntryBuckets& entries, PacketBuckets& packets) {
  for (const ByteSpan chunk : entries.list_chunks().chunks) {
    for (auto [slice_counts, key] : get_elements<TableEntry>(chunk)) {
      while (slice_counts != 0) {
        const std::size_t slice_index = std::countr_zero(slice_counts) / 8;
        packets.append_packets({&key, 1}, slice_index);
        slice_counts -= PackedSliceCounts{1} << 8 * slice_index;
      }
    }
  }
}

void append_as_entries(const PacketBuckets& packets, EntryBuckets& entries) {
  const auto [chunks, bucket_bytes] = packets.list_chunks();
  auto chunk = chunks.begin();
  for (std::size_t bucket = 0; bucket < bucket_bytes.size(); ++bucket) {
    for (std::size_t byte_count = 0; byte_count < bucket_bytes[bucket]; ++chunk) {
      for (const PacketWord word : get_elements<PacketWord>(*chunk)) {
        const LinkKey key = PacketBuckets::get_key(word, packets.get_first_key(bucket));
        const PackedSliceCounts slice_counts = PackedSliceCounts{1} << 8 * (word % kMaxSliceCount);
        entries.append_by_prefix({&key, 1}, &slice_counts);
      }
      byte_count += chunk->size();
    }
  }
}

}  // namespace

LinkTable::LinkTable(std::size_t max_packet_count)
    : max_packet_count_(max_packet_count),
      slots_(std::min(std::bit_ceil(std::max(max_packet_count / kPacketsPerSlot, kLinkPadding)),
                      kMaxSlotCount)),
      evicted_(max_packet_count) {}

void LinkTable::add_headers(std::span<const PacketHeader> headers, std::size_t slice_index,
                            StatusCounts& status_counts) {
  if (bypass_count_ > 0) {
    bypass_count_ -= std::min(bypass_count_, headers.size());
    if (!bypassed_) {
      bypassed_.emplace(max_packet_count_);
    }
    HWY_DYNAMIC_DISPATCH(append_headers)(headers, slice_index, *bypassed_, status_counts);
    return;
  }
  const std::uint64_t previous_valid_count = status_counts[0];
  sampled_entry_count_ +=
      HWY_DYNAMIC_DISPATCH(insert_headers)(headers, slice_index, slots_, evicted_, status_counts);
  sampled_packet_count_ += status_counts[0] - previous_valid_count;
  table_packet_count_ += status_counts[0] - previous_valid_count;
  if (sampled_packet_count_ >= kSamplePacketCount) {
    const std::size_t hit_count = sampled_packet_count_ - std::exchange(sampled_entry_count_, 0);
    if (hit_count * kMaxPacketsPerHit < std::exchange(sampled_packet_count_, 0)) {
      bypass_count_ = kBypassPacketCount;
    }
  }
}

void LinkTable::load_slots() const {
  for (std::size_t index = 0; bypass_count_ == 0 && index < slots_.size();
       index += 64 / sizeof(TableEntry)) {
    static_cast<void>(*static_cast<const volatile LinkKey*>(&slots_[index].key));
  }
}

CountedPackets LinkTable::take_entries() && {
  HWY_DYNAMIC_DISPATCH(append_all_slots)(std::exchange(slots_, {}), evicted_);
  if (bypassed_ && bypassed_->count_entries() >= table_packet_count_) {
    append_as_packets(evicted_, *bypassed_);
    return std::move(*bypassed_);
  }
  if (bypassed_) {
    append_as_entries(*bypassed_, evicted_);
  }
  return std::move(evicted_);
}

}  // namespace trafmat
#endif
