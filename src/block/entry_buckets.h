#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "block/slice.h"
#include "common/bytes.h"
#include "matrix/layer.h"

namespace trafmat {

struct alignas(16) TableEntry {
  PackedSliceCounts slice_counts;
  LinkKey key;
};

// Table entries, divided into lists that are small enough to be processed inside the cache.
class EntryBuckets {
 public:
  static constexpr std::size_t kChunkCapacity = 128;

  // Consecutive entries of one bucket, at the start of an array of kChunkCapacity.
  using Chunk = std::span<const TableEntry>;

  // `max_entry_count` determines the number of buckets, a power of two.
  explicit EntryBuckets(std::size_t max_entry_count);
  EntryBuckets(std::size_t max_entry_count, std::size_t bucket_count);

  // Appends each entry to the bucket get_bucket_index(key). Inline, so that it is compiled for the
  // caller's SIMD target.
  template <typename Function>
  [[gnu::always_inline]] void append_entries(std::span<const LinkKey> keys,
                                             const PackedSliceCounts* slice_counts,
                                             Function get_bucket_index) {
    using EntryVector [[gnu::vector_size(sizeof(TableEntry))]] = std::uint64_t;  // One store.
    TableEntry** const ends = ends_.data();
#pragma GCC unroll 4
    for (std::size_t i = 0; i < keys.size(); ++i) {
      const LinkKey key = keys[i];
      const std::size_t bucket_index = get_bucket_index(key);
      TableEntry* const entry = ends[bucket_index]++;
      store_unaligned(entry, EntryVector{slice_counts[i], key});
      __builtin_prefetch(entry + 64 / sizeof(TableEntry));  // The next cache line.
      if (reinterpret_cast<std::uintptr_t>(entry + 1) % kChunkBytes == 0) [[unlikely]] {
        finish_chunk(bucket_index);
      }
    }
  }

  // Appends each entry to the bucket whose index is a prefix of its source.
  [[gnu::always_inline]] void append_by_prefix(std::span<const LinkKey> keys,
                                               const PackedSliceCounts* slice_counts) {
    append_entries(keys, slice_counts,
                   [shift = 32 - index_bits_](LinkKey key) { return key >> 32 >> shift; });
  }

  [[nodiscard]] std::size_t get_bucket_count() const { return ends_.size(); }
  [[nodiscard]] std::size_t count_entries() const;

  // Takes chunks of another object that are no longer needed, and so saves cache misses. The other
  // object must then be passed to adopt_storage().
  void reuse_chunks(std::span<const Chunk> chunks);
  void adopt_storage(EntryBuckets other);

  // The base-2 logarithm of the bucket count, rounded down.
  [[nodiscard]] int get_index_bits() const { return index_bits_; }

  // Appends the bucket's non-empty chunks to `chunks`, in order, and returns its entry count.
  std::size_t list_chunks(std::size_t bucket_index, std::vector<Chunk>& chunks) const;

 private:
  static constexpr std::size_t kChunkBytes = kChunkCapacity * sizeof(TableEntry);

  struct FullChunk {
    const TableEntry* entries;
    std::uint32_t previous_number;  // Of the same bucket's previous chunk.
  };

  static std::size_t count_open_entries(const TableEntry* end) {
    return reinterpret_cast<std::uintptr_t>(end) % kChunkBytes / sizeof(TableEntry);
  }

  // Returns an array that is aligned to kChunkBytes.
  TableEntry* allocate_chunk();
  void finish_chunk(std::size_t bucket_index);

  int index_bits_;
  std::size_t slab_bytes_;
  std::vector<ByteBuffer> slabs_;
  std::span<std::uint8_t> free_bytes_;  // Of the last slab.
  std::vector<TableEntry*> reused_chunks_;
  // A chunk's number is its index plus 1, and 0 means none.
  std::vector<FullChunk> full_chunks_;
  std::vector<std::uint32_t> last_chunk_numbers_;  // By bucket.
  std::vector<TableEntry*> ends_;                  // Of each bucket's open chunk.
};

}  // namespace trafmat
