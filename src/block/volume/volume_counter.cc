#include "block/volume/volume_counter.h"

#include <algorithm>
#include <array>
#include <bit>

#include "block/aggregation/table_kernels.h"
#include "block/codec/scalar_loop.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "block/volume/volume_counter.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace trafmat::HWY_NAMESPACE {
namespace {

using Slot = VolumeCounter::Slot;

constexpr std::size_t kStepSize = 256;

// There are at most kStepSize `slots`.
HWY_INLINE void append_slots(std::span<const Slot> slots, ChunkedBuckets& sums) {
  using SumVector [[gnu::vector_size(sizeof(PartialSum))]] = std::uint64_t;  // One store.
  // Each step appends as much of each slot as a PartialSum holds.
  std::array<Slot, kStepSize> remainders;
  while (!slots.empty()) {
    std::size_t remainder_count = 0;
    sums.append_elements(
        slots.size(),
        [slots](std::size_t index) {
          return static_cast<std::uint32_t>(slots[index].addresses) >>
                 (32 - PartialSum::kPrefixBits);
        },
        [&, slots](std::size_t index) {
          const auto [addresses, tag, totals] = slots[index];
          std::uint64_t packet_count = totals & kSlicePacketMask;
          std::uint64_t byte_count = totals >> kSlicePacketBits;
          constexpr std::uint64_t kMaxTotals =
              PartialSum::kMaxByteCount << kSlicePacketBits | PartialSum::kMaxPacketCount;
          if ((totals & ~kMaxTotals) != 0) [[unlikely]] {
            packet_count = std::min(packet_count, PartialSum::kMaxPacketCount);
            byte_count = std::min(byte_count, PartialSum::kMaxByteCount);
            remainders[remainder_count++] = {
                addresses, tag, totals - (byte_count << kSlicePacketBits | packet_count)};
          }
          return SumVector{std::rotl(addresses, 32) << PartialSum::kPrefixBits |
                               (tag & VolumeEntry::kSliceMask) << PartialSum::kPacketBits |
                               packet_count,
                           tag >> VolumeEntry::kSliceBits << PartialSum::kByteBits | byte_count};
        });
    slots = std::span(remainders).first(remainder_count);
  }
}

// `details` is null if there are none.
void add_packets_kernel(std::span<const PacketHeader> headers, const PacketDetails* details,
                        std::uint64_t slice_index, std::span<Slot> slots, ChunkedBuckets& sums,
                        StatusCounts& status_counts) {
  static constexpr std::array<PacketDetails, kStepSize> kNoDetails{};
  const int shift = 64 - std::countr_zero(slots.size());
  Slot* const table = slots.data();
  std::array<Slot, kStepSize> evicted;
  status_counts[0] += headers.size();
  for (std::size_t begin = 0; begin < headers.size(); begin += kStepSize) {
    const std::size_t size = std::min(kStepSize, headers.size() - begin);
    const PacketHeader* const step_headers = headers.data() + begin;
    const PacketDetails* const step_details =
        details != nullptr ? details + begin : kNoDetails.data();
    Slot* evicted_end = evicted.data();
    visit_indexes(size, [&](std::size_t index) {
      if (index % 4 == 0) {
        __builtin_prefetch(step_headers + index + kHeaderPrefetchDistance, 0, 2);
        __builtin_prefetch(step_details + index + kHeaderPrefetchDistance, 0, 2);
      }
      const auto* const header = reinterpret_cast<const std::uint8_t*>(step_headers + index);
      const auto* const detail = reinterpret_cast<const std::uint8_t*>(step_details + index);
      std::uint64_t length = step_details[index].length;
      std::uint64_t service = load_unaligned<std::uint64_t>(detail + 1) >> 24;
      if (step_headers[index].status != 0) [[unlikely]] {
        --status_counts[0];
        ++status_counts[get_status_index(step_headers[index].status)];
        return;
      }
      if (length - 1 >= kMaxPacketLength) [[unlikely]] {
        asm volatile("");  // Keeps the branch.
        service = length == 0 ? kAbsentService : service;
        length = std::min<std::uint64_t>(length, kMaxPacketLength);
      }
      const auto addresses = load_unaligned<std::uint64_t>(header);
      const std::uint64_t tag = (service << VolumeEntry::kSliceBits) + slice_index;
      Slot& slot = table[(addresses ^ service) * 0x9E3779B97F4A7C15 >> shift];
      const Slot previous = slot;
      const bool is_miss =
          ((previous.addresses ^ addresses) | (previous.service_and_slice ^ tag)) != 0;
      const std::uint64_t evicted_totals = __builtin_unpredictable(is_miss) ? previous.totals : 0;
      *evicted_end = previous;
      evicted_end += evicted_totals != 0 ? 1 : 0;
      slot = {addresses, tag, previous.totals - evicted_totals + (length << kSlicePacketBits) + 1};
    });
    append_slots({evicted.data(), evicted_end}, sums);
  }
}

void flush_slots_kernel(std::span<Slot> slots, ChunkedBuckets& sums) {
  std::array<Slot, kStepSize> used;
  for (std::size_t begin = 0; begin < slots.size(); begin += kStepSize) {
    std::size_t used_count = 0;
    for (Slot& slot : slots.subspan(begin, std::min(kStepSize, slots.size() - begin))) {
      used[used_count] = slot;
      used_count += slot.totals != 0 ? 1 : 0;
      slot.totals = 0;
    }
    append_slots(std::span(used).first(used_count), sums);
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
