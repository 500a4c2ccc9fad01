#include "block/volume/volume_counter.h"

#include <algorithm>
#include <array>
#include <bit>
#include <utility>

#include "block/aggregation/table_kernels.h"
#include "block/codec/scalar_loop.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "block/volume/volume_counter.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "block/aggregation/header_scan-inl.h"

HWY_BEFORE_NAMESPACE();
namespace trafmat::HWY_NAMESPACE {
namespace {

using Slot = VolumeCounter::Slot;

constexpr std::size_t kStepSize = 256;

// The fields of up to kStepSize slots.
struct Step {
  using Array = std::array<std::uint64_t, kStepSize + kLinkPadding>;

  alignas(64) Array links;
  alignas(64) Array tags;
  alignas(64) Array totals;
};

HWY_INLINE std::size_t remove_free_slots(Step& step, std::size_t size) {
  const KeyTag d;
  std::size_t count = 0;
  visit_vectors<KeyTag>(size, [&](std::size_t index, auto in_range) HWY_ATTR {
    const Keys totals = hn::Load(d, &step.totals[index]);
    const auto is_used = hn::AndNot(hn::Eq(totals, hn::Zero(d)), in_range);
    hn::StoreU(compress_lanes(hn::Load(d, &step.links[index]), is_used), d, &step.links[count]);
    hn::StoreU(compress_lanes(hn::Load(d, &step.tags[index]), is_used), d, &step.tags[count]);
    hn::StoreU(compress_lanes(totals, is_used), d, &step.totals[count]);
    count += hn::CountTrue(d, is_used);
  });
  return count;
}

// The first `size` slots of `step` may be free, and become unspecified.
HWY_NOINLINE void append_slots(Step& step, std::size_t size, ChunkedBuckets& sums) {
  using SumVector [[gnu::vector_size(sizeof(PartialSum))]] = std::uint64_t;  // One store.
  const KeyTag d;
  alignas(64) std::array<std::uint64_t, 2 * (kStepSize + kLinkPadding)> words;
  // Each iteration appends as much of each slot as a PartialSum holds.
  while ((size = remove_free_slots(step, size)) != 0) {
    for (std::size_t index = 0; index < size; index += hn::Lanes(d)) {
      const Keys totals = hn::Load(d, &step.totals[index]);
      const Keys tags = hn::Load(d, &step.tags[index]);
      const Keys packet_counts =
          hn::Min(totals & hn::Set(d, kSlicePacketMask), hn::Set(d, PartialSum::kMaxPacketCount));
      const Keys byte_counts =
          hn::Min(hn::ShiftRight<kSlicePacketBits>(totals), hn::Set(d, PartialSum::kMaxByteCount));
      hn::Store(totals - (hn::ShiftLeft<kSlicePacketBits>(byte_counts) | packet_counts), d,
                &step.totals[index]);
      hn::StoreInterleaved2(
          hn::ShiftLeft<PartialSum::kPrefixBits>(hn::Load(d, &step.links[index])) |
              hn::ShiftLeft<PartialSum::kPacketBits>(tags & hn::Set(d, VolumeEntry::kSliceMask)) |
              packet_counts,
          hn::ShiftLeft<PartialSum::kByteBits>(hn::ShiftRight<VolumeEntry::kSliceBits>(tags)) |
              byte_counts,
          d, &words[2 * index]);
    }
    sums.append_elements(
        size,
        [&](std::size_t index) { return step.links[index] >> (64 - PartialSum::kPrefixBits); },
        [&](std::size_t index) {
          return load_unaligned<SumVector>(
              reinterpret_cast<const std::uint8_t*>(&words[2 * index]));
        });
  }
}

// Gives each header a slot of one packet, or a free one if it is invalid. `hash_inputs` get a mix
// of each link and service.
HWY_INLINE void read_packets(HeaderSpan headers, const PacketDetails* details,
                             std::uint64_t slice_index, Step& step, Step::Array& hash_inputs,
                             StatusCounts& status_counts) {
  const auto read_packet = [&](std::size_t index) {
    const PacketHeader& header = headers[index];
    const std::uint64_t length = std::min(+details[index].length, kMaxPacketLength);
    const ServiceKey service = length != 0 ? details[index].service.get_key() : kAbsentService;
    step.links[index] = make_link_key(header.source, header.destination);
    step.tags[index] = service << VolumeEntry::kSliceBits | slice_index;
    step.totals[index] = header.status == 0 ? length << kSlicePacketBits | 1 : 0;
    hash_inputs[index] = step.links[index] ^ service;
    --status_counts[0];
    ++status_counts[get_status_index(header.status)];
  };
  status_counts[0] += headers.size();
  const KeyTag d;
  // The ninth byte of such a record is its protocol.
  const HeaderSpan records(reinterpret_cast<const PacketHeader*>(details), headers.size());
  const std::size_t vector_end = count_vector_headers(headers);
  for (std::size_t begin = 0; begin < vector_end; begin += kHeaderGroupSize) {
    Keys irregular_bits = hn::Zero(d);
    HWY_UNROLL(2)
    for (std::size_t lane = 0; lane < kHeaderGroupSize; lane += hn::Lanes(d)) {
      const EntryLanes header = load_headers(headers.subspan(begin), lane);
      const EntryLanes record = load_headers(records.subspan(begin), lane);
      const Keys lengths = hn::ShiftRight<32>(record.keys);
      const Keys services =
          hn::ShiftLeft<32>(record.values) | (record.keys & hn::Set(d, UINT32_MAX));
      irregular_bits |= header.values | hn::AndNot(hn::Set(d, kMaxPacketLength),
                                                   lengths | (lengths - hn::Set(d, 1)));
      hn::Store(header.keys, d, &step.links[begin + lane]);
      hn::Store(hn::ShiftLeft<VolumeEntry::kSliceBits>(services) | hn::Set(d, slice_index), d,
                &step.tags[begin + lane]);
      hn::Store(hn::ShiftLeft<kSlicePacketBits>(lengths) | hn::Set(d, 1), d,
                &step.totals[begin + lane]);
      hn::StoreU(header.keys ^ services, d, &hash_inputs[begin + lane]);
    }
    if (!hn::AllTrue(d, hn::Eq(irregular_bits, hn::Zero(d)))) [[unlikely]] {
      for (std::size_t lane = 0; lane < kHeaderGroupSize; ++lane) {
        read_packet(begin + lane);
      }
    }
  }
  for (std::size_t index = vector_end; index < headers.size(); ++index) {
    read_packet(index);
  }
}

// `details` is null if there are none.
void add_packets_kernel(HeaderSpan headers, const PacketDetails* details, std::uint64_t slice_index,
                        std::span<Slot> slots, ChunkedBuckets& sums, StatusCounts& status_counts) {
  static constexpr std::array<PacketDetails, kStepSize> kNoDetails{};
  Slot* const table = slots.data();
  Step step;
  Step::Array hash_inputs;
  std::array<std::uint32_t, kStepSize + kLinkPadding> slot_indexes;
  for (std::size_t begin = 0; begin < headers.size(); begin += kStepSize) {
    const std::size_t size = std::min(kStepSize, headers.size() - begin);
    const PacketHeader* const step_headers = headers.data() + begin;
    const PacketDetails* const step_details =
        details != nullptr ? details + begin : kNoDetails.data();
    read_packets({step_headers, size}, step_details, slice_index, step, hash_inputs, status_counts);
    hash_keys<std::uint8_t>({hash_inputs.data(), size}, slots.size(), slot_indexes.data());
    // Replaces each packet with what it evicts. No store address depends on a loaded slot, which
    // would make each load wait for the previous one.
    visit_indexes(size, [&](std::size_t index) {
      if (index % 4 == 0) {
        prefetch_to_l2(step_headers + index + kHeaderPrefetchDistance);
        prefetch_to_l2(step_details + index + kHeaderPrefetchDistance);
      }
      Slot& slot = table[slot_indexes[index]];
      const LinkKey link = step.links[index];
      const std::uint64_t tag = step.tags[index];
      const Slot previous = slot;
      const bool is_miss = ((previous.link ^ link) | (previous.service_and_slice ^ tag)) != 0;
      const std::uint64_t evicted_totals = __builtin_unpredictable(is_miss) ? previous.totals : 0;
      slot = {link, tag, previous.totals - evicted_totals + step.totals[index]};
      step.links[index] = previous.link;
      step.tags[index] = previous.service_and_slice;
      step.totals[index] = evicted_totals;
    });
    append_slots(step, size, sums);
  }
}

void flush_slots_kernel(std::span<Slot> slots, ChunkedBuckets& sums) {
  Step step;
  for (std::size_t begin = 0; begin < slots.size(); begin += kStepSize) {
    const std::size_t size = std::min(kStepSize, slots.size() - begin);
    for (std::size_t index = 0; index < size; ++index) {
      Slot& slot = slots[begin + index];
      step.links[index] = slot.link;
      step.tags[index] = slot.service_and_slice;
      step.totals[index] = std::exchange(slot.totals, 0);
    }
    append_slots(step, size, sums);
  }
}

}  // namespace
}  // namespace trafmat::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace trafmat {
namespace {

HWY_EXPORT(add_packets_kernel);
HWY_EXPORT(flush_slots_kernel);

constexpr std::size_t kMaxSlotCount = std::size_t{1} << 14;

}  // namespace

VolumeCounter::VolumeCounter(std::size_t expected_header_count)
    : slots_(std::bit_ceil(std::clamp<std::size_t>(expected_header_count, 2, kMaxSlotCount))) {}

void VolumeCounter::add_packets(std::span<const PacketHeader> headers, DetailSpan details,
                                std::size_t slice_index, ChunkedBuckets& sums,
                                StatusCounts& status_counts) {
  HWY_DYNAMIC_DISPATCH(add_packets_kernel)(headers, details.empty() ? nullptr : details.data(),
                                           slice_index, slots_, sums, status_counts);
}

void VolumeCounter::flush_slots(ChunkedBuckets& sums) {
  HWY_DYNAMIC_DISPATCH(flush_slots_kernel)(slots_, sums);
}

}  // namespace trafmat
#endif
