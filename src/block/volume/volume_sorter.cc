#include "block/volume/volume_sorter.h"

#include <algorithm>
#include <array>
#include <bit>
#include <memory>
#include <optional>
#include <random>
#include <utility>

#include "block/aggregation/bucket_anonymizer.h"
#include "block/aggregation/entry_sort.h"
#include "block/codec/scalar_loop.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "block/volume/volume_sorter.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "matrix/vector_ops-inl.h"

HWY_BEFORE_NAMESPACE();
namespace trafmat::HWY_NAMESPACE {
namespace {

using Visitor = std::function<void(std::span<const VolumeEntry>)>;

// A *pair* is a distinct link and service. Its index is that of one of its sums in the bucket.
constexpr int kIndexBits = kBlockLevel;
constexpr std::uint64_t kIndexMask = (std::uint64_t{1} << kIndexBits) - 1;
constexpr int kSliceCount = 1 << VolumeEntry::kSliceBits;

// A larger bucket, as of an attack, is sorted with its repetitions. Hashing it would miss the cache
// several times per sum.
constexpr std::size_t kMaxHashedSumCount = std::size_t{1} << 17;

// Processes one bucket at a time, which usually fits the cache.
class BucketSorter {
 public:
  BucketSorter(std::size_t max_sum_count, std::size_t total_sum_count, const CryptoPan* crypto_pan)
      : max_sum_count_(max_sum_count),
        pairs_(max_sum_count),
        scratch_(max_sum_count),
        sorted_pairs_(max_sum_count),
        pair_indexes_(
            std::make_unique_for_overwrite<std::uint32_t[]>(max_sum_count + kLinkPadding)),
        slice_sets_(std::make_unique_for_overwrite<std::uint32_t[]>(max_sum_count)) {
    if (crypto_pan != nullptr) {
      pseudonyms_.emplace(*crypto_pan, total_sum_count);
    }
  }

  void visit_bucket(std::uint64_t prefix, std::span<const ByteSpan> chunks, std::size_t sum_count,
                    std::span<const ByteSpan> later_chunks, const Visitor& visit) {
    read_keys(prefix << (64 - PartialSum::kPrefixBits), chunks);
    pairs_.size = sum_count;
    if (sum_count <= kMaxHashedSumCount) {
      find_pair_indexes(sum_count);
      remove_repeated_keys(sum_count);
    }
    anonymize_pairs();
    sorted_pairs_.size = 0;
    sort_leading_entries(pairs_, pairs_.size, PartialSum::kPrefixBits, scratch_, sorted_pairs_,
                         later_chunks);
    sort_services();
    if (sum_count <= kMaxHashedSumCount) {
      visit_entries(add_sums(chunks), visit);
    } else {
      visit_repeated_pairs(chunks, visit);
    }
  }

 private:
  // Gives each sum an element of pairs_, whose value is its service above its index.
  HWY_NOINLINE void read_keys(LinkKey first_link, std::span<const ByteSpan> chunks) {
    std::size_t begin = 0;
    for (const ByteSpan& chunk : chunks) {
      const std::uint8_t* const later_chunk = std::min(&chunk + 2, &chunks.back())->data();
      for (std::size_t offset = 0; offset < ChunkedBuckets::kChunkBytes; offset += 64) {
        prefetch_to_l2(later_chunk + offset);
      }
      const std::span sums = get_elements<PartialSum>(chunk);
      LinkKey* HWY_RESTRICT const links = &pairs_.keys[begin];
      std::uint64_t* HWY_RESTRICT const values = &pairs_.slice_counts[begin];
      std::uint32_t* HWY_RESTRICT const slice_sets = &slice_sets_[begin];
      for (std::size_t index = 0; index < sums.size(); ++index) {
        links[index] = sums[index].get_link_suffix() | first_link;
        values[index] = sums[index].get_service() << kIndexBits | (begin + index);
        slice_sets[index] = 1U << sums[index].get_slice();
      }
      begin += sums.size();
    }
  }

  // In each round, the last sum of each slot of a direct-mapped table becomes the pair of those
  // with its key. The others try again with another hash. No store address depends on a loaded
  // slot.
  HWY_NOINLINE void find_pair_indexes(std::size_t sum_count) {
    // Traffic must not be able to choose colliding keys.
    static const std::uint64_t seed = std::mt19937_64(std::random_device()())();
    using Word [[gnu::may_alias]] = std::uint32_t;
    auto* const table = reinterpret_cast<Word*>(scratch_.keys.get());
    auto* const slots = reinterpret_cast<Word*>(scratch_.slice_counts.get());
    Word* const pending_indexes = slots + sum_count;
    const LinkKey* const links = pairs_.keys.get();
    const std::uint64_t* const values = pairs_.slice_counts.get();
    std::uint32_t* const pair_indexes = pair_indexes_.get();
    std::uint64_t factor = seed;
    const auto run_round = [&](std::size_t count, auto get_index) HWY_ATTR {
      factor = (factor * 0xD1342543DE82EF95) + 1;
      const std::uint64_t link_factor = factor | 1;
      const std::uint64_t service_factor = std::rotl(factor, 29) | 1;
      const std::uint64_t slot_count = std::min(8 * count, 2 * (max_sum_count_ + kLinkPadding));
      visit_indexes(count, [&](std::size_t position) {
        const std::size_t index = get_index(position);
        const std::uint64_t hash =
            (links[index] * link_factor) + ((values[index] >> kIndexBits) * service_factor);
        const std::uint32_t slot = (hash >> 32) * slot_count >> 32;
        slots[position] = slot;
        table[slot] = index;
      });
      std::size_t pending_count = 0;
      visit_indexes(count, [&](std::size_t position) {
        const std::size_t index = get_index(position);
        const std::size_t last = pair_indexes[index] = table[slots[position]];
        pending_indexes[pending_count] = index;
        pending_count +=
            ((links[last] ^ links[index]) | (values[last] ^ values[index]) >> kIndexBits) != 0 ? 1
                                                                                               : 0;
      });
      return pending_count;
    };
    for (std::size_t count = run_round(sum_count, std::identity()); count != 0;) {
      count = run_round(count, [=](std::size_t position) { return pending_indexes[position]; });
    }
  }

  HWY_NOINLINE void remove_repeated_keys(std::size_t sum_count) {
    const std::uint32_t* const pair_indexes = pair_indexes_.get();
    std::uint32_t* const slice_sets = slice_sets_.get();
    visit_indexes(sum_count,
                  [&](std::size_t index) { slice_sets[pair_indexes[index]] |= slice_sets[index]; });
    LinkKey* const links = pairs_.keys.get();
    std::uint64_t* const values = pairs_.slice_counts.get();
    const KeyTag d;
    pairs_.size =
        select_entries(sum_count, links, values, [&](std::size_t index, auto in_range) HWY_ATTR {
          const Keys indexes = hn::PromoteTo(
              d, hn::LoadU(hn::Rebind<std::uint32_t, KeyTag>(), pair_indexes + index));
          const Keys vector = hn::LoadU(d, values + index);
          return EntryLanes{hn::LoadU(d, links + index), vector,
                            hn::And(in_range, hn::Eq(indexes, vector & hn::Set(d, kIndexMask)))};
        });
  }

  void anonymize_pairs() {
    // The cache overwrites some keys after its argument, unless that has whole vectors.
    static_assert(PseudonymCache::kMaxLinkCount % kLinkPadding == 0);
    for (std::size_t begin = 0; pseudonyms_ && begin < pairs_.size;
         begin += PseudonymCache::kMaxLinkCount) {
      pseudonyms_->anonymize_links(
          {&pairs_.keys[begin], std::min(PseudonymCache::kMaxLinkCount, pairs_.size - begin)});
    }
  }

  // Orders the pairs of each link.
  HWY_NOINLINE void sort_services() {
    const std::size_t size = sorted_pairs_.size;
    const LinkKey* const links = sorted_pairs_.keys.get();
    std::uint64_t* const values = sorted_pairs_.slice_counts.get();
    // Three rounds of an odd-even transposition sort order most links without a branch.
    for (const std::size_t first_index : {1, 2, 1}) {
      for (std::size_t index = first_index; index < size; index += 2) {
        const std::uint64_t left = values[index - 1];
        const std::uint64_t right = values[index];
        const std::uint64_t change = (left ^ std::min(left, right)) &
                                     -static_cast<std::uint64_t>(links[index - 1] == links[index]);
        values[index - 1] = left ^ change;
        values[index] = right ^ change;
      }
    }
    for (std::size_t index = 1; index < size; ++index) {
      const std::uint64_t disorder =
          (values[index] - values[index - 1]) >> 63 & (links[index - 1] == links[index] ? 1 : 0);
      if (disorder == 0) [[likely]] {
        continue;
      }
      std::size_t begin = index - 1;
      while (begin > 0 && links[begin - 1] == links[index]) {
        --begin;
      }
      while (index + 1 < size && links[index + 1] == links[begin]) {
        ++index;
      }
      sort_values({values + begin, values + index + 1});
    }
  }

  void sort_values(std::span<std::uint64_t> values) {
    constexpr std::size_t kMinVectorizedSize = 16;
    if (values.size() < kMinVectorizedSize) {
      std::sort(values.begin(), values.end());
      return;
    }
    sort_words(values, /*prefix_bits=*/64 - kServiceKeyBits - kIndexBits, scratch_.keys.get(),
               scratch_.slice_counts.get(), {});
    std::copy_n(scratch_.slice_counts.get(), values.size(), values.data());
  }

  // An entry's totals, and the rank of its pair above its slice.
  struct Entries {
    std::uint64_t* totals;
    std::uint64_t* origins;
    std::size_t size;
  };

  HWY_NOINLINE Entries add_sums(std::span<const ByteSpan> chunks) {
    // A slice set gets the position of its pair's first entry in its high bits.
    std::uint32_t* const slice_sets = slice_sets_.get();
    std::uint64_t* const ranks = scratch_.keys.get();
    const std::uint64_t* const values = sorted_pairs_.slice_counts.get();
    std::uint32_t entry_count = 0;
    visit_indexes(sorted_pairs_.size, [&](std::size_t rank) {
      const std::size_t index = values[rank] & kIndexMask;
      const std::uint32_t slice_set = slice_sets[index];
      slice_sets[index] = entry_count << kSliceCount | slice_set;
      ranks[index] = rank << VolumeEntry::kSliceBits;
      entry_count += std::popcount(slice_set);
    });
    const Entries entries{pairs_.keys.get(), pairs_.slice_counts.get(), entry_count};
    std::fill_n(entries.totals, entry_count, 0);
    const std::uint32_t* pair_index = pair_indexes_.get();
    for (const ByteSpan chunk : chunks) {
      for (const PartialSum sum : get_elements<PartialSum>(chunk)) {
        const std::uint32_t index = *pair_index++;
        const std::uint32_t slice_set = slice_sets[index];
        const std::size_t position =
            (slice_set >> kSliceCount) + std::popcount(slice_set & ((1U << sum.get_slice()) - 1));
        entries.totals[position] +=
            sum.get_byte_count() << kSlicePacketBits | sum.get_packet_count();
        entries.origins[position] = ranks[index] | sum.get_slice();
      }
    }
    return entries;
  }

  HWY_NOINLINE void visit_entries(Entries entries, const Visitor& visit) const {
    std::array<VolumeEntry, 256> step;
    const LinkKey* const links = sorted_pairs_.keys.get();
    const std::uint64_t* const values = sorted_pairs_.slice_counts.get();
    for (std::size_t begin = 0; begin < entries.size; begin += step.size()) {
      const std::size_t size = std::min(step.size(), entries.size - begin);
      visit_indexes(size, [&](std::size_t index) {
        const std::uint64_t origin = entries.origins[begin + index];
        const std::uint64_t totals = entries.totals[begin + index];
        const std::size_t rank = origin >> VolumeEntry::kSliceBits;
        step[index] = {links[rank],
                       values[rank] >> kIndexBits << VolumeEntry::kSliceBits |
                           (origin & VolumeEntry::kSliceMask),
                       totals & kSlicePacketMask, totals >> kSlicePacketBits};
      });
      visit(std::span(step).first(size));
    }
  }

  // As add_sums() and visit_entries(), if sorted_pairs_ has an element for each sum.
  HWY_NOINLINE void visit_repeated_pairs(std::span<const ByteSpan> chunks,
                                         const Visitor& visit) const {
    constexpr std::size_t kChunkSize = ChunkedBuckets::kChunkBytes / sizeof(PartialSum);
    constexpr std::size_t kPrefetchDistance = 32;
    const std::size_t size = sorted_pairs_.size;
    const LinkKey* const links = sorted_pairs_.keys.get();
    const std::uint64_t* const values = sorted_pairs_.slice_counts.get();
    const auto find_sum = [&](std::size_t rank) {
      const std::size_t index = values[rank] & kIndexMask;
      return &get_elements<PartialSum>(chunks[index / kChunkSize])[index % kChunkSize];
    };
    std::array<VolumeEntry, 256> step;
    std::size_t step_size = 0;
    std::array<std::uint64_t, kSliceCount> totals{};
    std::uint32_t slice_set = 0;
    for (std::size_t rank = 0; rank < size; ++rank) {
      __builtin_prefetch(find_sum(std::min(rank + kPrefetchDistance, size - 1)));
      const PartialSum& sum = *find_sum(rank);
      totals[sum.get_slice()] += sum.get_byte_count() << kSlicePacketBits | sum.get_packet_count();
      slice_set |= 1U << sum.get_slice();
      if (rank + 1 < size && links[rank + 1] == links[rank] &&
          values[rank + 1] >> kIndexBits == sum.get_service()) {
        continue;
      }
      for (; slice_set != 0; slice_set &= slice_set - 1) {
        const int slice = std::countr_zero(slice_set);
        step[step_size++] = {links[rank], sum.get_service() << VolumeEntry::kSliceBits | slice,
                             totals[slice] & kSlicePacketMask, totals[slice] >> kSlicePacketBits};
        totals[slice] = 0;
      }
      if (step_size + kSliceCount > step.size() || rank + 1 == size) {
        visit(std::span(step).first(std::exchange(step_size, 0)));
      }
    }
  }

  std::size_t max_sum_count_;
  // The arrays of the first two also serve as those of the hash table and of Entries.
  TableEntries pairs_;
  TableEntries scratch_;
  TableEntries sorted_pairs_;
  std::unique_ptr<std::uint32_t[]> pair_indexes_;  // By sum.
  std::unique_ptr<std::uint32_t[]> slice_sets_;    // By pair. Bit i is set if slice i has packets.
  std::optional<PseudonymCache> pseudonyms_;
};

void visit_sorted_sums_kernel(const ChunkedBuckets& sums, const CryptoPan* crypto_pan,
                              const Visitor& visit) {
  const std::vector<std::uint32_t> prefixes = sort_prefixes(PartialSum::kPrefixBits, crypto_pan);
  const ChunkedBuckets::ChunkList list = sums.list_chunks(prefixes);
  BucketSorter sorter(std::ranges::max(list.bucket_bytes) / sizeof(PartialSum),
                      sums.count_bytes() / sizeof(PartialSum), crypto_pan);
  std::span<const ByteSpan> chunks = list.chunks;
  for (std::size_t index = 0; index < prefixes.size(); ++index) {
    if (const std::size_t byte_count = list.bucket_bytes[index]; byte_count != 0) {
      const std::size_t chunk_count = ((byte_count - 1) / ChunkedBuckets::kChunkBytes) + 1;
      sorter.visit_bucket(prefixes[index], chunks.first(chunk_count),
                          byte_count / sizeof(PartialSum), chunks.subspan(chunk_count), visit);
      chunks = chunks.subspan(chunk_count);
    }
  }
}

}  // namespace
}  // namespace trafmat::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace trafmat {

HWY_EXPORT(visit_sorted_sums_kernel);

void visit_sorted_sums(const ChunkedBuckets& sums, const CryptoPan* crypto_pan,
                       const std::function<void(std::span<const VolumeEntry>)>& visit) {
  HWY_DYNAMIC_DISPATCH(visit_sorted_sums_kernel)(sums, crypto_pan, visit);
}

}  // namespace trafmat
#endif
