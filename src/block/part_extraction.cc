#include "block/part_extraction.h"

#include <algorithm>

#include "common/check.h"

namespace trafmat {
namespace {

constexpr std::size_t kStepSize = 8 * EntryBuckets::kChunkCapacity;

// The last bucket takes the entries that are in no part.
EntryBuckets split_entries(const EntryBuckets& buckets, const CryptoPan* crypto_pan,
                           const TileSplitter& splitter) {
  EntryBuckets parts(buckets.count_entries(), splitter.get_part_count() + 1);
  stream_sorted_entries(buckets, crypto_pan, [&](const TableEntries& sorted) {
    parts.append_entries({sorted.keys.get(), sorted.size}, sorted.slice_counts.get(),
                         [&splitter](LinkKey key) { return splitter.find_part(key); });
  });
  return parts;
}

}  // namespace

PartExtractor::PartExtractor(const EntryBuckets& buckets, const CryptoPan* crypto_pan,
                             const TileSplitter& splitter)
    : parts_(split_entries(buckets, crypto_pan, splitter)),
      reader_(parts_),
      step_(std::ranges::max(reader_.get_bucket_sizes())) {
  TRAFMAT_CHECK(reader_.get_bucket_sizes().back() == 0, "a tile is in no part");
}

BlockLinks PartExtractor::extract_next_part() {
  std::size_t remaining_count = reader_.get_bucket_sizes()[next_part_++];
  BlockLinks links(remaining_count);
  while (remaining_count > 0) {
    // A step must not end between two entries of one link.
    std::size_t size = kStepSize;
    while (size < remaining_count && reader_.get_key(size - 1) == reader_.get_key(size)) {
      size += EntryBuckets::kChunkCapacity;
    }
    reader_.read_entries(std::min(size, remaining_count), step_);
    remaining_count -= step_.size;
    combine_entries(step_, links);
  }
  return links;
}

}  // namespace trafmat
