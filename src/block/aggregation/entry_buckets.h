#pragma once

#include <algorithm>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <span>
#include <variant>

#include "block/aggregation/chunked_buckets.h"
#include "block/codec/slice.h"
#include "matrix/layer.h"

namespace trafmat {

struct alignas(16) TableEntry {
  PackedSliceCounts slice_counts;
  LinkKey key;
};

// Returns how many bits of the source divide `max_count` entries into lists that are small enough
// to be processed inside the cache.
[[nodiscard]] constexpr int choose_prefix_bits(std::size_t max_count) {
  constexpr int kMaxPrefixBits = 8;
  constexpr std::size_t kMaxBucketSize = 8192;
  return std::min<int>(std::bit_width(max_count / kMaxBucketSize), kMaxPrefixBits);
}

// Buckets of TableEntry elements.
class EntryBuckets : public ChunkedBuckets {
 public:
  static constexpr std::size_t kChunkCapacity = kChunkBytes / sizeof(TableEntry);

  // `max_entry_count` determines the number of buckets, a power of two.
  explicit EntryBuckets(std::size_t max_entry_count)
      : EntryBuckets(max_entry_count, std::size_t{1} << choose_prefix_bits(max_entry_count)) {}
  EntryBuckets(std::size_t max_entry_count, std::size_t bucket_count)
      : ChunkedBuckets(max_entry_count * sizeof(TableEntry), bucket_count) {}

  // Appends each entry to the bucket get_bucket_index(i), where i is its index in `keys`.
  template <typename Function>
  [[gnu::always_inline]] void append_entries(std::span<const LinkKey> keys,
                                             const PackedSliceCounts* slice_counts,
                                             Function get_bucket_index) {
    using EntryVector [[gnu::vector_size(sizeof(TableEntry))]] = std::uint64_t;  // One store.
    append_elements(keys.size(), get_bucket_index,
                    [=](std::size_t i) { return EntryVector{slice_counts[i], keys[i]}; });
  }

  // Appends each entry to the bucket whose index is a prefix of its source.
  [[gnu::always_inline]] void append_by_prefix(std::span<const LinkKey> keys,
                                               const PackedSliceCounts* slice_counts) {
    append_entries(keys, slice_counts, [keys, shift = 32 - get_index_bits()](std::size_t i) {
      return keys[i] >> 32 >> shift;
    });
  }

  [[nodiscard]] std::size_t count_entries() const { return count_bytes() / sizeof(TableEntry); }
};

// One packet in half the bytes of a TableEntry: its key without the first kSliceIndexBits bits,
// followed by the index of its slice.
using PacketWord = std::uint64_t;
inline constexpr int kSliceIndexBits = std::bit_width(kMaxSliceCount - 1);

// Buckets of PacketWord elements, by a source prefix that includes the bits that they omit.
class PacketBuckets : public ChunkedBuckets {
 public:
  static constexpr int kMinPrefixBits = 5;

  explicit PacketBuckets(std::size_t max_packet_count)
      : ChunkedBuckets(
            max_packet_count * sizeof(PacketWord),
            std::size_t{1} << std::max(choose_prefix_bits(max_packet_count), kMinPrefixBits)) {}

  [[gnu::always_inline]] void append_packets(std::span<const LinkKey> keys,
                                             std::size_t slice_index) {
    append_elements(
        keys.size(),
        [keys, shift = 64 - get_index_bits()](std::size_t i) { return keys[i] >> shift; },
        [=](std::size_t i) { return PacketWord{keys[i] << kSliceIndexBits | slice_index}; });
  }

  // `bucket_first_key` is get_first_key() of the bucket that holds `word`.
  [[nodiscard]] static constexpr LinkKey get_key(PacketWord word, LinkKey bucket_first_key) {
    return word >> kSliceIndexBits | bucket_first_key;
  }
  [[nodiscard]] LinkKey get_first_key(std::size_t bucket_index) const {
    return LinkKey{bucket_index} << (64 - get_index_bits());
  }

  [[nodiscard]] std::size_t count_entries() const { return count_bytes() / sizeof(PacketWord); }
};

// The packets of a fragment by source prefix. They are single packets if few of them repeat a link.
using CountedPackets = std::variant<EntryBuckets, PacketBuckets>;

[[nodiscard]] inline std::size_t count_entries(const CountedPackets& packets) {
  return std::visit([](const auto& buckets) { return buckets.count_entries(); }, packets);
}

// Returns the elements of a chunk of buckets.
template <typename Element>
[[nodiscard]] std::span<const Element> get_elements(ByteSpan chunk) {
  return {reinterpret_cast<const Element*>(chunk.data()), chunk.size() / sizeof(Element)};
}

}  // namespace trafmat
