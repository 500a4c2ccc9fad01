#include "block/extraction/part_extraction.h"

#include <algorithm>
#include <utility>

#include "block/aggregation/bucket_anonymizer.h"
#include "block/aggregation/entry_sort.h"
#include "common/check.h"

namespace trafmat {
namespace {

constexpr std::size_t kSortStepSize = 8 * EntryBuckets::kChunkCapacity;

// The last bucket of the result takes the entries that are in no part.
EntryBuckets split_entries(std::vector<CountedPackets> fragments, const CryptoPan* crypto_pan,
                           const TileSplitter& splitter, WideCountTable& wide_counts) {
  EntryBuckets parts(count_entries(fragments), splitter.get_part_count() + 1);
  for (BucketAnonymizer anonymizer(fragments, crypto_pan, wide_counts);
       anonymizer.has_more_steps();) {
    const TableEntries& step = anonymizer.read_step();
    parts.reuse_chunks(anonymizer.get_step_chunks());
    visit_tiles({step.keys.get(), step.size}, [&](std::size_t offset, auto tiles) {
      parts.append_entries(
          {&step.keys[offset], tiles.size()}, &step.slice_counts[offset],
          [&splitter, tiles](std::size_t i) { return splitter.find_part(tiles[i]); });
    });
  }
  for (CountedPackets& packets : fragments) {
    parts.adopt_storage(std::move(packets.singles));
    parts.adopt_storage(std::move(packets.sums));
  }
  return parts;
}

}  // namespace

PartExtractor::PartExtractor(std::vector<CountedPackets> fragments, const CryptoPan* crypto_pan,
                             const TileSplitter& splitter)
    : prefix_bits_(fragments.front().singles.get_index_bits()),
      parts_(split_entries(std::move(fragments), crypto_pan, splitter, wide_counts_)),
      reader_(parts_.list_chunks()),
      entries_(std::ranges::max(reader_.get_bucket_sizes())),
      scratch_(std::ranges::max(reader_.get_bucket_sizes())) {
  TRAFMAT_CHECK(reader_.get_bucket_sizes().back() == 0, "a tile is in no part");
}

BlockLinks PartExtractor::extract_next_part() {
  std::size_t unread_count = reader_.get_bucket_sizes()[next_part_++];
  TableEntries links(unread_count);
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
    const std::size_t link_count = links.size;
    sort_leading_entries(entries_, complete_count, prefix_bits_, scratch_, links,
                         reader_.get_unread_chunks());
    combine_entries(links, link_count, wide_counts_);
  }
  return {std::move(links), wide_counts_};
}

}  // namespace trafmat
