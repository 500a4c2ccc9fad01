#include "block/codec/layer_codec.h"

#include "block/codec/byte_stream.h"
#include "block/codec/link_codec.h"
#include "block/volume/volume_merge.h"

namespace trafmat {
namespace {

constexpr std::uint8_t kLayerVersion = 1;
// A section with a volume table precedes the links.
constexpr std::uint8_t kVolumeLayerVersion = 2;

void encode_links(const Layer& layer, ByteWriter& writer) {
  const std::span chunks = layer.get_chunks();
  std::vector<KeySpan> runs;
  for (const LayerChunk& chunk : chunks) {
    runs.emplace_back(chunk.links.keys, chunk.links.size);
  }
  encode_link_stream(runs, /*tiles=*/nullptr, writer, [&](std::size_t index, OffsetRange group) {
    encode_group_counts({chunks[index].links.counts + group.begin, group.size()}, 1, writer);
  });
  writer.write_padding();
}

}  // namespace

SharedBytes encode_layer(const Layer& layer) {
  ByteWriter writer;
  // Callers that store the result have loaded the volume. Others need only the links.
  const Result<SharedBytes> table =
      layer.get_volume() ? encode_volume_sum(layer.get_volume()->get_runs()) : SharedBytes();
  if (!table.ok() || table->empty()) {
    writer.write_value(kLayerVersion);
    encode_links(layer, writer);
    return std::move(writer).take_bytes();
  }
  // A buffer of the exact size saves two temporary copies of the table.
  ByteWriter links;
  encode_links(layer, links);
  writer.reserve_bytes(sizeof(kVolumeLayerVersion) + sizeof(std::uint32_t) + table->size() +
                       links.get_bytes().size());
  writer.write_value(kVolumeLayerVersion);
  writer.write_section([&] { writer.write_bytes(table->span()); });
  writer.write_bytes(links.get_bytes());
  return std::move(writer).take_bytes();
}

Result<LayerPtr> decode_layer(ByteSpan bytes) {
  const bool has_volume = !bytes.empty() && bytes.front() == kVolumeLayerVersion;
  TRAFMAT_TRY(
      ByteReader(bytes).expect_version("layer", has_volume ? kVolumeLayerVersion : kLayerVersion));
  TRAFMAT_ASSIGN(ByteReader reader, ByteReader::open_padded(bytes.subspan(sizeof(kLayerVersion))));
  VolumePtr volume;
  if (has_volume) {
    TRAFMAT_ASSIGN(const ByteSpan table, reader.read_section());
    TRAFMAT_ASSIGN(VolumeRun run, parse_volume_table(SharedBytes::copy_from(table)));
    volume = make_volume({std::move(run)});
  }
  TRAFMAT_ASSIGN(LinkStreamDecoder decoder, LinkStreamDecoder::open(reader));
  LayerBuilder builder(decoder.get_link_count());
  std::uint64_t packet_count = 0;
  while (decoder.has_more_groups()) {
    TRAFMAT_ASSIGN(const std::size_t group_size, decoder.read_group_size(reader));
    const MutableLinkSpan links = builder.reserve_links(group_size);
    TRAFMAT_TRY(decoder.decode_keys(reader, {links.keys, group_size}));
    TRAFMAT_ASSIGN(const std::uint64_t group_packet_count,
                   decode_group_counts(reader, 1, {links.counts, group_size}));
    packet_count += group_packet_count;
    if (packet_count > UINT32_MAX) {
      return make_error(ErrorCode::kInvalidArgument, "packet_count={} must be below 2^32",
                        packet_count);
    }
    builder.commit_links(group_size);
  }
  TRAFMAT_TRY(reader.expect_end());
  return attach_volume(builder.finish_layer(), std::move(volume));
}

}  // namespace trafmat
