#include "block/layer_codec.h"

#include <vector>

#include "block/byte_stream.h"
#include "block/link_codec.h"

namespace trafmat {
namespace {

constexpr std::uint8_t kLayerVersion = 1;

}  // namespace

SharedBytes encode_layer(const Layer& layer) {
  std::vector<LinkSpan> runs;
  for (const LayerChunk& chunk : layer.get_chunks()) {
    runs.push_back(chunk.links);
  }
  ByteWriter writer;
  writer.write_value(kLayerVersion);
  encode_link_stream(runs, writer, [](LinkSpan) {});
  writer.write_padding();
  return std::move(writer).take_bytes();
}

Result<LayerPtr> decode_layer(ByteSpan bytes) {
  TRAFMAT_TRY(ByteReader(bytes).expect_version("layer", kLayerVersion));
  TRAFMAT_ASSIGN(ByteReader reader, ByteReader::open_padded(bytes.subspan(sizeof(kLayerVersion))));
  TRAFMAT_ASSIGN(LinkStreamDecoder decoder, LinkStreamDecoder::open(reader));
  LayerBuilder builder(decoder.get_link_count());
  while (decoder.has_more_groups()) {
    TRAFMAT_ASSIGN(const std::size_t group_size, decoder.read_group_size(reader));
    TRAFMAT_TRY(decoder.decode_group(reader, group_size, builder.reserve_links(group_size)));
    builder.commit_links(group_size);
  }
  TRAFMAT_TRY(reader.expect_end());
  return builder.finish_layer();
}

}  // namespace trafmat
