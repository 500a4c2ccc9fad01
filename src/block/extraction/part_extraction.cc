#include "block/extraction/part_extraction.h"

#include <algorithm>
#include <utility>

#include "block/aggregation/bucket_anonymizer.h"
#include "block/aggregation/entry_sort.h"
#include "common/check.h"

namespace trafmat {
namespace {

// DuplicateMerger adds entries only within a step, and handles steps of up to this size.
constexpr std::size_t kSplitStepSize = 512 * EntryBuckets::kChunkCapacity;
constexpr std::size_t kSortStepSize = 8 * EntryBuckets::kChunkCapacity;

// The last bucket of the result takes the entries that are in no part.
EntryBuckets split_entries(EntryBuckets buckets, const CryptoPan* crypto_pan,
                           const TileSplitter& splitter) {
  const std::size_t entry_count = buckets.count_entries();
  EntryBuckets parts(entry_count, splitter.get_part_count() + 1);
  BucketAnonymizer anonymizer(buckets, crypto_pan);
  TableEntries step(std::min(entry_count, kSplitStepSize));
  for (const std::size_t size : anonymizer.get_reader().get_bucket_sizes()) {
    for (std::size_t begin = 0; begin < size; begin += kSplitStepSize) {
      anonymizer.read_distinct_entries(std::min(kSplitStepSize, size - begin), step);
      parts.reuse_chunks(anonymizer.get_reader().get_last_chunks());
      visit_tiles({step.keys.get(), step.size}, [&](std::size_t offset, auto tiles) {
        parts.append_entries(
            {&step.keys[offset], tiles.size()}, &step.slice_counts[offset],
            [&splitter, tiles](std::size_t i) { return splitter.find_part(tiles[i]); });
      });
    }
  }
  parts.adopt_storage(std::move(buckets));
  return parts;
}

}  // namespace

PartExtractor::PartExtractor(EntryBuckets buckets, const CryptoPan* crypto_pan,
                             const TileSplitter& splitter)
    : prefix_bits_(buckets.get_index_bits()),
      parts_(split_entries(std::move(buckets), crypto_pan, splitter)),
      reader_(parts_.list_chunks()),
      entries_(std::ranges::max(reader_.get_bucket_sizes())),
      scratch_(std::ranges::max(reader_.get_bucket_sizes())),
      sorted_(std::ranges::max(reader_.get_bucket_sizes())) {
  TRAFMAT_CHECK(reader_.get_bucket_sizes().back() == 0, "a tile is in no part");
}

BlockLinks PartExtractor::extract_next_part() {
  std::size_t unread_count = reader_.get_bucket_sizes()[next_part_++];
  BlockLinks links(unread_count);
  while (unread_count > 0) {
    const std::size_t step_size = std::min(kSortStepSize, unread_count);
    reader_.append_entries(step_size, entries_);
    unread_count -= step_size;
    // The entries that share a prefix with unread ones wait for the next step.
    const LinkKey* const keys = entries_.keys.get();
    const LinkKey next_prefix =
        unread_count > 0 ? reader_.get_key(0) & ~(UINT64_MAX >> prefix_bits_) : 0;
    const std::size_t complete_count =
        unread_count > 0 ? std::lower_bound(keys, keys + entries_.size, next_prefix) - keys
                         : entries_.size;
    sort_leading_entries(entries_, complete_count, prefix_bits_, scratch_, sorted_);
    combine_entries(sorted_, links);
  }
  return links;
}

}  // namespace trafmat
