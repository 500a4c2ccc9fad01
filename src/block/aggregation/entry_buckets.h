#pragma once

#include <algorithm>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <span>

#include "block/aggregation/chunked_buckets.h"
#include "block/codec/slice.h"
#include "matrix/layer.h"

namespace trafmat {

struct alignas(16) TableEntry {
  std::uint64_t slice_counts;  // The owner of the entry defines their form.
  LinkKey key;
};

// Buckets of TableEntry elements.
class EntryBuckets : public ChunkedBuckets {
 public:
  static constexpr std::size_t kChunkCapacity = kChunkBytes / sizeof(TableEntry);

  EntryBuckets(std::size_t max_entry_count, std::size_t bucket_count)
      : ChunkedBuckets(max_entry_count * sizeof(TableEntry), bucket_count) {}

  // Appends each entry to the bucket get_bucket_index(i), where i is its index in `keys`.
  template <typename Function>
  [[gnu::always_inline]] void append_entries(std::span<const LinkKey> keys,
                                             const std::uint64_t* slice_counts,
                                             Function get_bucket_index) {
    using EntryVector [[gnu::vector_size(sizeof(TableEntry))]] = std::uint64_t;  // One store.
    append_elements(keys.size(), get_bucket_index,
                    [=](std::size_t i) { return EntryVector{slice_counts[i], keys[i]}; });
  }

  // Appends each entry to the bucket whose index is a prefix of its source.
  [[gnu::always_inline]] void append_by_prefix(std::span<const LinkKey> keys,
                                               const std::uint64_t* slice_counts) {
    append_entries(keys, slice_counts, [keys, shift = 64 - get_index_bits()](std::size_t i) {
      return keys[i] >> shift;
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
  static constexpr std::size_t kChunkCapacity = kChunkBytes / sizeof(PacketWord);
  static constexpr int kMinPrefixBits = 5;
  static constexpr int kMaxPrefixBits = 8;

  // Has enough buckets that each can be processed inside the cache.
  explicit PacketBuckets(std::size_t max_packet_count)
      : ChunkedBuckets(max_packet_count * sizeof(PacketWord),
                       std::size_t{1} << std::clamp<int>(std::bit_width(max_packet_count >> 13),
                                                         kMinPrefixBits, kMaxPrefixBits)) {}

  [[gnu::always_inline]] void append_packets(std::span<const LinkKey> keys,
                                             std::size_t slice_index) {
    append_by_prefix(keys,
                     [=](std::size_t i) { return (keys[i] << kSliceIndexBits) + slice_index; });
  }

  // words[i] is a packet of keys[i].
  [[gnu::always_inline]] void append_words(std::span<const LinkKey> keys, const PacketWord* words) {
    append_by_prefix(keys, [=](std::size_t i) { return words[i]; });
  }

  // `bucket_first_key` is get_first_key() of the bucket that holds `word`.
  [[nodiscard]] static constexpr LinkKey get_key(PacketWord word, LinkKey bucket_first_key) {
    return word >> kSliceIndexBits | bucket_first_key;
  }
  [[nodiscard]] LinkKey get_first_key(std::size_t bucket_index) const {
    return LinkKey{bucket_index} << (64 - get_index_bits());
  }

  [[nodiscard]] std::size_t count_entries() const { return count_bytes() / sizeof(PacketWord); }

 private:
  template <typename Function>
  [[gnu::always_inline]] void append_by_prefix(std::span<const LinkKey> keys, Function get_word) {
    append_elements(
        keys.size(),
        [keys, shift = 64 - get_index_bits()](std::size_t i) { return keys[i] >> shift; },
        get_word);
  }
};

// The packets of one fragment, by source prefix.
struct CountedPackets {
  explicit CountedPackets(std::size_t max_packet_count)
      : singles(max_packet_count), sums(max_packet_count, singles.get_bucket_count()) {}

  [[nodiscard]] std::size_t count_entries() const {
    return singles.count_entries() + sums.count_entries();
  }

  PacketBuckets singles;
  EntryBuckets sums;  // Byte i of their slice_counts is the count of slice i.
  // Few packets repeat a link, as in a scan. `sums` is then empty.
  bool is_flat = false;
};

[[nodiscard]] inline std::size_t count_entries(std::span<const CountedPackets> fragments) {
  std::size_t entry_count = 0;
  for (const CountedPackets& packets : fragments) {
    entry_count += packets.count_entries();
  }
  return entry_count;
}

// Returns the elements of a chunk of buckets.
template <typename Element>
[[nodiscard]] std::span<const Element> get_elements(ByteSpan chunk) {
  return {reinterpret_cast<const Element*>(chunk.data()), chunk.size() / sizeof(Element)};
}

}  // namespace trafmat
