#include "block/entry_buckets.h"

#include <algorithm>
#include <bit>
#include <numeric>
#include <utility>

namespace trafmat {
namespace {

constexpr int kMaxIndexBits = 8;
constexpr std::size_t kMinEntriesPerBucket = 4096;
constexpr std::size_t kMaxSlabBytes = std::size_t{256} << 10;

}  // namespace

EntryBuckets::EntryBuckets(std::size_t max_entry_count)
    : EntryBuckets(
          max_entry_count,
          std::size_t{1} << std::min<int>(
              std::bit_width(max_entry_count / (2 * kMinEntriesPerBucket)), kMaxIndexBits)) {}

EntryBuckets::EntryBuckets(std::size_t max_entry_count, std::size_t bucket_count)
    : index_bits_(std::bit_width(bucket_count) - 1),
      slab_bytes_(std::clamp(round_up(max_entry_count * sizeof(TableEntry), kChunkBytes),
                             ByteBuffer::kMinPageAlignedSize, kMaxSlabBytes)),
      last_chunk_numbers_(bucket_count),
      ends_(last_chunk_numbers_.size()) {
  std::ranges::generate(ends_, [&] { return allocate_chunk(); });
}

TableEntry* EntryBuckets::allocate_chunk() {
  static_assert(kPageSize % kChunkBytes == 0);
  if (!reused_chunks_.empty()) {
    TableEntry* const chunk = reused_chunks_.back();
    reused_chunks_.pop_back();
    return chunk;
  }
  if (free_bytes_.empty()) {
    free_bytes_ = slabs_.emplace_back(slab_bytes_).span();
  }
  return reinterpret_cast<TableEntry*>(
      std::exchange(free_bytes_, free_bytes_.subspan(kChunkBytes)).data());
}

void EntryBuckets::finish_chunk(std::size_t bucket_index) {
  const TableEntry* const end = std::exchange(ends_[bucket_index], allocate_chunk());
  __builtin_prefetch(free_bytes_.data());
  full_chunks_.push_back({end - kChunkCapacity, last_chunk_numbers_[bucket_index]});
  last_chunk_numbers_[bucket_index] = full_chunks_.size();
}

void EntryBuckets::reuse_chunks(std::span<const Chunk> chunks) {
  for (const Chunk chunk : chunks) {
    reused_chunks_.push_back(const_cast<TableEntry*>(chunk.data()));
  }
}

void EntryBuckets::adopt_storage(EntryBuckets other) {
  std::ranges::move(other.slabs_, std::back_inserter(slabs_));
}

std::size_t EntryBuckets::count_entries() const {
  return std::transform_reduce(ends_.begin(), ends_.end(), full_chunks_.size() * kChunkCapacity,
                               std::plus(), count_open_entries);
}

std::size_t EntryBuckets::list_chunks(std::size_t bucket_index, std::vector<Chunk>& chunks) const {
  std::size_t full_count = 0;
  for (std::uint32_t number = last_chunk_numbers_[bucket_index]; number != 0;
       full_count += kChunkCapacity) {
    chunks.emplace_back(full_chunks_[number - 1].entries, kChunkCapacity);
    number = full_chunks_[number - 1].previous_number;
  }
  std::ranges::reverse(std::span(chunks).last(full_count / kChunkCapacity));
  const TableEntry* const end = ends_[bucket_index];
  const std::size_t open_count = count_open_entries(end);
  if (open_count > 0) {
    chunks.emplace_back(end - open_count, end);
  }
  return full_count + open_count;
}

}  // namespace trafmat
