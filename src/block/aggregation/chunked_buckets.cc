#include "block/aggregation/chunked_buckets.h"

#include <algorithm>
#include <bit>
#include <numeric>
#include <utility>

namespace trafmat {
namespace {

constexpr std::size_t kMaxSlabBytes = std::size_t{256} << 10;

}  // namespace

ChunkedBuckets::ChunkedBuckets(std::size_t max_byte_count, std::size_t bucket_count)
    : index_bits_(std::bit_width(bucket_count) - 1),
      slab_bytes_(std::min(round_up(max_byte_count + bucket_count * kChunkBytes, kPageSize),
                           kMaxSlabBytes)),
      full_chunk_counts_(bucket_count),
      ends_(bucket_count) {
  std::ranges::generate(ends_, [&] { return allocate_chunk(); });
}

std::uint8_t* ChunkedBuckets::allocate_chunk() {
  static_assert(kPageSize % kChunkBytes == 0);
  if (!reused_chunks_.empty()) {
    std::uint8_t* const chunk = reused_chunks_.back();
    reused_chunks_.pop_back();
    return chunk;
  }
  if (free_bytes_.empty()) {
    free_bytes_ = slabs_.emplace_back(slab_bytes_).span();
  }
  return std::exchange(free_bytes_, free_bytes_.subspan(kChunkBytes)).data();
}

void ChunkedBuckets::finish_chunk(std::size_t bucket_index) {
  const std::uint8_t* const end = std::exchange(ends_[bucket_index], allocate_chunk());
  __builtin_prefetch(free_bytes_.data());
  full_chunks_.push_back({end - kChunkBytes, bucket_index});
  ++full_chunk_counts_[bucket_index];
}

void ChunkedBuckets::reuse_chunks(std::span<const ByteSpan> chunks) {
  for (const ByteSpan chunk : chunks) {
    reused_chunks_.push_back(const_cast<std::uint8_t*>(chunk.data()));
  }
}

void ChunkedBuckets::adopt_storage(ChunkedBuckets other) {
  std::ranges::move(other.slabs_, std::back_inserter(slabs_));
}

std::size_t ChunkedBuckets::count_bytes() const {
  return std::transform_reduce(ends_.begin(), ends_.end(), full_chunks_.size() * kChunkBytes,
                               std::plus(), count_open_bytes);
}

// A counting sort.
ChunkedBuckets::ChunkList ChunkedBuckets::list_chunks(
    std::span<const std::uint32_t> bucket_indexes) const {
  ChunkList list;
  list.chunks.reserve(full_chunks_.size() + ends_.size());
  list.bucket_bytes.reserve(ends_.size());
  std::vector<std::size_t> next_positions(ends_.size());
  for (const std::uint32_t index : bucket_indexes) {
    next_positions[index] = list.chunks.size();
    list.chunks.resize(list.chunks.size() + full_chunk_counts_[index]);
    if (const std::size_t open_bytes = count_open_bytes(ends_[index]); open_bytes > 0) {
      list.chunks.emplace_back(ends_[index] - open_bytes, open_bytes);
    }
    list.bucket_bytes.push_back(count_bucket_bytes(index));
  }
  for (const auto [bytes, bucket_index] : full_chunks_) {
    list.chunks[next_positions[bucket_index]++] = {bytes, kChunkBytes};
  }
  return list;
}

ChunkedBuckets::ChunkList ChunkedBuckets::list_chunks() const {
  std::vector<std::uint32_t> bucket_indexes(ends_.size());
  std::iota(bucket_indexes.begin(), bucket_indexes.end(), 0);
  return list_chunks(bucket_indexes);
}

}  // namespace trafmat
