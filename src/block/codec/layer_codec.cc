#include "block/codec/layer_codec.h"

#include "block/codec/byte_stream.h"
#include "block/codec/link_codec.h"

namespace trafmat {
namespace {

constexpr std::uint8_t kLayerVersion = 1;

}  // namespace

SharedBytes encode_layer(const Layer& layer) {
  ByteWriter writer;
  writer.write_value(kLayerVersion);
  const std::span chunks = layer.get_chunks();
  std::vector<KeySpan> runs;
  for (const LayerChunk& chunk : chunks) {
    runs.emplace_back(chunk.links.keys, chunk.links.size);
  }
  encode_link_stream(runs, /*tiles=*/nullptr, writer, [&](std::size_t index, OffsetRange group) {
    encode_group_counts({chunks[index].links.counts + group.begin, group.size()}, 1, writer);
  });
  writer.write_padding();
  return std::move(writer).take_bytes();
}

Result<LayerPtr> decode_layer(ByteSpan bytes) {
  TRAFMAT_TRY(ByteReader(bytes).expect_version("layer", kLayerVersion));
  TRAFMAT_ASSIGN(ByteReader reader, ByteReader::open_padded(bytes.subspan(sizeof(kLayerVersion))));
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
  return builder.finish_layer();
}

}  // namespace trafmat
