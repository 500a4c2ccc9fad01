#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "block/aggregation/chunked_buckets.h"
#include "block/volume/volume_codec.h"
#include "common/cut.h"

namespace trafmat {

// Some of the packets and bytes of one link, service and slice. It is an element of the bucket of
// its source's prefix, which it omits.
struct PartialSum {
  static constexpr int kPrefixBits = 8;
  static constexpr std::size_t kBucketCount = std::size_t{1} << kPrefixBits;
  static constexpr int kPacketBits = kPrefixBits - VolumeEntry::kSliceBits;
  static constexpr int kByteBits = 64 - kServiceKeyBits;
  static constexpr std::uint64_t kMaxPacketCount = (1U << kPacketBits) - 1;
  static constexpr std::uint64_t kMaxByteCount = (1U << kByteBits) - 1;

  [[nodiscard]] LinkKey get_link_suffix() const { return link_word >> kPrefixBits; }
  [[nodiscard]] std::uint32_t get_slice() const {
    return link_word >> kPacketBits & VolumeEntry::kSliceMask;
  }
  [[nodiscard]] std::uint64_t get_packet_count() const { return link_word & kMaxPacketCount; }
  [[nodiscard]] ServiceKey get_service() const { return service_word >> kByteBits; }
  [[nodiscard]] std::uint64_t get_byte_count() const { return service_word & kMaxByteCount; }

  // From the most significant bit:
  std::uint64_t link_word;     // The link's suffix, the slice and the packets.
  std::uint64_t service_word;  // The service and the bytes.
};

// The bytes and packets of one key in one slice, as a single addend.
inline constexpr int kSlicePacketBits = kMinLevel + 1;
inline constexpr std::uint64_t kSlicePacketMask = (std::uint64_t{1} << kSlicePacketBits) - 1;

// The key of the packets without details. No packet has these port classes.
inline constexpr ServiceKey kAbsentService =
    Service{kFirstHighPort, kFirstHighPort, UINT8_MAX}.get_key();

// Adds the packets that repeat a recent link, service and slice in a direct-mapped table. What it
// evicts becomes PartialSum elements, at most one per packet. Takes O(1) time per packet.
class VolumeCounter {
 public:
  // A slot without packets is free.
  struct Slot {
    LinkKey link;
    std::uint64_t service_and_slice;
    std::uint64_t totals;  // The bytes, above kSlicePacketBits of packets.
  };

  // `expected_header_count` only sizes the table.
  explicit VolumeCounter(std::size_t expected_header_count);

  // Adds the valid `headers` to slice `slice_index`, and all of them to `status_counts`.
  void add_packets(std::span<const PacketHeader> headers, DetailSpan details,
                   std::size_t slice_index, ChunkedBuckets& sums, StatusCounts& status_counts);

  // Empties the table.
  void flush_slots(ChunkedBuckets& sums);

 private:
  std::vector<Slot> slots_;
};

}  // namespace trafmat
