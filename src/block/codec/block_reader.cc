#include "block/codec/block_reader.h"

#include <algorithm>
#include <array>
#include <optional>

#include "block/codec/link_codec.h"
#include "block/codec/slice_codec.h"
#include "matrix/tile_split.h"

namespace trafmat {
namespace {

struct alignas(64) GroupKeys : std::array<LinkKey, kMaxGroupSize + kLinkPadding> {};

void add_counts(std::span<const std::uint32_t> addends, std::uint32_t* __restrict sums) {
  for (std::size_t i = 0; i < addends.size(); ++i) {
    sums[i] += addends[i];
  }
}

// Decodes and checks the counts of one fragment of a block, group by group.
class FragmentReader {
 public:
  // Reads the counts of the fragment's slices in `range`. The slice columns are read and checked if
  // `range` divides the fragment or `checks_slices` is true.
  FragmentReader(const BlockView& block, std::size_t index, OffsetRange range, bool checks_slices)
      : index_(index),
        scope_(block.scope),
        min_count_(get_min_packet_count(block.valid)),
        valid_(get_fragment_range(block.valid, index)),
        range_(intersect_ranges(range, valid_)),
        selects_slices_(!range_.empty() && range_ != valid_),
        reads_slices_((checks_slices || selects_slices_) && get_slice_count(valid_) > 1) {}

  [[nodiscard]] std::size_t get_index() const { return index_; }
  [[nodiscard]] OffsetRange get_range() const { return range_; }

  // Requires `checks_slices`.
  [[nodiscard]] std::span<const std::uint32_t> get_slice_totals() const {
    return std::span(slice_totals_).first(get_slice_count(valid_));
  }

  // Fills selection.counts with each link's packet count in the range, unless that is empty.
  Status read_section(ByteSpan section, std::size_t group_size, SliceSelection& selection) {
    ByteReader reader(section);
    GroupColumn totals;
    const std::span counts = (selects_slices_ ? totals : selection.counts).first(group_size);
    TRAFMAT_ASSIGN(const std::uint64_t packet_count,
                   decode_group_counts(reader, min_count_, counts));
    packet_count_ += packet_count;
    if (packet_count_ > valid_.size()) {
      return check_totals();
    }
    const std::size_t slice_count = get_slice_count(valid_);
    if (slice_count == 1) {
      slice_totals_[0] = packet_count_;
      return reader.expect_end();
    }
    if (!selects_slices_) {
      return reads_slices_
                 ? decode_slice_section(reader, counts, slice_count, slice_totals_, nullptr)
                 : Status{};
    }
    selection.begin = get_slice_index(valid_, range_.begin);
    selection.end = get_slice_index(valid_, range_.end - 1) + 1;
    std::ranges::fill(selection.counts.first(group_size), 0);
    return decode_slice_section(reader, counts, slice_count, slice_totals_, &selection);
  }

  Status check_totals() const {
    TRAFMAT_TRY(check_packet_count("block", valid_, packet_count_));
    for (std::size_t slice = 0; reads_slices_ && slice < get_slice_count(valid_); ++slice) {
      TRAFMAT_TRY(
          check_packet_count("slice", get_slice_range(valid_, slice), slice_totals_[slice]));
    }
    return {};
  }

 private:
  Status check_packet_count(std::string_view name, OffsetRange range,
                            std::uint64_t packet_count) const {
    const bool is_part = scope_ == BlockScope::kPart;
    if (is_part ? packet_count > range.size() : packet_count != range.size()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the {} at valid_offset={} has packet_count={}; expected {}{}", name,
                        range.begin, packet_count, is_part ? "at most " : "", range.size());
    }
    return {};
  }

  std::size_t index_;
  BlockScope scope_;
  std::uint32_t min_count_;
  OffsetRange valid_;
  OffsetRange range_;
  bool selects_slices_;
  bool reads_slices_;
  std::uint64_t packet_count_ = 0;
  SliceCounts slice_totals_{};
};

struct ReadOptions {
  OffsetRange range;  // Empty, or a union of slices.
  bool checks_slices = false;
  bool sums_fragments = false;
  const TileRanks* ranks = nullptr;            // Set for a part.
  const TileFilter* filter = nullptr;          // Selects the links of the layers.
  const TileFilter* required_tiles = nullptr;  // Must contain every link.
};

// Makes one pass over a block.
class BlockReader {
 public:
  BlockReader(const BlockView& block, ReadOptions options) : block_(block), options_(options) {
    for (std::size_t index = 0; index < get_fragment_count(block.valid); ++index) {
      const FragmentReader fragment(block, index, options.range, options.checks_slices);
      if (options.checks_slices || !fragment.get_range().empty()) {
        fragments_.push_back(fragment);
      }
    }
  }

  [[nodiscard]] std::span<const FragmentReader> get_fragments() const { return fragments_; }

  // Appends one layer for each fragment that overlaps the range, or one for their sum.
  Status read_layers(std::vector<LayerPtr>& layers) {
    TRAFMAT_ASSIGN(ByteReader reader, ByteReader::open_padded(block_.bytes));
    TRAFMAT_TRY(reader.read_value<std::uint8_t>());  // The parser has checked the fragment count.
    TRAFMAT_ASSIGN(LinkStreamDecoder decoder, LinkStreamDecoder::open(reader, options_.ranks));
    const std::size_t min_byte_count = get_min_block_bytes(block_.scope, decoder.get_link_count());
    if (decoder.get_link_count() > block_.valid.size() || block_.bytes.size() < min_byte_count) {
      return make_error(ErrorCode::kInvalidArgument,
                        "block link_count={} is too large for packet_count={} or byte_count={}",
                        decoder.get_link_count(), block_.valid.size(), block_.bytes.size());
    }
    link_count_ = decoder.get_link_count();
    make_builders();
    while (decoder.has_more_groups()) {
      TRAFMAT_TRY(read_group(decoder, reader));
    }
    for (const FragmentReader& fragment : fragments_) {
      TRAFMAT_TRY(fragment.check_totals());
    }
    if (block_.bytes.size() == min_byte_count) {
      reader.skip_zeros();
    }
    for (LayerBuilder& builder : builders_) {
      layers.push_back(builder.finish_layer());
    }
    return reader.expect_end();
  }

 private:
  // Whether groups are decoded directly into the only builder.
  [[nodiscard]] bool keeps_all_links() const {
    return options_.filter == nullptr && options_.range == block_.valid &&
           get_fragment_count(block_.valid) == 1;
  }

  [[nodiscard]] bool has_required_tiles(std::span<const LinkKey> keys) const {
    return options_.ranks->is_consecutive() ? are_keys_in_tiles(keys, *options_.ranks)
                                            : options_.required_tiles->selects_all_links(keys);
  }

  void make_builders() {
    for (const FragmentReader& fragment : fragments_) {
      if (!fragment.get_range().empty() && (builders_.empty() || !options_.sums_fragments)) {
        builders_.emplace_back(link_count_);
      }
    }
  }

  Status read_group(LinkStreamDecoder& decoder, ByteReader& reader) {
    GroupKeys buffer;
    TRAFMAT_ASSIGN(const std::size_t size, decoder.read_group_size(reader));
    LinkKey* const keys = keeps_all_links() ? builders_[0].reserve_links(size).keys : buffer.data();
    TRAFMAT_TRY(decoder.decode_keys(reader, {keys, size}));
    if (options_.required_tiles != nullptr && !decoder.implies_tiles() &&
        !has_required_tiles({keys, size})) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the block at valid_offset={} has a link outside the tiles of its part",
                        block_.valid.begin);
    }
    std::array<ByteSpan, kMaxFragmentCount> sections;
    for (ByteSpan& section : std::span(sections).first(get_fragment_count(block_.valid))) {
      TRAFMAT_ASSIGN(section, reader.read_section());
    }
    std::array<SliceSelection, kMaxFragmentCount> selections;
    for (std::size_t index = 0; index < fragments_.size(); ++index) {
      FragmentReader& fragment = fragments_[index];
      TRAFMAT_TRY(fragment.read_section(sections[fragment.get_index()], size, selections[index]));
    }
    if (options_.sums_fragments && fragments_.size() > 1) {
      add_counts(selections[1].counts.first(size), selections[0].counts.data());
    }
    for (std::size_t index = 0; index < builders_.size(); ++index) {
      append_links({keys, selections[index].counts.data(), size}, builders_[index]);
    }
    is_first_group_ = false;
    return {};
  }

  // Counts may be 0.
  void append_links(LinkSpan links, LayerBuilder& builder) const {
    if (keeps_all_links()) {
      std::copy_n(links.counts, links.size, builder.reserve_links(links.size).counts);
      builder.commit_links(links.size);
      return;
    }
    const CountedLinks counted(links);
    const std::size_t count = counted.count_links();
    if (is_first_group_) {
      // A capacity slightly above the layer's size avoids the copy that would shrink it.
      const std::size_t estimate = link_count_ * count / links.size;
      builder = options_.filter != nullptr
                    ? options_.filter->make_builder(estimate)
                    : LayerBuilder(std::min(estimate + (estimate / 14), link_count_));
    }
    if (options_.filter != nullptr) {
      GroupKeys keys;
      GroupColumn counts;
      options_.filter->append_selected_links(
          counted.copy_to({keys.data(), counts.data(), links.size}), builder);
    } else if (count > 0) {
      builder.commit_links(counted.copy_to(builder.reserve_links(count)).size);
    }
  }

  const BlockView& block_;
  ReadOptions options_;
  std::vector<FragmentReader> fragments_;
  std::vector<LayerBuilder> builders_;  // One per layer of the result.
  std::size_t link_count_ = 0;
  bool is_first_group_ = true;
};

}  // namespace

Status validate_block(const BlockView& block) {
  std::vector<LayerPtr> no_layers;
  return BlockReader(block, {.checks_slices = true}).read_layers(no_layers);
}

Status validate_and_decode_block(const BlockView& block, const TileRanks& ranks,
                                 const TileFilter& tiles, DecodedPart& decoded) {
  BlockReader reader(
      block,
      {.range = block.valid, .checks_slices = true, .ranks = &ranks, .required_tiles = &tiles});
  TRAFMAT_TRY(reader.read_layers(decoded.layers));
  for (const FragmentReader& fragment : reader.get_fragments()) {
    std::ranges::copy(fragment.get_slice_totals(), std::back_inserter(decoded.slice_packet_counts));
  }
  return {};
}

Result<std::vector<LayerPtr>> decode_blocks(std::span<const BlockView> blocks,
                                            const TileRanks* ranks, OffsetRange range,
                                            const TileSet& tiles, DecodedLayers form) {
  const auto is_slice_boundary = [&](std::uint64_t offset) {
    return offset == align_to_window(offset, kMinLevel) || offset == blocks.front().valid.begin ||
           offset == blocks.back().valid.end;
  };
  const auto filter = tiles.all() ? std::nullopt : std::make_optional<TileFilter>(tiles);
  std::vector<LayerPtr> layers;
  for (const BlockView& block : blocks) {
    const OffsetRange overlap = intersect_ranges(range, block.valid);
    if (overlap.empty()) {
      continue;
    }
    if (!is_slice_boundary(overlap.begin) || !is_slice_boundary(overlap.end)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "range=[{}, {}) may divide the frame at [{}, {}) only at multiples of 2^{}",
                        range.begin, range.end, blocks.front().valid.begin, blocks.back().valid.end,
                        kMinLevel);
    }
    TRAFMAT_TRY(BlockReader(block, {.range = overlap,
                                    .sums_fragments = form == DecodedLayers::kAnyTerms,
                                    .ranks = ranks,
                                    .filter = filter ? &*filter : nullptr})
                    .read_layers(layers));
  }
  return layers;
}

}  // namespace trafmat
