#include "block/aggregation/bucket_reader.h"

#include <algorithm>
#include <utility>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "block/aggregation/bucket_reader.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "matrix/vector_ops-inl.h"

HWY_BEFORE_NAMESPACE();
namespace trafmat::HWY_NAMESPACE {
namespace {

// Also prefetches a later chunk.
void append_chunk(std::span<const TableEntry> chunk, const TableEntry* later_chunk,
                  TableEntries& entries) {
  const KeyTag d;
  LinkKey* const output_keys = &entries.keys[entries.size];
  BlockCounts* const output_counts = &entries.slice_counts[entries.size];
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

}  // namespace

BucketReader::BucketReader(ChunkedBuckets::ChunkList list)
    : chunks_(std::move(list.chunks)), bucket_sizes_(std::move(list.bucket_bytes)) {
  for (std::size_t& size : bucket_sizes_) {
    size /= sizeof(TableEntry);
  }
}

void BucketReader::append_entries(std::size_t entry_count, TableEntries& entries) {
  for (const std::size_t size = entries.size + entry_count; entries.size < size; ++read_count_) {
    const std::size_t later_index = std::min(read_count_ + kL1PrefetchDistance, chunks_.size() - 1);
    HWY_DYNAMIC_DISPATCH(append_chunk)(get_elements<TableEntry>(chunks_[read_count_]),
                                       get_elements<TableEntry>(chunks_[later_index]).data(),
                                       entries);
  }
}

}  // namespace trafmat
#endif
