#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "block/aggregation/entry_buckets.h"
#include "block/extraction/block_links.h"

namespace trafmat {

// Copies the entries of buckets into parallel arrays. Must not outlive the buckets.
class BucketReader {
 public:
  // `list` is a result of EntryBuckets::list_chunks().
  explicit BucketReader(ChunkedBuckets::ChunkList list);

  // In reading order.
  [[nodiscard]] std::span<const std::size_t> get_bucket_sizes() const { return bucket_sizes_; }

  // Returns the key of an unread entry of the current bucket.
  [[nodiscard]] LinkKey get_key(std::size_t entry_index) const {
    const ByteSpan chunk = chunks_[read_count_ + entry_index / EntryBuckets::kChunkCapacity];
    return get_elements<TableEntry>(chunk)[entry_index % EntryBuckets::kChunkCapacity].key;
  }

  // Appends the next entries of the current bucket. `entry_count` must be the rest of that bucket
  // or a multiple of EntryBuckets::kChunkCapacity.
  void append_entries(std::size_t entry_count, TableEntries& entries);

  [[nodiscard]] std::span<const ByteSpan> get_unread_chunks() const {
    return std::span(chunks_).subspan(read_count_);
  }

 private:
  std::vector<ByteSpan> chunks_;
  std::vector<std::size_t> bucket_sizes_;
  std::size_t read_count_ = 0;  // Of chunks_.
};

}  // namespace trafmat
