#include "block/bucket_reader.h"

#include <algorithm>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "block/bucket_reader.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "matrix/vector_ops-inl.h"

HWY_BEFORE_NAMESPACE();
namespace trafmat::HWY_NAMESPACE {
namespace {

// Also prefetches a later chunk.
void append_chunk(EntryBuckets::Chunk chunk, const TableEntry* later_chunk, TableEntries& entries) {
  const KeyTag d;
  LinkKey* const output_keys = &entries.keys[entries.size];
  PackedSliceCounts* const output_counts = &entries.slice_counts[entries.size];
  for (std::size_t i = 0; i < chunk.size(); i += hn::Lanes(d)) {
    for (std::size_t lane = 0; lane < hn::Lanes(d); lane += 64 / sizeof(TableEntry)) {
      __builtin_prefetch(later_chunk + i + lane);
    }
    Keys counts;
    Keys keys;
    hn::LoadInterleaved2(d, &chunk[i].slice_counts, counts, keys);
    hn::StoreU(keys, d, output_keys + i);
    hn::StoreU(counts, d, output_counts + i);
  }
  entries.size += chunk.size();
}

}  // namespace
}  // namespace trafmat::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace trafmat {
namespace {

HWY_EXPORT(append_chunk);

// In chunks.
constexpr std::size_t kL1PrefetchDistance = 2;
constexpr std::size_t kMaxL2PrefetchDistance = 48;

}  // namespace

BucketReader::BucketReader(const EntryBuckets& buckets) {
  for (std::size_t index = 0; index < buckets.get_bucket_count(); ++index) {
    bucket_sizes_.push_back(buckets.list_chunks(index, chunks_));
  }
}

BucketReader::BucketReader(const EntryBuckets& buckets,
                           std::span<const std::uint32_t> bucket_indexes) {
  for (const std::uint32_t index : bucket_indexes) {
    bucket_sizes_.push_back(buckets.list_chunks(index, chunks_));
  }
}

void BucketReader::read_entries(std::size_t entry_count, TableEntries& entries) {
  entries.size = 0;
  append_entries(entry_count, entries);
}

void BucketReader::append_entries(std::size_t entry_count, TableEntries& entries) {
  previous_read_count_ = read_count_;
  for (const std::size_t size = entries.size + entry_count; entries.size < size; ++read_count_) {
    const std::size_t later_index = std::min(read_count_ + kL1PrefetchDistance, chunks_.size() - 1);
    HWY_DYNAMIC_DISPATCH(append_chunk)(chunks_[read_count_], chunks_[later_index].data(), entries);
  }
  prefetched_count_ = std::max(prefetched_count_, read_count_);
}

void BucketReader::prefetch_chunks(std::size_t chunk_count) {
  const std::size_t end = std::min(
      {prefetched_count_ + chunk_count, read_count_ + kMaxL2PrefetchDistance, chunks_.size()});
  for (; prefetched_count_ < end; ++prefetched_count_) {
    const auto bytes = std::as_bytes(chunks_[prefetched_count_]);
    for (std::size_t offset = 0; offset < bytes.size(); offset += 64) {
      __builtin_prefetch(&bytes[offset], 0, 2);
    }
  }
}

}  // namespace trafmat
#endif
