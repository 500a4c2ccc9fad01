#include "block/link_extraction.h"

#include <algorithm>
#include <array>
#include <bit>
#include <optional>
#include <vector>

#include "block/bucket_reader.h"
#include "block/duplicate_merger.h"
#include "block/entry_sort.h"
#include "block/pseudonym_cache.h"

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

// Returns the prefixes of `prefix_bits` bits, in the order of their pseudonyms.
std::vector<std::uint32_t> sort_prefixes(int prefix_bits, const CryptoPan* crypto_pan) {
  const int shift = 32 - prefix_bits;
  std::vector<std::uint32_t> addresses(std::size_t{1} << prefix_bits);
  for (std::size_t prefix = 0; prefix < addresses.size(); ++prefix) {
    addresses[prefix] = prefix << shift;
  }
  if (crypto_pan != nullptr && prefix_bits > 0) {
    crypto_pan->anonymize_addresses(addresses);
  }
  std::vector<std::uint32_t> prefixes(addresses.size());
  for (std::size_t prefix = 0; prefix < addresses.size(); ++prefix) {
    prefixes[std::uint64_t{addresses[prefix]} >> shift] = prefix;
  }
  return prefixes;
}

// The arrays in which one bucket at a time is sorted.
struct SortArrays {
  explicit SortArrays(std::size_t capacity)
      : entries(capacity), scratch(capacity), sorted(capacity) {}

  // Passes on `entries`, whose keys are in [min_key, max_key].
  void flush_entries(LinkKey min_key, LinkKey max_key, const EntryConsumer& consume) {
    sort_entries(entries, min_key, max_key, scratch, sorted);
    consume(sorted);
  }

  TableEntries entries;
  TableEntries scratch;
  TableEntries sorted;
};

// The state of one stream_sorted_entries call.
class LinkExtractor {
 public:
  LinkExtractor(const EntryBuckets& buckets, const CryptoPan* crypto_pan,
                const EntryConsumer& consume)
      : key_span_(UINT64_MAX >> buckets.get_index_bits()),
        reader_(buckets, sort_prefixes(buckets.get_index_bits(), crypto_pan)),
        consume_(consume) {
    if (crypto_pan != nullptr) {
      cache_.emplace(*crypto_pan, buckets.count_entries());
    }
  }

  void stream_entries() {
    SortArrays arrays(std::min(std::ranges::max(reader_.get_bucket_sizes()), kMaxUndividedSize));
    LinkKey min_key = 0;
    for (const std::size_t size : reader_.get_bucket_sizes()) {
      if (size > kMaxUndividedSize) {
        add_large_bucket(size, min_key, min_key + key_span_);
      } else {
        reader_.read_entries(size, arrays.entries);
        merger_.merge_duplicates(arrays.entries);
        anonymize_keys({arrays.entries.keys.get(), arrays.entries.size});
        arrays.flush_entries(min_key, min_key + key_span_, consume_);
      }
      min_key += key_span_ + 1;
    }
  }

 private:
  // AES leaves the memory bus idle, so the next entries are prefetched between its steps.
  void anonymize_keys(std::span<LinkKey> keys) {
    constexpr std::size_t kStepSize = PseudonymCache::kMaxLinkCount;
    for (std::size_t begin = 0; cache_ && begin < keys.size(); begin += kStepSize) {
      reader_.prefetch_chunks(2 * kStepSize / EntryBuckets::kChunkCapacity);
      cache_->anonymize_links(keys.subspan(begin, std::min(kStepSize, keys.size() - begin)));
    }
  }

  // Spans most of a sample, so that a few distant keys do not compress a long row into one cell.
  CellGrid choose_grid(std::size_t size, LinkKey min_key, LinkKey max_key, int cell_bits) {
    constexpr std::size_t kSampleSize = 256;
    constexpr std::size_t kOutlierCount = 8;  // At each end.
    std::array<LinkKey, kSampleSize + kLinkPadding> storage{};
    const std::span sample = std::span(storage).first(kSampleSize);
    for (std::size_t i = 0; i < kSampleSize; ++i) {
      sample[i] = reader_.get_key(i * size / kSampleSize);
    }
    anonymize_keys(sample);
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
      anonymize_keys({step.keys.get(), step.size});
      cells.append_entries({step.keys.get(), step.size}, step.slice_counts.get(), grid);
    }

    BucketReader cell_reader(cells);
    const std::span<const std::size_t> sizes = cell_reader.get_bucket_sizes();
    SortArrays arrays(std::ranges::max(sizes));
    DuplicateMerger merger;
    for (std::size_t cell = 0; cell <= grid(max_key); ++cell) {
      const LinkKey last_key =
          cell == grid(max_key) ? max_key : grid.low_key + ((cell + 1) << grid.shift) - 1;
      cell_reader.read_entries(sizes[cell], arrays.entries);
      merger.merge_duplicates(arrays.entries);
      arrays.flush_entries(min_key, last_key, consume_);
      min_key = last_key + 1;
    }
  }

  LinkKey key_span_;  // A bucket's last key minus its first.
  BucketReader reader_;
  const EntryConsumer& consume_;
  DuplicateMerger merger_;
  std::optional<PseudonymCache> cache_;
};

}  // namespace

void stream_sorted_entries(const EntryBuckets& buckets, const CryptoPan* crypto_pan,
                           const EntryConsumer& consume) {
  LinkExtractor(buckets, crypto_pan, consume).stream_entries();
}

BlockLinks extract_links(const EntryBuckets& buckets, const CryptoPan* crypto_pan) {
  BlockLinks links(buckets.count_entries());
  stream_sorted_entries(buckets, crypto_pan,
                        [&](TableEntries& sorted) { combine_entries(sorted, links); });
  return links;
}

}  // namespace trafmat
