#include "block/block_reader.h"

#include <algorithm>
#include <array>
#include <optional>

#include "block/link_codec.h"
#include "block/slice_codec.h"
#include "matrix/tile_split.h"

namespace trafmat {
namespace {

struct alignas(64) GroupKeys : std::array<LinkKey, kMaxGroupSize + kLinkPadding> {};

Status check_packet_count(std::string_view name, OffsetRange range, std::uint64_t packet_count) {
  if (packet_count != range.size()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the {} at valid_offset={} has packet_count={}; expected {}", name,
                      range.begin, packet_count, range.size());
  }
  return {};
}

// Decodes and checks the counts of one part of a block, group by group.
class PartReader {
 public:
  // Reads the counts of the part's slices in `range`. An empty `range` only checks the part.
  PartReader(const BlockView& block, std::size_t index, OffsetRange range)
      : index_(index),
        min_count_(get_part_count(block.valid) == 1 ? 1 : 0),
        valid_(get_part_range(block.valid, index)),
        range_(intersect_ranges(range, valid_)) {}

  [[nodiscard]] std::size_t get_index() const { return index_; }
  [[nodiscard]] OffsetRange get_range() const { return range_; }

  // Fills selection.counts with each link's packet count in the range.
  Status read_section(ByteSpan section, std::size_t group_size, SliceSelection& selection) {
    ByteReader reader(section);
    GroupColumn totals;
    const std::span counts = (reads_slices() ? totals : selection.counts).first(group_size);
    TRAFMAT_ASSIGN(const std::uint64_t packet_count,
                   decode_group_counts(reader, min_count_, counts));
    packet_count_ += packet_count;
    if (packet_count_ > valid_.size()) {
      return check_totals();
    }
    const std::size_t slice_count = get_slice_count(valid_);
    if (!reads_slices()) {
      return slice_count == 1 ? reader.expect_end() : Status{};
    }
    if (range_.empty()) {
      return decode_slice_section(reader, counts, slice_count, slice_totals_, nullptr);
    }
    selection.begin = get_slice_index(valid_, range_.begin);
    selection.end = get_slice_index(valid_, range_.end - 1) + 1;
    std::ranges::fill(selection.counts.first(group_size), 0);
    return decode_slice_section(reader, counts, slice_count, slice_totals_, &selection);
  }

  Status check_totals() const {
    TRAFMAT_TRY(check_packet_count("block", valid_, packet_count_));
    for (std::size_t slice = 0; reads_slices() && slice < get_slice_count(valid_); ++slice) {
      TRAFMAT_TRY(
          check_packet_count("slice", get_slice_range(valid_, slice), slice_totals_[slice]));
    }
    return {};
  }

 private:
  [[nodiscard]] bool reads_slices() const {
    return range_ != valid_ && get_slice_count(valid_) > 1;
  }

  std::size_t index_;
  std::uint32_t min_count_;
  OffsetRange valid_;
  OffsetRange range_;
  std::uint64_t packet_count_ = 0;
  SliceCounts slice_totals_{};
};

// Calls consume_links(index, links) for each group and each index into `parts`. Counts may be 0.
// The keys are in the space that `builder` has reserved, unless it is null.
template <typename Consumer>
Status visit_groups(const BlockView& block, std::span<PartReader> parts, LayerBuilder* builder,
                    Consumer consume_links) {
  TRAFMAT_ASSIGN(ByteReader reader, ByteReader::open_padded(block.bytes));
  TRAFMAT_TRY(reader.read_value<std::uint8_t>());  // FrameView::parse has checked the part count.
  TRAFMAT_ASSIGN(LinkStreamDecoder decoder, LinkStreamDecoder::open(reader));
  if (decoder.get_link_count() > block.valid.size()) {
    return make_error(ErrorCode::kInvalidArgument, "block link_count={} must be at most {}",
                      decoder.get_link_count(), block.valid.size());
  }
  GroupKeys buffer;
  SliceSelection selection;
  std::array<ByteSpan, kMaxPartCount> sections;
  while (decoder.has_more_groups()) {
    TRAFMAT_ASSIGN(const std::size_t size, decoder.read_group_size(reader));
    LinkKey* const keys = builder != nullptr ? builder->reserve_links(size).keys : buffer.data();
    TRAFMAT_TRY(decoder.decode_keys(reader, {keys, size}));
    for (ByteSpan& section : std::span(sections).first(get_part_count(block.valid))) {
      TRAFMAT_ASSIGN(section, reader.read_section());
    }
    for (std::size_t index = 0; index < parts.size(); ++index) {
      TRAFMAT_TRY(parts[index].read_section(sections[parts[index].get_index()], size, selection));
      consume_links(index, LinkSpan{keys, selection.counts.data(), size});
    }
  }
  for (const PartReader& part : parts) {
    TRAFMAT_TRY(part.check_totals());
  }
  return reader.expect_end();
}

}  // namespace

Status validate_block(const BlockView& block) {
  std::vector<PartReader> parts;
  parts.reserve(kMaxPartCount);
  for (std::size_t index = 0; index < get_part_count(block.valid); ++index) {
    parts.emplace_back(block, index, OffsetRange{});
  }
  return visit_groups(block, parts, nullptr, [](std::size_t, LinkSpan) {});
}

Status decode_block(const BlockView& block, OffsetRange range, const TileSet& tiles,
                    std::vector<LayerPtr>& layers) {
  ByteReader header(block.bytes);
  TRAFMAT_TRY(header.read_value<std::uint8_t>());
  TRAFMAT_ASSIGN(const std::size_t link_count, header.read_value<std::uint32_t>());
  const auto filter = tiles.all() ? std::nullopt : std::make_optional<TileFilter>(tiles);
  std::vector<PartReader> parts;
  std::vector<LayerBuilder> builders;
  for (std::size_t index = 0; index < get_part_count(block.valid); ++index) {
    if (const PartReader part(block, index, range); !part.get_range().empty()) {
      parts.push_back(part);
      const std::size_t max_link_count = std::min(link_count, part.get_range().size());
      builders.push_back(filter ? filter->make_builder(max_link_count)
                                : LayerBuilder(max_link_count));
    }
  }
  const bool keeps_all_links = !filter && range == block.valid && parts.size() == 1;
  const auto append_links = [&](std::size_t index, LinkSpan links) {
    LayerBuilder& builder = builders[index];
    if (keeps_all_links) {
      std::copy_n(links.counts, links.size, builder.reserve_links(links.size).counts);
      builder.commit_links(links.size);
    } else if (filter) {
      GroupKeys keys;
      GroupColumn counts;
      filter->append_selected_links(
          select_counted_links(links, {keys.data(), counts.data(), links.size}), builder);
    } else {
      builder.commit_links(select_counted_links(links, builder.reserve_links(links.size)).size);
    }
  };
  TRAFMAT_TRY(
      visit_groups(block, parts, keeps_all_links ? builders.data() : nullptr, append_links));
  for (LayerBuilder& builder : builders) {
    layers.push_back(builder.finish_layer());
  }
  return {};
}

}  // namespace trafmat
