#include "matrix/link_selector.h"

#include <algorithm>
#include <array>
#include <utility>

#include "matrix/layer_reader.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "matrix/link_selector.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace trafmat::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

constexpr hn::CappedTag<std::uint32_t, kLinkPadding> kTag;
constexpr hn::Repartition<LinkKey, decltype(kTag)> kKeyTag;
constexpr std::size_t kLaneCount = hn::MaxLanes(kTag);
using Vector = hn::Vec<decltype(kTag)>;

constexpr std::size_t kPrefetchDistance = 512;

// Returns the projected values of one vector of links.
HWY_INLINE Vector project_links(LinkSpan links, std::size_t index, AddressProjection projection) {
  const auto load_addresses = [&](std::size_t offset) HWY_ATTR {
    __builtin_prefetch(links.keys + std::min(offset + kPrefetchDistance, links.size));
    return hn::BitCast(kTag, hn::ShiftRightSame(hn::LoadU(kKeyTag, links.keys + offset),
                                                projection.get_key_shift()));
  };
  const Vector addresses =
      hn::ConcatEven(kTag, load_addresses(index + kLaneCount / 2), load_addresses(index));
  return hn::Mul(hn::And(addresses, hn::Set(kTag, projection.prefix_mask)),
                 hn::Set(kTag, projection.multiplier));
}

// Copies the links in [begin, end) whose projected value is in `range`. Returns their number.
std::size_t copy_links_in_range(LinkSpan links, std::size_t begin, std::size_t end,
                                AddressProjection projection, AddressRange range,
                                MutableLinkSpan output) {
  constexpr hn::Rebind<std::uint32_t, decltype(kKeyTag)> kCountTag;
  const auto broadcast = [](std::uint32_t value)
                             HWY_ATTR { return hn::BitCast(kTag, hn::Set(kKeyTag, value)); };
  std::size_t size = 0;
  for (std::size_t index = begin; index < end; index += hn::Lanes(kKeyTag)) {
    const std::size_t prefetch_index = std::min(index + kPrefetchDistance, links.size);
    __builtin_prefetch(links.keys + prefetch_index);
    __builtin_prefetch(links.counts + prefetch_index);
    const auto keys = hn::LoadU(kKeyTag, links.keys + index);
    const auto counts = hn::PromoteTo(kKeyTag, hn::LoadU(kCountTag, links.counts + index));
    // The upper half of each 64-bit lane stays zero.
    const Vector addresses =
        hn::And(hn::BitCast(kTag, hn::ShiftRightSame(keys, projection.get_key_shift())),
                broadcast(projection.prefix_mask));
    const Vector offsets =
        hn::Sub(hn::Mul(addresses, broadcast(projection.multiplier)), broadcast(range.first));
    auto is_match = hn::Lt(hn::BitCast(kKeyTag, offsets),
                           hn::Set(kKeyTag, std::uint64_t{range.last - range.first} + 1));
    if (end - index < hn::Lanes(kKeyTag)) [[unlikely]] {
      is_match = hn::And(is_match, hn::FirstN(kKeyTag, end - index));
    }
    hn::StoreU(hn::Compress(keys, is_match), kKeyTag, output.keys + size);
    hn::StoreU(hn::TruncateTo(kCountTag, hn::Compress(counts, is_match)), kCountTag,
               output.counts + size);
    size += hn::CountTrue(kKeyTag, is_match);
  }
  return size;
}

// Folds `table` into one vector, which only adds false positives.
HWY_INLINE Vector load_bloom_table(const BlockBloomFilter::Table& table) {
  Vector words = hn::Zero(kTag);
  for (std::size_t index = 0; index < table.size(); index += kLaneCount) {
    words = hn::Or(words, hn::LoadU(kTag, &table[index]));
  }
  return words;
}

// Returns, in bit 0 of each lane, the bit of table kIndex for that lane's hash.
template <int kIndex>
HWY_INLINE Vector probe_bloom_table(Vector table, Vector hashes) {
  constexpr int kShift = BlockBloomFilter::get_hash_shift(kIndex);
  const Vector lanes = hn::And(hn::ShiftRight<kShift + 5>(hashes), hn::Set(kTag, kLaneCount - 1));
  return hn::Shr(hn::TableLookupLanes(table, hn::IndicesFromVec(kTag, lanes)),
                 hn::And(hn::ShiftRight<kShift>(hashes), hn::Set(kTag, 31)));
}

// Writes the indexes in [begin, end) of the links that pass `filter`. Returns their number.
std::size_t find_links_in_filter(LinkSpan links, std::size_t begin, std::size_t end,
                                 AddressProjection projection, const BlockBloomFilter& filter,
                                 std::uint32_t* indexes) {
  const Vector first = load_bloom_table(filter.tables[0]);
  const Vector second = load_bloom_table(filter.tables[1]);
  const Vector third = load_bloom_table(filter.tables[2]);
  std::size_t match_count = 0;
  Vector lane_indexes = hn::Iota(kTag, begin);
  for (std::size_t index = begin; index < end; index += kLaneCount) {
    const Vector blocks =
        hn::ShiftRight<BlockBloomFilter::kBlockShift>(project_links(links, index, projection));
    const Vector hashes = hn::Mul(blocks, hn::Set(kTag, kAddressMultiplier));
    const Vector bits =
        hn::And(hn::And(probe_bloom_table<0>(first, hashes), probe_bloom_table<1>(second, hashes)),
                probe_bloom_table<2>(third, hashes));
    const auto is_match = hn::TestBit(bits, hn::Set(kTag, 1));
    hn::StoreU(hn::Compress(lane_indexes, is_match), kTag, indexes + match_count);
    match_count += hn::CountTrue(kTag, is_match);
    lane_indexes = hn::Add(lane_indexes, hn::Set(kTag, kLaneCount));
  }
  while (match_count > 0 && indexes[match_count - 1] >= end) {
    --match_count;
  }
  return match_count;
}

}  // namespace
}  // namespace trafmat::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace trafmat {
namespace {

HWY_EXPORT(copy_links_in_range);
HWY_EXPORT(find_links_in_filter);

constexpr int kBlockShift = BlockBloomFilter::kBlockShift;
constexpr std::size_t kStepLinkCount = 4096;

}  // namespace

void BlockBloomFilter::insert_block(std::uint32_t block) {
  for (std::size_t index = 0; index < tables.size(); ++index) {
    const std::uint32_t bit = hash_address(block) >> get_hash_shift(index);
    tables[index][bit / 32 % tables[index].size()] |= 1U << bit % 32;
  }
}

LinkSelector::LinkSelector(AddressProjection projection, AddressRangeSet accepted)
    : projection_(projection), accepted_(std::move(accepted)) {
  const std::span<const AddressRange> ranges = accepted_.get_ranges();
  if (ranges.size() <= 1) {
    return;
  }
  first_range_by_block_.reserve(std::size_t{1} << (32 - kBlockShift));
  for (std::uint32_t index = 0; index < ranges.size(); ++index) {
    const std::uint32_t last_block = ranges[index].last >> kBlockShift;
    for (std::uint32_t block = ranges[index].first >> kBlockShift; block <= last_block; ++block) {
      accepted_blocks_.insert_block(block);
    }
    first_range_by_block_.resize(last_block + 1, index);
  }
}

std::vector<LayerPtr> LinkSelector::select_links(std::span<const LayerPtr> layers) const {
  std::vector<LayerPtr> selected_layers;
  if (accepted_.empty()) {
    return selected_layers;
  }
  for (const LayerPtr& layer : layers) {
    LayerPtr selected = accepted_.is_full() ? layer : select_layer_links(*layer);
    if (!selected->empty()) {
      selected_layers.push_back(std::move(selected));
    }
  }
  return selected_layers;
}

void LinkSelector::erase_rejected_keys(std::vector<LinkKey>& keys) const {
  if (!accepted_.is_full()) {
    std::erase_if(
        keys, [this](LinkKey key) { return !accepted_.contains(projection_.project_key(key)); });
  }
}

std::size_t LinkSelector::copy_matches(LinkSpan links, std::size_t begin, std::size_t end,
                                       MutableLinkSpan output) const {
  const std::span<const AddressRange> ranges = accepted_.get_ranges();
  if (ranges.size() == 1) {
    return HWY_DYNAMIC_DISPATCH(copy_links_in_range)(links, begin, end, projection_, ranges.front(),
                                                     output);
  }
  std::array<std::uint32_t, kStepLinkCount + kLinkPadding> indexes;
  const std::size_t candidate_count = HWY_DYNAMIC_DISPATCH(find_links_in_filter)(
      links, begin, end, projection_, accepted_blocks_, indexes.data());
  std::size_t size = 0;
  for (const std::uint32_t index : std::span(indexes).first(candidate_count)) {
    const std::uint32_t value = projection_.project_key(links.keys[index]);
    if (value <= ranges.back().last) {
      const AddressRange* range = &ranges[first_range_by_block_[value >> kBlockShift]];
      while (range->last < value) {
        ++range;
      }
      indexes[size] = index;
      size += range->first <= value ? 1 : 0;
    }
  }
  for (std::size_t match = 0; match < size; ++match) {
    output.keys[match] = links.keys[indexes[match]];
    output.counts[match] = links.counts[indexes[match]];
  }
  return size;
}

LayerPtr LinkSelector::select_layer_links(const Layer& layer) const {
  LayerBuilder builder(layer.get_link_count());
  LayerReader reader(layer);
  for (LinkSpan links = reader.read_links(); links.size > 0; links = reader.read_links()) {
    for (std::size_t begin = 0; begin < links.size; begin += kStepLinkCount) {
      const std::size_t end = std::min(begin + kStepLinkCount, links.size);
      builder.commit_links(copy_matches(links, begin, end, builder.reserve_links(end - begin)));
    }
  }
  return builder.finish_layer();
}

}  // namespace trafmat
#endif
