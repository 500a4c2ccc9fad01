#include "matrix/layer_reader.h"

#include <utility>

#include "matrix/packed_links.h"

namespace trafmat {

LayerReader::LayerReader(const Layer& layer, std::size_t block_count)
    : chunks_(layer.get_chunks()) {
  if (layer.is_packed()) {
    capacity_ = block_count * PackedLinks::kBlockLinkCount;
    keys_ = std::make_unique_for_overwrite<LinkKey[]>(capacity_ + kLinkPadding);
    counts_ = std::make_unique_for_overwrite<std::uint32_t[]>(capacity_ + kLinkPadding);
  }
}

LinkSpan LayerReader::read_links() {
  if (chunks_.empty()) {
    return {};
  }
  if (!chunks_.front().is_packed()) {
    return std::exchange(chunks_, chunks_.subspan(1)).front().links;
  }
  const MutableLinkSpan buffer{keys_.get(), counts_.get(), capacity_};
  std::size_t size = 0;
  while (!chunks_.empty() && size + PackedLinks::kBlockLinkCount <= capacity_) {
    const PackedLinks& packed = chunks_.front().get_packed_links();
    size += packed.unpack_block(block_index_, buffer.subspan(size));
    if (++block_index_ == packed.get_blocks().size()) {
      block_index_ = 0;
      chunks_ = chunks_.subspan(1);
    }
  }
  return buffer.first(size);
}

LayerPtr unpack_layer(const LayerPtr& layer) {
  if (!layer->is_packed()) {
    return layer;
  }
  LayerBuilder builder(layer->get_link_count());
  LayerReader reader(*layer);
  for (LinkSpan links = reader.read_links(); links.size > 0; links = reader.read_links()) {
    builder.append_links(links);
  }
  return builder.finish_layer();
}

}  // namespace trafmat
