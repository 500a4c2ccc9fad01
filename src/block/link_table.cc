#include "block/link_table.h"

#include <algorithm>
#include <bit>

#include "common/bytes.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "block/link_table.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace trafmat::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

using Bucket = LinkTable::Bucket;

constexpr std::size_t kOldestIndex = LinkTable::kBucketSize - 1;
constexpr std::size_t kMaxStagedCount = 1024;
constexpr std::size_t kPrefetchDistance = 48;

// Appends to a TableEntries. A local copy of its fields stays in registers.
struct EntryAppender {
  // Keeps the entry only if `slice_counts` is nonzero.
  HWY_INLINE void append_entry(LinkKey key, PackedSliceCounts entry_counts) {
    keys[size] = key;
    slice_counts[size] = entry_counts;
    size += entry_counts != 0 ? 1 : 0;
  }

  LinkKey* keys;
  PackedSliceCounts* slice_counts;
  std::size_t size;
};

// Counts one packet. `increment` has a 1 in the byte of its slice.
HWY_INLINE void update_bucket_scalar(Bucket& bucket, LinkKey key, PackedSliceCounts increment,
                                     EntryAppender& evicted) {
  const std::size_t index = std::ranges::find(bucket.keys, key) - bucket.keys.begin();
  if (index < LinkTable::kBucketSize) {
    if ((~bucket.slice_counts[index] & kMaxPackedCount * increment) == 0) {
      evicted.append_entry(key, std::exchange(bucket.slice_counts[index], 0));
    }
    bucket.slice_counts[index] += increment;
    return;
  }
  evicted.append_entry(bucket.keys[kOldestIndex], bucket.slice_counts[kOldestIndex]);
  bucket = {{key, bucket.keys[0], bucket.keys[1], bucket.keys[2]},
            {increment, bucket.slice_counts[0], bucket.slice_counts[1], bucket.slice_counts[2]}};
}

#if HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX2

// Equivalent to update_bucket_scalar, without a branch on whether the key is present.
HWY_INLINE void update_bucket(Bucket& bucket, LinkKey key, PackedSliceCounts increment,
                              EntryAppender& evicted) {
  const hn::FixedTag<std::uint64_t, LinkTable::kBucketSize> d;
  const auto keys = hn::Load(d, bucket.keys.data());
  const auto counts = hn::Load(d, bucket.slice_counts.data());
  const auto matches = hn::Eq(keys, hn::Set(d, key));
  const auto sums = hn::IfThenElse(matches, hn::Add(counts, hn::Set(d, increment)), counts);
  const auto is_zero = hn::Eq(hn::And(sums, hn::Set(d, kMaxPackedCount * increment)), hn::Zero(d));
  // A count overflows, or key 0 may match several empty entries.
  if (!hn::AllFalse(d, hn::And(matches, is_zero)) || key == 0) [[unlikely]] {
    update_bucket_scalar(bucket, key, increment, evicted);
    return;
  }
  const std::uint64_t miss_bits = hn::AllFalse(d, matches) ? UINT64_MAX : 0;
  evicted.append_entry(bucket.keys[kOldestIndex], bucket.slice_counts[kOldestIndex] & miss_bits);
#if HWY_TARGET <= HWY_AVX3
  const auto insert_on_miss = [&](auto lanes, std::uint64_t value) HWY_ATTR {
    return decltype(lanes){_mm256_mask_alignr_epi64(lanes.raw, miss_bits, lanes.raw,
                                                    hn::Set(d, value).raw, kOldestIndex)};
  };
#else
  const auto insert_on_miss = [&](auto lanes, std::uint64_t value) HWY_ATTR {
    const decltype(lanes) shifted{_mm256_permute4x64_epi64(lanes.raw, _MM_SHUFFLE(2, 1, 0, 0))};
    return hn::IfVecThenElse(hn::Set(d, miss_bits),
                             hn::IfThenElse(hn::FirstN(d, 1), hn::Set(d, value), shifted), lanes);
  };
#endif
  hn::Store(insert_on_miss(keys, key), d, bucket.keys.data());
  hn::Store(insert_on_miss(sums, increment), d, bucket.slice_counts.data());
}

#else

constexpr auto update_bucket = update_bucket_scalar;

#endif

// Copies the keys of the valid `headers` to `keys` and returns their number.
HWY_INLINE std::size_t stage_keys(std::span<const PacketHeader> headers, LinkKey* HWY_RESTRICT keys,
                                  StatusCounts& status_counts) {
  std::array<std::uint8_t, kMaxStagedCount> invalid_statuses;
  std::size_t valid_count = 0;
  for (std::size_t i = 0; i < headers.size(); ++i) {
    const std::uint8_t status = headers[i].status;
    keys[valid_count] = std::rotl(load_unaligned<LinkKey>(&headers[i]), 32);
    invalid_statuses[i - valid_count] = status;
    valid_count += status == 0 ? 1 : 0;
  }
  status_counts[0] += valid_count;
  for (std::size_t i = 0; i < headers.size() - valid_count; ++i) {
    ++status_counts[get_status_index(invalid_statuses[i])];
  }
  return valid_count;
}

HWY_NOINLINE void insert_keys(std::span<const LinkKey> keys, PackedSliceCounts increment,
                              std::span<Bucket> buckets, TableEntries& evicted) {
  // Byte offsets of the buckets. The hash is the high half of a product with an odd constant.
  alignas(64) std::array<std::uint32_t, kMaxStagedCount + kPrefetchDistance> offsets;
  const std::uint32_t bucket_count = buckets.size();
  for (std::size_t i = 0; i < keys.size(); ++i) {
    offsets[i] = ((keys[i] * 0x9E3779B97F4A7C15 >> 32) * bucket_count >> 32) * sizeof(Bucket);
  }
  std::fill_n(&offsets[keys.size()], kPrefetchDistance, 0);

  auto* const base = reinterpret_cast<std::byte*>(buckets.data());
  for (std::size_t i = 0; i < kPrefetchDistance; ++i) {
    __builtin_prefetch(base + offsets[i]);
  }
  EntryAppender appender{evicted.keys.get(), evicted.slice_counts.get(), evicted.size};
  for (std::size_t i = 0; i < keys.size(); ++i) {
    __builtin_prefetch(base + offsets[i + kPrefetchDistance]);
    update_bucket(*reinterpret_cast<Bucket*>(base + offsets[i]), keys[i], increment, appender);
  }
  evicted.size = appender.size;
}

void insert_headers(std::span<const PacketHeader> headers, std::size_t slice_index,
                    std::span<Bucket> buckets, TableEntries& evicted, StatusCounts& status_counts) {
  alignas(64) std::array<LinkKey, kMaxStagedCount> keys;
  while (!headers.empty()) {
    const std::size_t header_count = std::min(headers.size(), kMaxStagedCount);
    const std::size_t key_count =
        stage_keys(headers.first(header_count), keys.data(), status_counts);
    insert_keys({keys.data(), key_count}, PackedSliceCounts{1} << 8 * slice_index, buckets,
                evicted);
    headers = headers.subspan(header_count);
  }
}

void evict_all_entries(std::span<const Bucket> buckets, TableEntries& evicted) {
  const hn::CappedTag<std::uint64_t, LinkTable::kBucketSize> d;
  EntryAppender appender{evicted.keys.get(), evicted.slice_counts.get(), evicted.size};
  for (const Bucket& bucket : buckets) {
    for (std::size_t i = 0; i < LinkTable::kBucketSize; i += hn::Lanes(d)) {
      const auto keys = hn::Load(d, &bucket.keys[i]);
      const auto counts = hn::Load(d, &bucket.slice_counts[i]);
      const auto is_empty = hn::Eq(counts, hn::Zero(d));
      hn::StoreU(hn::CompressNot(keys, is_empty), d, appender.keys + appender.size);
      hn::StoreU(hn::CompressNot(counts, is_empty), d, appender.slice_counts + appender.size);
      appender.size += hn::Lanes(d) - hn::CountTrue(d, is_empty);
    }
  }
  evicted.size = appender.size;
}

}  // namespace
}  // namespace trafmat::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace trafmat {
namespace {

HWY_EXPORT(insert_headers);
HWY_EXPORT(evict_all_entries);

constexpr std::size_t kPacketsPerBucket = 12;
constexpr std::size_t kMaxBucketCount = 32768;

}  // namespace

LinkTable::LinkTable(std::size_t max_packet_count)
    : buckets_(std::min(max_packet_count / kPacketsPerBucket + 1, kMaxBucketCount)),
      evicted_(max_packet_count) {}

void LinkTable::add_headers(std::span<const PacketHeader> headers, std::size_t slice_index,
                            StatusCounts& status_counts) {
  HWY_DYNAMIC_DISPATCH(insert_headers)(headers, slice_index, buckets_, evicted_, status_counts);
}

TableEntries LinkTable::take_entries() && {
  HWY_DYNAMIC_DISPATCH(evict_all_entries)(std::exchange(buckets_, {}), evicted_);
  return std::move(evicted_);
}

}  // namespace trafmat
#endif
