#include "matrix/link_selector.h"

#include <algorithm>
#include <array>
#include <utility>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "matrix/link_selector.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace trafmat::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

constexpr hn::CappedTag<std::uint32_t, kLinkPadding> kTag;
constexpr hn::RebindToSigned<decltype(kTag)> kSignedTag;
using Vector = hn::Vec<decltype(kTag)>;

// Writes the indexes of the links whose projected value satisfies `matches`.
template <typename Predicate>
HWY_INLINE std::size_t find_links(LinkSpan links, AddressProjection projection,
                                  std::uint32_t* HWY_RESTRICT indexes, Predicate matches) {
  for (std::size_t index = 0; index < links.size; ++index) {
    indexes[index] = projection.project_key(links.keys[index]);
  }
  std::size_t match_count = 0;
  Vector lane_indexes = hn::Iota(kTag, 0);
  for (std::size_t index = 0; index < links.size; index += hn::Lanes(kTag)) {
    const auto is_match =
        hn::And(matches(hn::LoadU(kTag, indexes + index)), hn::FirstN(kTag, links.size - index));
    hn::StoreU(hn::Compress(lane_indexes, is_match), kTag, indexes + match_count);
    match_count += hn::CountTrue(kTag, is_match);
    lane_indexes = hn::Add(lane_indexes, hn::Set(kTag, hn::Lanes(kTag)));
  }
  return match_count;
}

std::size_t find_links_in_range(LinkSpan links, AddressProjection projection, AddressRange range,
                                std::uint32_t* indexes) {
  return find_links(links, projection, indexes, [range](Vector values) HWY_ATTR {
    const Vector offsets = hn::Sub(values, hn::Set(kTag, range.first));
    return hn::Not(hn::Gt(offsets, hn::Set(kTag, range.last - range.first)));
  });
}

// Matches the values for which bit (value >> block_shift) of `bitmap` is set.
std::size_t find_links_in_blocks(LinkSpan links, AddressProjection projection,
                                 const std::uint32_t* bitmap, int block_shift,
                                 std::uint32_t* indexes) {
  return find_links(links, projection, indexes, [=](Vector values) HWY_ATTR {
    const Vector blocks = hn::ShiftRightSame(values, block_shift);
    const Vector words =
        hn::GatherIndex(kTag, bitmap, hn::BitCast(kSignedTag, hn::ShiftRight<5>(blocks)));
    return hn::TestBit(words, hn::Shl(hn::Set(kTag, 1), hn::And(blocks, hn::Set(kTag, 31))));
  });
}

}  // namespace
}  // namespace trafmat::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace trafmat {
namespace {

HWY_EXPORT(find_links_in_range);
HWY_EXPORT(find_links_in_blocks);

constexpr int kBlockShift = 16;
constexpr std::size_t kStepLinkCount = 1024;

// Returns a bitmap of the blocks that intersect `values`.
std::vector<std::uint32_t> make_block_bitmap(const AddressRangeSet& values) {
  std::vector<std::uint32_t> bitmap((std::size_t{1} << (32 - kBlockShift)) / 32);
  for (const AddressRange range : values.get_ranges()) {
    const std::uint32_t first = range.first >> kBlockShift;
    const std::uint32_t last = range.last >> kBlockShift;
    for (std::uint32_t word = first / 32; word <= last / 32; ++word) {
      bitmap[word] |= (word == first / 32 ? UINT32_MAX << first % 32 : UINT32_MAX) &
                      (word == last / 32 ? UINT32_MAX >> (31 - last % 32) : UINT32_MAX);
    }
  }
  return bitmap;
}

}  // namespace

LinkSelector::LinkSelector(AddressProjection projection, AddressRangeSet accepted)
    : projection_(projection), accepted_(std::move(accepted)) {
  if (accepted_.get_ranges().size() > 1) {
    accepting_blocks_ = make_block_bitmap(accepted_);
    rejecting_blocks_ = make_block_bitmap(accepted_.get_complement());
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

std::size_t LinkSelector::find_matches(LinkSpan links, std::uint32_t* indexes) const {
  if (accepted_.get_ranges().size() == 1) {
    return HWY_DYNAMIC_DISPATCH(find_links_in_range)(links, projection_,
                                                     accepted_.get_ranges().front(), indexes);
  }
  const std::size_t candidate_count = HWY_DYNAMIC_DISPATCH(find_links_in_blocks)(
      links, projection_, accepting_blocks_.data(), kBlockShift, indexes);
  std::size_t match_count = 0;
  for (const std::uint32_t index : std::span(indexes, candidate_count)) {
    const std::uint32_t value = projection_.project_key(links.keys[index]);
    const std::uint32_t block = value >> kBlockShift;
    if ((rejecting_blocks_[block / 32] >> block % 32 & 1) == 0 || accepted_.contains(value)) {
      indexes[match_count++] = index;
    }
  }
  return match_count;
}

LayerPtr LinkSelector::select_layer_links(const Layer& layer) const {
  LayerBuilder builder(layer.get_link_count());
  std::array<std::uint32_t, kStepLinkCount + kLinkPadding> indexes = {};
  for (const LayerChunk& chunk : layer.get_chunks()) {
    for (std::size_t offset = 0; offset < chunk.links.size; offset += kStepLinkCount) {
      const LinkSpan links =
          chunk.links.subspan(offset, std::min(kStepLinkCount, chunk.links.size - offset));
      const std::size_t match_count = find_matches(links, indexes.data());
      if (match_count == 0) {
        continue;
      }
      const MutableLinkSpan output = builder.reserve_links(match_count);
      for (std::size_t match = 0; match < match_count; ++match) {
        output.keys[match] = links.keys[indexes[match]];
        output.counts[match] = links.counts[indexes[match]];
      }
      builder.commit_links(match_count);
    }
  }
  return builder.finish_layer();
}

}  // namespace trafmat
#endif
