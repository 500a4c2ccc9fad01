#include <algorithm>

#include "block/codec/block_writer.h"
#include "block/frame/frame_part.h"
#include "block/frame/frame_tables.h"
#include "block/volume/volume_section.h"
#include "matrix/layer_sum.h"

namespace trafmat {
namespace {

// Returns the parts, if they are valid and have exactly the packets and the key of `tables`.
Result<std::vector<PartView>> validate_parts(const FrameView& tables,
                                             std::span<const SharedBytes> encoded_parts) {
  std::vector<PartView> parts;
  TileSet tiles;
  std::vector<std::uint64_t> packet_counts(get_slice_count(tables.valid));
  for (const SharedBytes& bytes : encoded_parts) {
    TRAFMAT_ASSIGN(PartView part, PartView::parse(bytes.span()));
    if (part.key_fingerprint != tables.key_fingerprint || part.valid != tables.valid ||
        (part.tiles & tiles).any()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "part_index={} belongs to another frame or repeats a tile", parts.size());
    }
    TRAFMAT_ASSIGN(const DecodedPart decoded, validate_and_decode_part(part));
    std::ranges::transform(packet_counts, decoded.slice_packet_counts, packet_counts.begin(),
                           std::plus());
    tiles |= part.tiles;
    parts.push_back(std::move(part));
  }
  for (std::size_t slice = 0; slice < packet_counts.size(); ++slice) {
    const OffsetRange range = get_slice_range(tables.valid, slice);
    if (packet_counts[slice] != range.size()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the parts have packet_count={} at valid_offset={}; expected {}",
                        packet_counts[slice], range.begin, range.size());
    }
  }
  return parts;
}

Result<LayerPtr> sum_slice(std::span<const PartView> parts, OffsetRange slice) {
  std::vector<LayerPtr> layers;
  for (const PartView& part : parts) {
    TRAFMAT_ASSIGN(const std::vector<LayerPtr> part_layers, decode_part(part, slice));
    layers.push_back(part_layers.front());
  }
  return sum_layers(layers);
}

// `slices` has the matrix of each slice of one fragment.
BlockLinks combine_slices(std::span<const LayerPtr> slices, WideCountTable& wide_counts) {
  const LayerPtr sum = sum_layers(slices);
  BlockLinks links{TableEntries(sum->get_link_count()), wide_counts};
  LinkKey* const keys = links.entries.keys.get();
  for (const LayerChunk& chunk : sum->get_chunks()) {
    std::copy_n(chunk.links.keys, chunk.links.size, keys + links.entries.size);
    links.entries.size += chunk.links.size;
  }
  std::vector<SliceVector> slice_counts(links.entries.size);
  for (std::size_t slice = 0; slice < slices.size(); ++slice) {
    std::size_t index = 0;
    for (const LayerChunk& chunk : slices[slice]->get_chunks()) {
      for (std::size_t i = 0; i < chunk.links.size; ++i) {
        index = std::find(keys + index, keys + links.entries.size, chunk.links.keys[i]) - keys;
        slice_counts[index][slice] = chunk.links.counts[i];
      }
    }
  }
  for (std::size_t index = 0; index < slice_counts.size(); ++index) {
    links.entries.slice_counts[index] = wide_counts.store_counts(slice_counts[index]);
  }
  return links;
}

}  // namespace

Result<SharedBytes> join_parts(std::span<const SharedBytes> tables_and_parts) {
  TRAFMAT_CHECK(!tables_and_parts.empty());
  TRAFMAT_ASSIGN(FrameView tables, FrameView::parse(tables_and_parts.front().span()));
  if (!tables.is_split) {
    return make_error(ErrorCode::kInvalidArgument, "the frame at first_sequence={} is not split",
                      tables.sequences.begin);
  }
  TRAFMAT_ASSIGN(const std::vector<PartView> parts,
                 validate_parts(tables, tables_and_parts.subspan(1)));
  BlockWriter block_writer;
  for (std::size_t index = 0; index < get_fragment_count(tables.valid); ++index) {
    const OffsetRange fragment = get_fragment_range(tables.valid, index);
    std::vector<LayerPtr> slices(get_slice_count(fragment));
    for (std::size_t slice = 0; slice < slices.size(); ++slice) {
      TRAFMAT_ASSIGN(slices[slice], sum_slice(parts, get_slice_range(fragment, slice)));
    }
    WideCountTable wide_counts;
    block_writer.add_links(fragment, combine_slices(slices, wide_counts));
  }
  tables.is_split = false;
  ByteWriter writer;
  encode_frame_tables(tables, writer);
  writer.write_bytes(block_writer.get_blocks());
  std::vector<ByteSpan> volumes(parts.size());
  std::ranges::transform(parts, volumes.begin(), &PartView::volume);
  TRAFMAT_ASSIGN(const auto volume_tables, join_volume_sections(volumes, tables.valid));
  return append_volume_section(writer.get_bytes(), volume_tables);
}

}  // namespace trafmat
