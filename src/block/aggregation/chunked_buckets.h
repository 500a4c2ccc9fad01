#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "common/bytes.h"

namespace trafmat {

// Lists of fixed-size elements, each of which grows in chunks that never move.
class ChunkedBuckets {
 public:
  static constexpr std::size_t kChunkBytes = 2048;

  // The non-empty chunks of some buckets. Only the last chunk of a bucket can be partial, and
  // every chunk is at the start of an array of kChunkBytes.
  struct ChunkList {
    std::vector<ByteSpan> chunks;
    std::vector<std::size_t> bucket_bytes;
  };

  // `max_byte_count` only sizes allocations.
  ChunkedBuckets(std::size_t max_byte_count, std::size_t bucket_count);

  // Appends get_element(i) to the bucket get_bucket_index(i) for each i in [0, count). All elements
  // of an object must have the same size. Inline, so that it is compiled for the caller's SIMD
  // target.
  template <typename IndexFunction, typename ElementFunction>
  [[gnu::always_inline]] void append_elements(std::size_t count, IndexFunction get_bucket_index,
                                              ElementFunction get_element) {
    std::uint8_t** const ends = ends_.data();
#pragma GCC unroll 4
    for (std::size_t i = 0; i < count; ++i) {
      const std::size_t bucket_index = get_bucket_index(i);
      const auto element = get_element(i);
      static_assert(kChunkBytes % sizeof(element) == 0);
      std::uint8_t* const begin = ends[bucket_index];
      ends[bucket_index] = begin + sizeof(element);
      store_unaligned(begin, element);
      __builtin_prefetch(begin + 64);  // The next cache line.
      if (count_open_bytes(begin + sizeof(element)) == 0) [[unlikely]] {
        finish_chunk(bucket_index);
      }
    }
  }

  [[nodiscard]] std::size_t get_bucket_count() const { return ends_.size(); }
  // The base-2 logarithm of the bucket count, rounded down.
  [[nodiscard]] int get_index_bits() const { return index_bits_; }

  [[nodiscard]] std::size_t count_bytes() const;
  [[nodiscard]] std::size_t count_bucket_bytes(std::size_t bucket_index) const {
    return full_chunk_counts_[bucket_index] * kChunkBytes + count_open_bytes(ends_[bucket_index]);
  }

  // Lists the buckets in the order of `bucket_indexes`, a permutation of all of them.
  [[nodiscard]] ChunkList list_chunks(std::span<const std::uint32_t> bucket_indexes) const;
  // Lists the buckets in the order of their indexes.
  [[nodiscard]] ChunkList list_chunks() const;

  // Takes chunks of another object that are no longer needed, and so saves cache misses. The other
  // object must then be passed to adopt_storage().
  void reuse_chunks(std::span<const ByteSpan> chunks);
  void adopt_storage(ChunkedBuckets other);

 private:
  struct FullChunk {
    const std::uint8_t* bytes;
    std::size_t bucket_index;
  };

  static std::size_t count_open_bytes(const std::uint8_t* end) {
    return reinterpret_cast<std::uintptr_t>(end) % kChunkBytes;
  }

  // Returns an array that is aligned to kChunkBytes.
  std::uint8_t* allocate_chunk();
  void finish_chunk(std::size_t bucket_index);

  int index_bits_;
  std::size_t slab_bytes_;
  std::vector<ByteBuffer> slabs_;
  std::span<std::uint8_t> free_bytes_;  // Of the last slab.
  std::vector<std::uint8_t*> reused_chunks_;
  std::vector<FullChunk> full_chunks_;            // In the order of their completion.
  std::vector<std::uint32_t> full_chunk_counts_;  // By bucket.
  std::vector<std::uint8_t*> ends_;               // Of each bucket's open chunk.
};

}  // namespace trafmat
