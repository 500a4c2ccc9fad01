#include "matrix/marginals.h"

#include <algorithm>
#include <array>
#include <bit>
#include <memory>
#include <utility>

#include "common/check.h"
#include "matrix/column_sum.h"
#include "matrix/duplicate_finder.h"
#include "matrix/layer_reader.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "matrix/marginals.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "matrix/vector_ops-inl.h"

HWY_BEFORE_NAMESPACE();
namespace trafmat::HWY_NAMESPACE {
namespace {

constexpr WordTag kTag;
constexpr int kLightDegreeBits = 2;

// Appends the light entries to `light_hashes` and `light_totals`, and the indexes of the heavy ones
// to `heavy_indexes`. Skips empty entries. `max_light_packets` must fit the low word of an entry.
void split_entries(const AddressHash* hashes, std::span<const PackedTotals> totals,
                   std::uint32_t max_light_packets, std::uint32_t*& light_hashes,
                   std::uint32_t*& light_totals, std::uint32_t*& heavy_indexes) {
  std::uint32_t* hashes_end = light_hashes;
  std::uint32_t* totals_end = light_totals;
  std::uint32_t* indexes_end = heavy_indexes;
  visit_vectors(totals.size(), [&](std::size_t index, WordMask in_range) HWY_ATTR {
    Words low;
    Words high;
    load_halves(&totals[index], low, high);
    const Words degrees = hn::And(low, hn::Set(kTag, kMaxPackedTotals.degree));
    const Words packets = hn::ShiftRight<kPackedDegreeBits>(low);
    const WordMask is_used = hn::And(in_range, hn::Ne(degrees, hn::Zero(kTag)));
    const WordMask is_heavy =
        hn::Or(hn::Ne(hn::Or(high, hn::ShiftRight<kLightDegreeBits>(degrees)), hn::Zero(kTag)),
               hn::Gt(packets, hn::Set(kTag, max_light_packets)));
    const WordMask is_light = hn::AndNot(is_heavy, is_used);
    append_selected(hn::LoadU(kTag, hashes + index), is_light, hashes_end);
    append_selected(hn::Or(hn::ShiftLeft<kLightDegreeBits>(packets), degrees), is_light,
                    totals_end);
    append_selected(hn::Add(hn::Iota(kTag, 0), hn::Set(kTag, index)), hn::And(is_heavy, is_used),
                    indexes_end);
  });
  light_hashes = hashes_end;
  light_totals = totals_end;
  heavy_indexes = indexes_end;
}

// The compiler vectorizes the loop for each target if `stride` is 1.
void add_prefixes(const BucketPrefix* HWY_RESTRICT prefixes, std::size_t stride,
                  BucketPrefix* HWY_RESTRICT sums, std::size_t size) {
  const auto add_strided = [&](auto step) HWY_ATTR {
    for (std::size_t index = 0; index < size; ++index) {
      sums[index].entry_count += prefixes[index * step].entry_count;
      sums[index].packets += prefixes[index * step].packets;
      sums[index].degree += prefixes[index * step].degree;
    }
  };
  stride == 1 ? add_strided(std::integral_constant<std::size_t, 1>()) : add_strided(stride);
}

}  // namespace
}  // namespace trafmat::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace trafmat {
namespace {

HWY_EXPORT(split_entries);
HWY_EXPORT(add_prefixes);

using HWY_NAMESPACE::kLightDegreeBits;
constexpr int kLightTotalsBits = AxisMarginals::kMinBucketBits;
constexpr std::uint32_t kMaxLightPackets = (1U << (kLightTotalsBits - kLightDegreeBits)) - 1;
static_assert(kMaxLightPackets == UINT32_MAX >> kPackedDegreeBits);
// An address with this fraction of the packets is heavy. The last of a top 100 has about 1/1200.
constexpr std::uint64_t kHeavyPacketDivisor = 4096;
// The links of a column are added within steps of this size, in which the last of a top 100 has
// about ten.
constexpr std::size_t kStepLinkCount = 16 * AddressBatch::kMaxSize;
constexpr std::size_t kMinEntriesPerBucket = 16;

AddressTotals unpack_light_totals(std::uint32_t entry) {
  return {entry >> kLightDegreeBits & kMaxLightPackets, entry & ((1U << kLightDegreeBits) - 1)};
}

template <typename T>
std::unique_ptr<T[]> allocate_padded(std::size_t size) {
  return std::make_unique_for_overwrite<T[]>(size + kLinkPadding);
}

// Collects the entries of one step.
struct StepEntries {
  void add_batch(const AddressBatch& batch) {
    std::copy_n(batch.hashes.begin(), batch.size, &hashes[size]);
    std::copy_n(batch.totals.begin(), batch.size, &totals[size]);
    size += batch.size;
  }

  std::unique_ptr<AddressHash[]> hashes = allocate_padded<AddressHash>(kStepLinkCount);
  std::unique_ptr<PackedTotals[]> totals = allocate_padded<PackedTotals>(kStepLinkCount);
  std::size_t size = 0;
};

LinkTotals compute_layer_totals(const LayerPtr& layer) {
  LinkTotals totals;
  stream_each_layer({&layer, 1},
                    [&](const LinkColumns& links) { totals += compute_link_totals(links); });
  return totals;
}

}  // namespace

void AddressEntries::append_entries(const AddressEntries& other) {
  hashes.insert(hashes.end(), other.hashes.begin(), other.hashes.end());
  totals.insert(totals.end(), other.totals.begin(), other.totals.end());
}

void AddressEntries::add_batch(const AddressBatch& batch) {
  for (std::size_t index = 0; index < batch.size; ++index) {
    append_entry(batch.hashes[index], unpack_totals(batch.totals[index]));
  }
}

void AddressEntries::combine_entries() {
  hashes.resize(totals.size() + kLinkPadding);
  DuplicateFinder().combine_values({hashes.data(), hashes.data(), totals.size()}, totals.data());
  std::size_t size = 0;
  for (std::size_t index = 0; index < totals.size(); ++index) {
    const AddressTotals entry = totals[index];
    hashes[size] = hashes[index];
    totals[size] = entry;
    size += (entry.packets | entry.degree) != 0 ? 1 : 0;
  }
  hashes.resize(size);
  totals.resize(size);
}

AxisMarginals::AxisMarginals(const Layer& layer, Axis axis, std::uint64_t packet_count) {
  TRAFMAT_CHECK(layer.get_link_count() <= kMaxPackedTotals.degree);
  const auto max_light_packets = static_cast<std::uint32_t>(
      std::clamp<std::uint64_t>(packet_count / kHeavyPacketDivisor, 3, kMaxLightPackets));
  const auto light_hashes = allocate_padded<AddressHash>(layer.get_link_count());
  const auto light_totals = allocate_padded<std::uint32_t>(layer.get_link_count());
  const auto heavy_indexes = allocate_padded<std::uint32_t>(kStepLinkCount);
  AddressHash* hashes_end = light_hashes.get();
  std::uint32_t* totals_end = light_totals.get();
  ColumnBuffer links;
  AddressBatch batch;
  StepEntries step;
  DuplicateFinder finder;
  for (LayerReader reader(layer); reader.read_links(kStepLinkCount, links) > 0; links.set_size(0)) {
    step.size = 0;
    add_reduced_links(links.get_links(), {axis}, batch, step);
    if (axis == kDestinationAxis) {
      finder.combine_values({step.hashes.get(), step.hashes.get(), step.size}, step.totals.get());
    }
    std::uint32_t* indexes_end = heavy_indexes.get();
    HWY_DYNAMIC_DISPATCH(split_entries)(step.hashes.get(), {step.totals.get(), step.size},
                                        max_light_packets, hashes_end, totals_end, indexes_end);
    for (const std::uint32_t index : std::span(heavy_indexes.get(), indexes_end)) {
      heavy_entries_.append_entry(step.hashes[index], unpack_totals(step.totals[index]));
    }
  }
  heavy_entries_.combine_entries();
  heavy_entries_.hashes.shrink_to_fit();
  heavy_entries_.totals.shrink_to_fit();
  sort_light_entries({light_hashes.get(), hashes_end}, {light_totals.get(), totals_end});
}

void AxisMarginals::sort_light_entries(std::span<const AddressHash> hashes,
                                       std::span<const std::uint32_t> totals) {
  bucket_bits_ = std::clamp<int>(std::bit_width(hashes.size() / kMinEntriesPerBucket / 2),
                                 kMinBucketBits, kMaxBucketBits);
  const int shift = 32 - bucket_bits_;
  const std::size_t bucket_count = std::size_t{1} << bucket_bits_;
  std::vector<std::uint32_t> cursors(bucket_count);
  for (const AddressHash hash : hashes) {
    ++cursors[hash >> shift];
  }
  prefixes_.resize(bucket_count + 1);
  for (std::size_t bucket = 0; bucket < bucket_count; ++bucket) {
    const std::uint32_t begin = prefixes_[bucket].entry_count;
    prefixes_[bucket + 1].entry_count = begin + std::exchange(cursors[bucket], begin);
  }
  light_entries_.resize(hashes.size());
  for (std::size_t index = 0; index < hashes.size(); ++index) {
    light_entries_[cursors[hashes[index] >> shift]++] =
        hashes[index] << kLightTotalsBits | totals[index];
  }

  // A loop per bucket would mispredict its end, so the running sums of a block are stored first.
  constexpr std::size_t kBlockSize = 1024;
  std::array<std::uint64_t, kBlockSize> sums;  // The packets in the high half, and the degree.
  std::uint64_t sum = 0;
  auto prefix = std::ranges::upper_bound(prefixes_, 0U, {}, &BucketPrefix::entry_count);
  for (std::size_t begin = 0; begin < light_entries_.size(); begin += kBlockSize) {
    const std::size_t end = std::min(begin + kBlockSize, light_entries_.size());
    for (std::size_t index = begin; index < end; ++index) {
      const auto [packets, degree] = unpack_light_totals(light_entries_[index]);
      sums[index - begin] = sum += packets << 32 | degree;
    }
    for (; prefix != prefixes_.end() && prefix->entry_count <= end; ++prefix) {
      prefix->packets = sums[prefix->entry_count - 1 - begin] >> 32;
      prefix->degree = sums[prefix->entry_count - 1 - begin];
    }
  }
}

std::size_t AxisMarginals::get_memory_bytes() const {
  return std::span(heavy_entries_.hashes).size_bytes() +
         std::span(heavy_entries_.totals).size_bytes() + std::span(prefixes_).size_bytes() +
         std::span(light_entries_).size_bytes();
}

void AxisMarginals::add_bucket_prefixes(std::span<BucketPrefix> sums) const {
  HWY_DYNAMIC_DISPATCH(add_prefixes)(prefixes_.data(), (prefixes_.size() - 1) / (sums.size() - 1),
                                     sums.data(), sums.size());
}

void AxisMarginals::append_light_entries(const AddressRangeSet& hashes,
                                         AddressEntries& output) const {
  constexpr std::size_t kPrefetchDistance = 16;  // In ranges.
  constexpr AddressHash kTopBitMask = ~(UINT32_MAX >> kMinBucketBits);
  const int shift = 32 - bucket_bits_;
  const std::span<const AddressRange> ranges = hashes.get_ranges();
  const auto get_later_prefix = [&](std::size_t index) {
    return &prefixes_[ranges[std::min(index, ranges.size() - 1)].first >> shift];
  };
  for (std::size_t index = 0; index < ranges.size(); ++index) {
    __builtin_prefetch(get_later_prefix(index + 2 * kPrefetchDistance));
    __builtin_prefetch(light_entries_.data() +
                       get_later_prefix(index + kPrefetchDistance)->entry_count);
    const auto [first, last] = ranges[index];
    for (std::uint32_t bucket = first >> shift; bucket <= last >> shift; ++bucket) {
      for (const std::uint32_t entry :
           std::span(light_entries_.data() + prefixes_[bucket].entry_count,
                     light_entries_.data() + prefixes_[bucket + 1].entry_count)) {
        const AddressHash hash = (bucket << shift & kTopBitMask) | entry >> kLightTotalsBits;
        if (hash - first <= last - first) [[unlikely]] {
          output.append_entry(hash, unpack_light_totals(entry));
        }
      }
    }
  }
}

Marginals::Marginals(const LayerPtr& layer)
    : links(compute_layer_totals(layer)),
      axes{AxisMarginals(*layer, kSourceAxis, links.packet_count),
           AxisMarginals(*layer, kDestinationAxis, links.packet_count)} {}

}  // namespace trafmat
#endif
