#include "block/extraction/link_extraction.h"

#include <algorithm>
#include <array>
#include <bit>
#include <utility>

#include "block/aggregation/bucket_anonymizer.h"
#include "block/aggregation/duplicate_merger.h"
#include "block/aggregation/entry_sort.h"
#include "block/extraction/packet_extraction.h"

namespace trafmat {
namespace {

// A larger bucket, such as a scanner's, is divided again in steps of kDivisionStepSize entries.
constexpr std::size_t kMaxUndividedSize = std::size_t{1} << 16;
constexpr std::size_t kDivisionStepSize = 4 * EntryBuckets::kChunkCapacity;

// Maps keys to cells of equal width. Keys outside [low_key, high_key] belong to the nearest cell.
struct CellGrid {
  std::size_t operator()(LinkKey key) const {
    return (std::min(std::max(key, low_key), high_key) - low_key) >> shift;
  }

  LinkKey low_key;
  LinkKey high_key;
  int shift;
};

// The arrays in which one bucket at a time is sorted.
struct SortArrays {
  explicit SortArrays(std::size_t capacity)
      : entries(capacity), scratch(capacity), sorted(capacity) {}

  // Appends the sums of `entries`, whose keys are in [min_key, max_key], to `links`.
  void append_links(LinkKey min_key, LinkKey max_key, BlockLinks& links) {
    sort_entries(entries, min_key, max_key, scratch, sorted);
    combine_entries(sorted, links);
  }

  TableEntries entries;
  TableEntries scratch;
  TableEntries sorted;
};

// The state of one extract_links call.
class LinkExtractor {
 public:
  LinkExtractor(const EntryBuckets& buckets, const CryptoPan* crypto_pan)
      : key_span_(UINT64_MAX >> buckets.get_index_bits()),
        anonymizer_(buckets, crypto_pan),
        links_(buckets.count_entries()) {}

  BlockLinks extract_links() && {
    SortArrays arrays(std::min(std::ranges::max(reader_.get_bucket_sizes()), kMaxUndividedSize));
    LinkKey min_key = 0;
    for (const std::size_t size : reader_.get_bucket_sizes()) {
      if (size > kMaxUndividedSize) {
        add_large_bucket(size, min_key, min_key + key_span_);
      } else {
        anonymizer_.read_distinct_entries(size, arrays.entries);
        arrays.append_links(min_key, min_key + key_span_, links_);
      }
      min_key += key_span_ + 1;
    }
    return std::move(links_);
  }

 private:
  // Spans most of a sample, so that a few distant keys do not compress a long row into one cell.
  CellGrid choose_grid(std::size_t size, LinkKey min_key, LinkKey max_key, int cell_bits) {
    constexpr std::size_t kSampleSize = 256;
    constexpr std::size_t kOutlierCount = 8;  // At each end.
    std::array<LinkKey, kSampleSize + kLinkPadding> storage{};
    const std::span sample = std::span(storage).first(kSampleSize);
    for (std::size_t i = 0; i < kSampleSize; ++i) {
      sample[i] = reader_.get_key(i * size / kSampleSize);
    }
    anonymizer_.anonymize_keys(sample);
    std::ranges::sort(sample);
    LinkKey low_key = sample[kOutlierCount];
    LinkKey high_key = sample[kSampleSize - 1 - kOutlierCount];
    const LinkKey margin = (high_key - low_key) / (kSampleSize / kOutlierCount);
    low_key -= std::min(margin, low_key - min_key);
    high_key += std::min(margin, max_key - high_key);
    return {low_key, high_key,
            std::max<int>(std::bit_width(high_key - low_key), cell_bits) - cell_bits};
  }

  void add_large_bucket(std::size_t size, LinkKey min_key, LinkKey max_key) {
    EntryBuckets cells(size);
    const CellGrid grid = choose_grid(size, min_key, max_key, cells.get_index_bits());
    TableEntries step(kDivisionStepSize);
    for (std::size_t begin = 0; begin < size; begin += kDivisionStepSize) {
      reader_.read_entries(std::min(kDivisionStepSize, size - begin), step);
      anonymizer_.anonymize_keys({step.keys.get(), step.size});
      cells.append_entries({step.keys.get(), step.size}, step.slice_counts.get(),
                           [grid, keys = step.keys.get()](std::size_t i) { return grid(keys[i]); });
    }

    BucketReader cell_reader(cells.list_chunks());
    const std::span<const std::size_t> sizes = cell_reader.get_bucket_sizes();
    SortArrays arrays(std::ranges::max(sizes));
    DuplicateMerger merger;
    for (std::size_t cell = 0; cell <= grid(max_key); ++cell) {
      const LinkKey last_key =
          cell == grid(max_key) ? max_key : grid.low_key + ((cell + 1) << grid.shift) - 1;
      cell_reader.read_entries(sizes[cell], arrays.entries);
      merger.merge_duplicates(arrays.entries);
      arrays.append_links(min_key, last_key, links_);
      min_key = last_key + 1;
    }
  }

  LinkKey key_span_;  // A bucket's last key minus its first.
  BucketAnonymizer anonymizer_;
  BucketReader& reader_ = anonymizer_.get_reader();
  BlockLinks links_;
};

}  // namespace

BlockLinks extract_links(CountedPackets packets, const CryptoPan* crypto_pan) {
  if (auto* const buckets = std::get_if<PacketBuckets>(&packets)) {
    return PacketExtractor(std::move(*buckets), crypto_pan, nullptr).extract_next_part();
  }
  return LinkExtractor(std::get<EntryBuckets>(packets), crypto_pan).extract_links();
}

}  // namespace trafmat
