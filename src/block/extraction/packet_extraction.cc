#include "block/extraction/packet_extraction.h"

#include <algorithm>
#include <memory>
#include <optional>
#include <utility>

#include "block/aggregation/bucket_anonymizer.h"
#include "block/aggregation/entry_sort.h"
#include "block/aggregation/pseudonym_cache.h"
#include "common/check.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "block/extraction/packet_extraction.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "matrix/vector_ops-inl.h"

// The compiler vectorizes the plain loops of this namespace for each target.
HWY_BEFORE_NAMESPACE();
namespace trafmat::HWY_NAMESPACE {
namespace {

constexpr PacketWord kSliceIndexMask = kMaxSliceCount - 1;
constexpr PacketWord kSegmentWordMask = UINT64_MAX >>
                                        (PacketBuckets::kMinPrefixBits - kSliceIndexBits);
static_assert(kSegmentWordMask <= kMaxSortedWord);

// Anonymizes at most PseudonymCache::kMaxLinkCount packets of one bucket, and appends their segment
// words to their parts. Prefetches as many bytes at `prefetch_address`.
void split_step(std::span<const PacketWord> words, LinkKey bucket_first_key, PseudonymCache* cache,
                const TileSplitter& splitter, const std::uint8_t* prefetch_address,
                ChunkedBuckets& parts) {
  alignas(64) std::array<LinkKey, PseudonymCache::kMaxLinkCount + kLinkPadding> keys;
  for (std::size_t i = 0; i < words.size(); ++i) {
    keys[i] = PacketBuckets::get_key(words[i], bucket_first_key);
  }
  for (std::size_t offset = 0; offset < words.size_bytes(); offset += 64) {
    prefetch_to_l2(prefetch_address + offset);
  }
  if (cache != nullptr) {
    cache->anonymize_links({keys.data(), words.size()});
  }
  alignas(64) std::array<std::uint32_t, PseudonymCache::kMaxLinkCount + kLinkPadding> tiles;
  compute_tiles({keys.data(), words.size()}, tiles.data());
  for (std::size_t i = 0; i < words.size(); ++i) {
    keys[i] = (keys[i] << kSliceIndexBits & kSegmentWordMask) | (words[i] & kSliceIndexMask);
  }
  parts.append_elements(
      words.size(), [&](std::size_t i) { return splitter.find_part(tiles[i]); },
      [&](std::size_t i) { return keys[i]; });
}

// Appends one entry per word of a segment. Returns whether two neighbours have the same key.
bool expand_words(std::span<const std::uint64_t> words, LinkKey first_key, TableEntries& entries) {
  const KeyTag d;
  LinkKey* const keys = &entries.keys[entries.size];
  BlockCounts* const slice_counts = &entries.slice_counts[entries.size];
  auto has_repeat = hn::FirstN(d, 0);
  const auto expand_vector = [&](std::size_t i) HWY_ATTR {
    const Keys vector = hn::LoadU(d, &words[i]);
    hn::StoreU(hn::ShiftRight<kSliceIndexBits>(vector) | hn::Set(d, first_key), d, keys + i);
    hn::StoreU(hn::Set(d, 1) << hn::ShiftLeft<2>(vector & hn::Set(d, kSliceIndexMask)), d,
               slice_counts + i);
    return vector;
  };
  visit_vectors<KeyTag>(words.size() - 1, [&](std::size_t i, auto in_range) HWY_ATTR {
    const Keys differences =
        hn::ShiftRight<kSliceIndexBits>(expand_vector(i) ^ hn::LoadU(d, &words[i + 1]));
    has_repeat = hn::Or(has_repeat, hn::And(in_range, hn::Eq(differences, hn::Zero(d))));
  });
  expand_vector(words.size() - 1);
  entries.size += words.size();
  return !hn::AllFalse(d, has_repeat);
}

}  // namespace
}  // namespace trafmat::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace trafmat {
namespace {

HWY_EXPORT(split_step);
HWY_EXPORT(expand_words);

constexpr std::size_t kPrefetchedChunkCount = 2;

}  // namespace

PacketExtractor::PacketExtractor(PacketBuckets buckets, const CryptoPan* crypto_pan,
                                 const TileSplitter& splitter)
    : packet_count_(buckets.count_entries()),
      prefix_bits_(buckets.get_index_bits()),
      segment_ends_(splitter.get_part_count()),
      parts_(buckets.count_bytes(), segment_ends_.size() + 1) {
  split_packets(std::move(buckets), crypto_pan, splitter);
  TRAFMAT_CHECK(parts_.count_bucket_bytes(segment_ends_.size()) == 0, "a tile is in no part");
  chunks_ = parts_.list_chunks().chunks;
  std::size_t max_segment_size = 0;
  for (const SegmentEnds& ends : segment_ends_) {
    for (std::uint32_t begin = 0; const std::uint32_t end : ends) {
      max_segment_size = std::max<std::size_t>(max_segment_size, end - std::exchange(begin, end));
    }
  }
  const std::size_t capacity = max_segment_size + PacketBuckets::kChunkCapacity + kLinkPadding;
  storage_ = std::make_unique_for_overwrite<std::uint64_t[]>(3 * capacity);
  words_ = storage_.get();
  scratch_ = words_ + capacity;
  sorted_ = scratch_ + capacity;
}

void PacketExtractor::split_packets(PacketBuckets buckets, const CryptoPan* crypto_pan,
                                    const TileSplitter& splitter) {
  std::optional<PseudonymCache> cache;
  if (crypto_pan != nullptr) {
    cache.emplace(*crypto_pan, packet_count_);
  }
  const std::vector<std::uint32_t> prefixes = sort_prefixes(prefix_bits_, crypto_pan);
  const ChunkedBuckets::ChunkList list = buckets.list_chunks(prefixes);
  std::span<const ByteSpan> chunks = list.chunks;
  for (std::size_t rank = 0; rank < prefixes.size(); ++rank) {
    for (std::size_t byte_count = list.bucket_bytes[rank]; byte_count > 0;) {
      const std::span words = get_elements<PacketWord>(chunks.front());
      const ByteSpan later_chunk = chunks[std::min(kPrefetchedChunkCount, chunks.size() - 1)];
      for (std::size_t begin = 0; begin < words.size(); begin += PseudonymCache::kMaxLinkCount) {
        HWY_DYNAMIC_DISPATCH(split_step)(
            words.subspan(begin, std::min(PseudonymCache::kMaxLinkCount, words.size() - begin)),
            buckets.get_first_key(prefixes[rank]), cache ? &*cache : nullptr, splitter,
            later_chunk.data() + begin * sizeof(PacketWord), parts_);
      }
      parts_.reuse_chunks(chunks.first(1));
      byte_count -= words.size_bytes();
      chunks = chunks.subspan(1);
    }
    if (const std::size_t bucket_count = prefixes.size() / kSegmentCount;
        (rank + 1) % bucket_count == 0) {
      for (std::size_t part = 0; part < segment_ends_.size(); ++part) {
        segment_ends_[part][rank / bucket_count] =
            parts_.count_bucket_bytes(part) / sizeof(PacketWord);
      }
    }
  }
  parts_.adopt_storage(std::move(buckets));
}

void PacketExtractor::read_words(std::size_t word_count) {
  for (; word_count_ < word_count; ++next_chunk_) {
    const std::span words = get_elements<std::uint64_t>(chunks_[next_chunk_]);
    std::ranges::copy(words, words_ + std::exchange(word_count_, word_count_ + words.size()));
  }
}

BlockLinks PacketExtractor::extract_next_part() {
  const SegmentEnds& ends = segment_ends_[next_part_++];
  TableEntries links(ends.back());
  for (std::size_t segment = 0; segment < kSegmentCount; ++segment) {
    const std::size_t size = ends[segment] - (segment == 0 ? 0 : ends[segment - 1]);
    if (size == 0) {
      continue;
    }
    read_words(size);
    const std::span later_chunks = std::span(chunks_).subspan(next_chunk_);
    sort_words({words_, size}, prefix_bits_ - kSliceIndexBits, scratch_, sorted_, later_chunks);
    if (HWY_DYNAMIC_DISPATCH(expand_words)({sorted_, size}, LinkKey{segment} << (64 - kSegmentBits),
                                           links)) {
      combine_entries(links, links.size - size, wide_counts_);
    }
    std::shift_left(words_, words_ + word_count_, static_cast<std::ptrdiff_t>(size));
    word_count_ -= size;
  }
  return {std::move(links), wide_counts_};
}

}  // namespace trafmat
#endif
