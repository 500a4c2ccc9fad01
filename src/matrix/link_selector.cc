#include "matrix/link_selector.h"

#include <algorithm>
#include <array>
#include <memory>
#include <utility>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "matrix/link_selector.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "matrix/block_bloom_filter-inl.h"

HWY_BEFORE_NAMESPACE();
namespace trafmat::HWY_NAMESPACE {
namespace {

constexpr WordTag kTag;
constexpr std::size_t kLaneCount = hn::MaxLanes(kTag);

// Copies the links whose projected value is in one of `ranges`. Returns their number.
std::size_t copy_links_in_ranges(const LinkColumns& input, AddressProjection projection,
                                 std::span<const AddressRange> ranges,
                                 const MutableLinkColumns& columns) {
  const LinkColumns links = input;
  const std::uint32_t* const addresses = projection.get_addresses(links);
  MutableLinkColumns output = columns;
  visit_vectors(links.size, [&](std::size_t index, WordMask in_range) HWY_ATTR {
    const Words values = project_addresses(hn::LoadU(kTag, addresses + index), projection);
    WordMask is_rejected = in_range;
    for (const auto [first, last] : ranges) {
      const Words offsets = hn::Sub(values, hn::Set(kTag, first));
      is_rejected = hn::And(is_rejected, hn::Gt(offsets, hn::Set(kTag, last - first)));
    }
    const WordMask is_match = hn::AndNot(is_rejected, in_range);
    append_selected(hn::LoadU(kTag, links.sources + index), is_match, output.sources);
    append_selected(hn::LoadU(kTag, links.destinations + index), is_match, output.destinations);
    append_selected(hn::LoadU(kTag, links.counts + index), is_match, output.counts);
  });
  return output.counts - columns.counts;
}

// Writes the indexes of the links that pass `filter`. Returns their end.
std::uint32_t* find_links_in_filter(const LinkColumns& links, const BlockBloomFilter& filter,
                                    std::uint32_t* indexes) {
  const std::uint32_t* const addresses = filter.projection.get_addresses(links);
  const BloomProbe probe(filter);
  Words lane_indexes = hn::Iota(kTag, 0);
  visit_vectors(links.size, [&](std::size_t index, WordMask in_range) HWY_ATTR {
    const WordMask is_match = probe.match_addresses(hn::LoadU(kTag, addresses + index));
    append_selected(lane_indexes, hn::And(in_range, is_match), indexes);
    lane_indexes = hn::Add(lane_indexes, hn::Set(kTag, kLaneCount));
  });
  return indexes;
}

}  // namespace
}  // namespace trafmat::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace trafmat {
namespace {

HWY_EXPORT(copy_links_in_ranges);
HWY_EXPORT(find_links_in_filter);

constexpr int kBlockShift = BlockBloomFilter::kBlockShift;
constexpr std::size_t kStepLinkCount = 4096;
// Up to this many ranges are compared with every link. More are looked up after a Bloom filter.
constexpr std::size_t kMaxComparedRangeCount = 8;

}  // namespace

LinkSelector::LinkSelector(AddressProjection projection, AddressRangeSet accepted)
    : projection_(projection), accepted_(std::move(accepted)), accepted_blocks_{projection} {
  const std::span<const AddressRange> ranges = accepted_.get_ranges();
  first_range_by_block_.reserve(
      ranges.size() > kMaxComparedRangeCount ? std::size_t{1} << (32 - kBlockShift) : 0);
  for (std::uint32_t index = 0; index < ranges.size(); ++index) {
    accepted_blocks_.insert_range(ranges[index]);
    if (ranges.size() > kMaxComparedRangeCount) {
      first_range_by_block_.resize((ranges[index].last >> kBlockShift) + 1, index);
    }
  }
}

std::vector<LayerPtr> LinkSelector::select_links(std::span<const LayerPtr> layers) const {
  std::vector<LayerPtr> selected_layers;
  if (accepted_.empty()) {
    return selected_layers;
  }
  for (const LayerPtr& layer : layers) {
    LayerPtr selected = accepted_.is_full() ? layer : select_layer_links(layer);
    if (!selected->empty()) {
      selected_layers.push_back(std::move(selected));
    }
  }
  return selected_layers;
}

ColumnConsumer LinkSelector::filter_batches(ColumnConsumer consume) const {
  if (accepted_.is_full()) {
    return consume;
  }
  return [this, consume = std::move(consume),
          buffer = std::make_shared<ColumnBuffer>()](const LinkColumns& links) {
    buffer->set_size(0);
    append_selected_links(links, *buffer);
    if (LinkColumns selected = buffer->get_links(); selected.size != 0) {
      selected.extra_packet_count = links.extra_packet_count;  // Then the batch has one link.
      consume(selected);
    }
  };
}

void LinkSelector::erase_rejected_keys(std::vector<LinkKey>& keys) const {
  if (!accepted_.is_full()) {
    std::erase_if(
        keys, [this](LinkKey key) { return !accepted_.contains(projection_.project_key(key)); });
  }
}

void LinkSelector::append_selected_links(const LinkColumns& links, ColumnBuffer& output) const {
  const std::span<const AddressRange> ranges = accepted_.get_ranges();
  for (std::size_t offset = 0; offset < links.size && !ranges.empty(); offset += kStepLinkCount) {
    const LinkColumns part = links.subspan(offset, std::min(kStepLinkCount, links.size - offset));
    const MutableLinkColumns space = output.reserve_links(part.size);
    const std::size_t match_count =
        ranges.size() <= kMaxComparedRangeCount
            ? HWY_DYNAMIC_DISPATCH(copy_links_in_ranges)(part, projection_, ranges, space)
            : copy_matches(part, space);
    output.set_size(output.size() + match_count);
  }
}

std::size_t LinkSelector::copy_matches(const LinkColumns& links, MutableLinkColumns output) const {
  const std::span<const AddressRange> ranges = accepted_.get_ranges();
  const std::uint32_t* const addresses = projection_.get_addresses(links);
  std::array<std::uint32_t, kStepLinkCount + kLinkPadding> indexes;
  std::uint32_t* const indexes_end =
      HWY_DYNAMIC_DISPATCH(find_links_in_filter)(links, accepted_blocks_, indexes.data());
  std::size_t size = 0;
  for (const std::uint32_t index : std::span(indexes.data(), indexes_end)) {
    const std::uint32_t value = projection_.project_address(addresses[index]);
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
    output.sources[match] = links.sources[indexes[match]];
    output.destinations[match] = links.destinations[indexes[match]];
    output.counts[match] = links.counts[indexes[match]];
  }
  return size;
}

LayerPtr LinkSelector::select_layer_links(const LayerPtr& layer) const {
  LayerBuilder builder(layer->get_link_count());
  ColumnBuffer selected;
  stream_each_layer({&layer, 1}, [&](const LinkColumns& links) {
    selected.set_size(0);
    append_selected_links(links, selected);
    append_columns(selected.get_links(), builder);
  });
  return builder.finish_layer();
}

}  // namespace trafmat
#endif
