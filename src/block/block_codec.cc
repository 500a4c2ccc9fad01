#include "block/block_codec.h"

#include <array>
#include <functional>

#include "block/link_codec.h"
#include "block/slice_codec.h"
#include "matrix/tile_split.h"

namespace trafmat {
namespace {

// Reserves the same space for each group.
struct GroupBuffer {
  MutableLinkSpan operator()(std::size_t size) { return {keys.data(), counts.data(), size}; }

  alignas(64) std::array<LinkKey, kMaxGroupSize + kLinkPadding> keys;
  GroupColumn counts;
};

// Calls consume_group(links, slice_section) for each group, after decoding its links to the space
// that reserve_links(group_size) returns.
template <typename Reserver, typename Consumer>
Status visit_groups(const BlockView& block, Reserver reserve_links, Consumer consume_group) {
  TRAFMAT_ASSIGN(ByteReader reader, ByteReader::open_padded(block.bytes));
  TRAFMAT_ASSIGN(LinkStreamDecoder decoder, LinkStreamDecoder::open(reader));
  while (decoder.has_more_groups() && decoder.get_packet_count() <= block.valid.size()) {
    TRAFMAT_ASSIGN(const std::size_t group_size, decoder.read_group_size(reader));
    TRAFMAT_ASSIGN(const LinkSpan links,
                   decoder.decode_group(reader, group_size, reserve_links(group_size)));
    ByteSpan slice_section;
    if (get_slice_count(block.valid) > 1) {
      TRAFMAT_ASSIGN(slice_section, reader.read_section());
    }
    TRAFMAT_TRY(consume_group(links, slice_section));
  }
  if (decoder.get_packet_count() != block.valid.size()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the block at valid_offset={} has packet_count={}; expected {}",
                      block.valid.begin, decoder.get_packet_count(), block.valid.size());
  }
  return reader.expect_end();
}

Status check_slice_totals(OffsetRange valid, const SliceCounts& slice_totals) {
  for (std::size_t slice = 0; slice < get_slice_count(valid); ++slice) {
    const OffsetRange range = get_slice_range(valid, slice);
    if (slice_totals[slice] != range.size()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the slice at valid_offset={} has packet_count={}; expected {}",
                        range.begin, slice_totals[slice], range.size());
    }
  }
  return {};
}

// Checks the whole block. Calls consume_links(links) for each group, after filling `selection`
// unless it is null.
template <typename Consumer>
Status visit_slices(const BlockView& block, SliceSelection* selection, Consumer consume_links) {
  GroupBuffer buffer;
  const std::size_t slice_count = get_slice_count(block.valid);
  SliceCounts slice_totals{};
  const auto consume_group = [&](LinkSpan links, ByteSpan section) -> Status {
    if (slice_count > 1) {
      TRAFMAT_TRY(decode_slice_section(section, {links.counts, links.size}, slice_count,
                                       slice_totals, selection));
    }
    consume_links(links);
    return {};
  };
  TRAFMAT_TRY(visit_groups(block, std::ref(buffer), consume_group));
  return slice_count > 1 ? check_slice_totals(block.valid, slice_totals) : Status{};
}

Result<LayerPtr> decode_all_slices(const BlockView& block) {
  TRAFMAT_ASSIGN(const std::uint32_t link_count,
                 ByteReader(block.bytes).read_value<std::uint32_t>());
  LayerBuilder builder(link_count);
  const auto reserve_links = [&](std::size_t size) { return builder.reserve_links(size); };
  const auto commit_links = [&](LinkSpan links, ByteSpan) {
    builder.commit_links(links.size);
    return Status{};
  };
  TRAFMAT_TRY(visit_groups(block, reserve_links, commit_links));
  return builder.finish_layer();
}

// Filters each group while it is in the cache.
Result<LayerPtr> decode_selected_tiles(const BlockView& block, const TileFilter& filter) {
  TRAFMAT_ASSIGN(const std::uint32_t link_count,
                 ByteReader(block.bytes).read_value<std::uint32_t>());
  LayerBuilder builder = filter.make_builder(link_count);
  GroupBuffer buffer;
  const auto select_links = [&](LinkSpan links, ByteSpan) {
    filter.append_selected_links(links, builder);
    return Status{};
  };
  TRAFMAT_TRY(visit_groups(block, std::ref(buffer), select_links));
  return builder.finish_layer();
}

Result<LayerPtr> decode_selected_slices(const BlockView& block, OffsetRange range) {
  SliceSelection selection;
  selection.begin = get_slice_index(block.valid, range.begin);
  selection.end = get_slice_index(block.valid, range.end - 1) + 1;
  LayerBuilder builder(range.size());
  const auto append_selected_links = [&](LinkSpan links) {
    const MutableLinkSpan output = builder.reserve_links(links.size);
    std::size_t output_size = 0;
    for (std::size_t i = 0; i < links.size; ++i) {
      const std::uint32_t count = selection.counts[i];
      output.keys[output_size] = links.keys[i];
      output.counts[output_size] = count;
      output_size += count != 0 ? 1 : 0;
    }
    builder.commit_links(output_size);
  };
  TRAFMAT_TRY(visit_slices(block, &selection, append_selected_links));
  return builder.finish_layer();
}

}  // namespace

void encode_block(const BlockLinks& links, OffsetRange valid, ByteWriter& writer) {
  const std::size_t slice_count = get_slice_count(valid);
  SliceCountCursor cursor{links.entries.slice_counts.get(), links.wide_slice_counts.data()};
  encode_link_stream(std::array{links.get_links()}, writer, [&](LinkSpan group) {
    if (slice_count > 1) {
      writer.write_section(
          [&] { encode_slice_section({group.counts, group.size}, slice_count, cursor, writer); });
    }
  });
  writer.write_padding();
}

Status validate_block(const BlockView& block) {
  return visit_slices(block, nullptr, [](LinkSpan) {});
}

Result<LayerPtr> decode_block(const BlockView& block, OffsetRange range, const TileSet& tiles) {
  if (range == block.valid) {
    return tiles.all() ? decode_all_slices(block) : decode_selected_tiles(block, TileFilter(tiles));
  }
  TRAFMAT_ASSIGN(const LayerPtr layer, decode_selected_slices(block, range));
  return filter_layer(layer, tiles);
}

}  // namespace trafmat
