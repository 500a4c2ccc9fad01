#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "common/bytes.h"
#include "matrix/address_totals.h"

// The encoding of partial address totals between shards and reducers. A message holds the payloads
// of its blocks, a TotalsBlockHeader for each, and a TotalsTrailer, little-endian and unaligned. An
// address can occur in any number of entries, whose totals add up.
namespace trafmat {

using TotalsMessages = std::vector<SharedBytes>;

inline constexpr std::uint32_t kTotalsFormatVersion = 2;

// The top bits of an address hash select a partition, the unit of work of a reducer. Source
// partitions are numbered before destination partitions.
inline constexpr int kHashRemainderBits = 23;
inline constexpr std::uint32_t kAxisPartitionCount = 1U << (32 - kHashRemainderBits);
inline constexpr std::uint32_t kTotalsPartitionCount = kAxes.size() * kAxisPartitionCount;

[[nodiscard]] constexpr std::uint32_t get_totals_partition(Axis axis, AddressHash hash) {
  return axis * kAxisPartitionCount + (hash >> kHashRemainderBits);
}

// The size of an entry that memory estimates assume.
inline constexpr std::size_t kTypicalEntryBytes = 5;

// From the most significant bit: the remainder of the hash, the packets, the degree.
template <typename WordType, int kDegreeBits>
struct TotalsEntryFormat {
  using Word = WordType;

  static constexpr int kTotalsBits = 8 * sizeof(Word) - kHashRemainderBits;
  static constexpr Word kTotalsMask = (Word{1} << kTotalsBits) - 1;
  static constexpr AddressTotals kMaxTotals = {(Word{1} << (kTotalsBits - kDegreeBits)) - 1,
                                               (Word{1} << kDegreeBits) - 1};

  [[nodiscard]] static constexpr bool can_encode(PackedTotals totals) {
    return (totals & ~pack_totals(kMaxTotals)) == 0;
  }
  [[nodiscard]] static constexpr Word encode_entry(AddressHash hash, AddressTotals totals) {
    return Word{hash} << kTotalsBits | totals.packets << kDegreeBits | totals.degree;
  }
  [[nodiscard]] static constexpr std::uint32_t get_remainder(Word entry) {
    return entry >> kTotalsBits;
  }
  [[nodiscard]] static constexpr AddressTotals get_totals(Word entry) {
    return {entry >> kDegreeBits & kMaxTotals.packets, entry & kMaxTotals.degree};
  }
};

using NarrowEntry = TotalsEntryFormat<std::uint32_t, 2>;
using WideEntry = TotalsEntryFormat<std::uint64_t, 14>;

// A unit entry has one packet and one link, so it holds only the remainder of its hash.
inline constexpr std::size_t kUnitEntryBytes = 3;

// Of one format, in a block that an encoder writes.
inline constexpr std::size_t kMaxBlockEntryCount = 256;

// A payload holds the unit entries as byte planes, the lowest first, then the narrow entries and
// then the wide ones.
struct TotalsBlockHeader {
  [[nodiscard]] std::size_t get_payload_bytes() const {
    return (unit_count * kUnitEntryBytes) + (narrow_count * sizeof(NarrowEntry::Word)) +
           (wide_count * sizeof(WideEntry::Word));
  }

  std::uint16_t partition = 0;
  std::uint16_t unit_count = 0;
  std::uint16_t narrow_count = 0;
  std::uint16_t wide_count = 0;
};

struct TotalsTrailer {
  std::uint32_t block_count = 0;
  std::uint32_t version = kTotalsFormatVersion;
};

}  // namespace trafmat
