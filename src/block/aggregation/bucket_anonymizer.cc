#include "block/aggregation/bucket_anonymizer.h"

#include <algorithm>
#include <array>
#include <bit>
#include <numeric>

#include "common/prefetch.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "block/aggregation/bucket_anonymizer.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "matrix/vector_ops-inl.h"

HWY_BEFORE_NAMESPACE();
namespace trafmat::HWY_NAMESPACE {
namespace {

// Also prefetches a later chunk.
void append_singles(std::span<const PacketWord> words, LinkKey bucket_first_key,
                    std::size_t fragment_index, const PacketWord* later_chunk,
                    TableEntries& entries) {
  const KeyTag d;
  LinkKey* const keys = &entries.keys[entries.size];
  BlockCounts* const counts = &entries.slice_counts[entries.size];
  const Keys first_slice_counts =
      hn::Set(d, BlockCounts{1} << kFragmentCountsBits * fragment_index);
  for (std::size_t i = 0; i < words.size(); i += hn::Lanes(d)) {
    __builtin_prefetch(later_chunk + i);
    const Keys vector = hn::Load(d, &words[i]);
    hn::StoreU(hn::ShiftRight<kSliceIndexBits>(vector) | hn::Set(d, bucket_first_key), d, keys + i);
    hn::StoreU(first_slice_counts << hn::ShiftLeft<2>(vector & hn::Set(d, kMaxSliceCount - 1)), d,
               counts + i);
  }
  entries.size += words.size();
}

// Moves the low nibble of each byte to the low half of its lane.
HWY_INLINE Keys pack_bytes(Keys bytes) {
  const KeyTag d;
  const Keys pairs = (bytes | hn::ShiftRight<4>(bytes)) & hn::Set(d, 0x00FF00FF00FF00FF);
  const Keys quads = (pairs | hn::ShiftRight<8>(pairs)) & hn::Set(d, 0x0000FFFF0000FFFF);
  return (quads | hn::ShiftRight<16>(quads)) & hn::Set(d, UINT32_MAX);
}

// Appends the sums that have narrow counts, and then the others. Also prefetches a later chunk.
void append_sums(std::span<const TableEntry> sums, std::size_t fragment_index,
                 const TableEntry* later_chunk, WideCountTable& wide_counts,
                 TableEntries& entries) {
  const KeyTag d;
  const int shift = static_cast<int>(kFragmentCountsBits * fragment_index);
  const auto select_sums = [&](auto load_counts) HWY_ATTR {
    entries.size += select_entries(
        sums.size(), &entries.keys[entries.size], &entries.slice_counts[entries.size],
        [&](std::size_t i, auto in_range) HWY_ATTR {
          __builtin_prefetch(later_chunk + i);
          __builtin_prefetch(later_chunk + i + 4);
          Keys bytes;
          Keys keys;
          hn::LoadInterleaved2(d, &sums[i].slice_counts, bytes, keys);
          const Keys excess = bytes & hn::Set(d, ~(kMaxNarrowCount * 0x0101010101010101));
          EntryLanes lanes = load_counts(keys, bytes, hn::Eq(excess, hn::Zero(d)));
          lanes.mask = hn::And(lanes.mask, in_range);
          return lanes;
        });
  };
  select_sums([&](Keys keys, Keys bytes, auto is_narrow) HWY_ATTR {
    return EntryLanes{keys, hn::ShiftLeftSame(pack_bytes(bytes), shift), is_narrow};
  });
  const std::size_t narrow_end = entries.size;
  select_sums([](Keys keys, Keys bytes, auto is_narrow)
                  HWY_ATTR { return EntryLanes{keys, bytes, hn::Not(is_narrow)}; });
  for (BlockCounts& counts :
       std::span(&entries.slice_counts[narrow_end], entries.size - narrow_end)) {
    using Bytes [[gnu::vector_size(kMaxSliceCount)]] = std::uint8_t;
    counts = BlockCounts{wide_counts.store_counts(
                 __builtin_convertvector(std::bit_cast<Bytes>(counts), SliceVector))}
             << shift;
  }
}

}  // namespace
}  // namespace trafmat::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace trafmat {
namespace {

HWY_EXPORT(append_singles);
HWY_EXPORT(append_sums);

// A step ends with the bucket in which it reaches the minimum. Duplicates in different steps
// remain.
constexpr std::size_t kMinStepSize = 1024;
constexpr std::size_t kMaxStepSize = DuplicateMerger::kMaxEntryCount;

// In chunks.
constexpr std::size_t kL1PrefetchDistance = 2;
constexpr std::size_t kMaxL2PrefetchDistance = 48;

}  // namespace

std::vector<std::uint32_t> sort_prefixes(int prefix_bits, const CryptoPan* crypto_pan) {
  const int shift = 32 - prefix_bits;
  std::vector<std::uint32_t> addresses(std::size_t{1} << prefix_bits);
  for (std::size_t prefix = 0; prefix < addresses.size(); ++prefix) {
    addresses[prefix] = prefix << shift;
  }
  if (crypto_pan != nullptr) {
    crypto_pan->anonymize_addresses(addresses);
  }
  std::vector<std::uint32_t> prefixes(addresses.size());
  for (std::size_t prefix = 0; prefix < addresses.size(); ++prefix) {
    prefixes[addresses[prefix] >> shift] = prefix;
  }
  return prefixes;
}

BucketAnonymizer::BucketAnonymizer(std::span<const CountedPackets> fragments,
                                   const CryptoPan* crypto_pan, WideCountTable& wide_counts)
    : wide_counts_(wide_counts), prefix_bits_(fragments.front().singles.get_index_bits()) {
  list_chunks(fragments, crypto_pan);
  const std::size_t max_step_size = std::min(get_max_run_size(), kMaxStepSize);
  step_ = TableEntries(max_step_size);
  merger_ = DuplicateMerger(max_step_size);
  for (const CountedPackets& packets : fragments) {
    wide_counts.reserve_counts(packets.sums.count_entries());
  }
  if (crypto_pan != nullptr) {
    cache_.emplace(*crypto_pan, count_entries(fragments));
  }
}

// A bucket's sums, which may have wide counts, follow its single packets.
void BucketAnonymizer::list_chunks(std::span<const CountedPackets> fragments,
                                   const CryptoPan* crypto_pan) {
  struct Source {
    ChunkedBuckets::ChunkList list;
    ChunkOrigin origin;
    std::size_t next_chunk = 0;
  };
  const std::vector<std::uint32_t> prefixes = sort_prefixes(prefix_bits_, crypto_pan);
  std::vector<Source> sources;
  for (const bool has_sums : {false, true}) {
    for (std::uint8_t index = 0; const CountedPackets& packets : fragments) {
      sources.push_back(
          {has_sums ? packets.sums.list_chunks(prefixes) : packets.singles.list_chunks(prefixes),
           {.fragment_index = index++, .has_sums = has_sums}});
    }
  }
  for (std::size_t rank = 0; rank < prefixes.size(); ++rank) {
    std::size_t bucket_size = 0;
    for (auto& [list, origin, next_chunk] : sources) {
      bucket_size +=
          list.bucket_bytes[rank] / (origin.has_sums ? sizeof(TableEntry) : sizeof(PacketWord));
      origin.prefix = prefixes[rank];
      for (std::size_t byte_count = 0; byte_count < list.bucket_bytes[rank];) {
        byte_count += chunks_.emplace_back(list.chunks[next_chunk++]).size();
        origins_.push_back(origin);
      }
    }
    max_bucket_size_ = std::max(max_bucket_size_, bucket_size);
  }
}

std::size_t BucketAnonymizer::get_max_run_size() const { return kMinStepSize + max_bucket_size_; }

TableEntries& BucketAnonymizer::read_step() {
  step_begin_ = step_end_;
  step_.size = 0;
  const bool continues_bucket = step_end_ > 0 && !is_at_bucket_end();
  do {
    append_next_chunk();
  } while (!is_step_complete(continues_bucket));
  merger_.merge_duplicates(step_, wide_counts_);
  // AES leaves the memory bus idle, so the next chunks are prefetched between its calls.
  constexpr std::size_t kLinkCount = PseudonymCache::kMaxLinkCount;
  for (std::size_t begin = 0; cache_ && begin < step_.size; begin += kLinkCount) {
    prefetch_chunks(3 * kLinkCount / PacketBuckets::kChunkCapacity);
    cache_->anonymize_links({&step_.keys[begin], std::min(kLinkCount, step_.size - begin)});
  }
  return step_;
}

bool BucketAnonymizer::is_step_complete(bool continues_bucket) const {
  return !has_more_steps() || step_.size + PacketBuckets::kChunkCapacity > kMaxStepSize ||
         ((step_.size >= kMinStepSize || continues_bucket) && is_at_bucket_end());
}

void BucketAnonymizer::append_next_chunk() {
  const ByteSpan later_chunk =
      chunks_[std::min(step_end_ + kL1PrefetchDistance, chunks_.size() - 1)];
  const auto [prefix, fragment_index, has_sums] = origins_[step_end_];
  const ByteSpan chunk = chunks_[step_end_++];
  if (has_sums) {
    HWY_DYNAMIC_DISPATCH(append_sums)(get_elements<TableEntry>(chunk), fragment_index,
                                      get_elements<TableEntry>(later_chunk).data(), wide_counts_,
                                      step_);
    return;
  }
  HWY_DYNAMIC_DISPATCH(append_singles)(get_elements<PacketWord>(chunk),
                                       LinkKey{prefix} << (64 - prefix_bits_), fragment_index,
                                       get_elements<PacketWord>(later_chunk).data(), step_);
}

void BucketAnonymizer::prefetch_chunks(std::size_t chunk_count) {
  prefetch_end_ = std::max(prefetch_end_, step_end_);
  const std::size_t end =
      std::min({prefetch_end_ + chunk_count, step_end_ + kMaxL2PrefetchDistance, chunks_.size()});
  for (; prefetch_end_ < end; ++prefetch_end_) {
    prefetch_bytes(chunks_[prefetch_end_]);
  }
}

}  // namespace trafmat
#endif
