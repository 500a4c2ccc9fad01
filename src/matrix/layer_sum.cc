#include "matrix/layer_sum.h"

#include <algorithm>
#include <limits>
#include <vector>

#include "matrix/merge_links.h"

namespace trafmat {
namespace {

// The input, scratch and output of one batch fit in a 512 KiB cache.
constexpr std::size_t kMaxBatchLinkCount = 12288;
constexpr std::size_t kMinBatchLinkCount = 1024;

// The unread links of a layer.
struct LayerCursor {
  LinkSpan links;  // The remainder of the current chunk.
  std::span<const LayerChunk> later_chunks;
  std::size_t link_count = 0;

  LinkSpan take_links(std::size_t count) {
    const LinkSpan taken = links.subspan(0, count);
    links = links.subspan(count);
    link_count -= count;
    if (links.size == 0 && !later_chunks.empty()) {
      links = later_chunks.front().links;
      later_chunks = later_chunks.subspan(1);
    }
    return taken;
  }
};

// Moves every link up to a common key from `cursors` to `batch`: at least one link, and at most
// `max_link_count`, which must not be less than cursors.size(). Returns their number.
std::size_t take_batch(std::vector<LayerCursor>& cursors, std::size_t remaining_link_count,
                       std::size_t max_link_count, std::vector<LinkSpan>& batch) {
  const double share = static_cast<double>(max_link_count - cursors.size()) /
                       static_cast<double>(remaining_link_count);
  const auto get_limit = [&](const LayerCursor& cursor) {
    return std::min(cursor.links.size,
                    1 + static_cast<std::size_t>(share * static_cast<double>(cursor.link_count)));
  };
  LinkKey last_key = std::numeric_limits<LinkKey>::max();
  for (const LayerCursor& cursor : cursors) {
    if (const std::size_t limit = get_limit(cursor); limit < cursor.link_count) {
      last_key = std::min(last_key, cursor.links.keys[limit - 1]);
    }
  }
  batch.clear();
  std::size_t link_count = 0;
  for (LayerCursor& cursor : cursors) {
    const std::size_t count =
        restrict_links(cursor.links.subspan(0, get_limit(cursor)), 0, last_key).size;
    if (count > 0) {
      batch.push_back(cursor.take_links(count));
      link_count += count;
    }
  }
  std::erase_if(cursors, [](const LayerCursor& cursor) { return cursor.link_count == 0; });
  return link_count;
}

}  // namespace

LayerPtr sum_layers(std::span<const LayerPtr> layers) {
  if (layers.size() == 1) {
    return layers.front();
  }
  std::vector<LayerCursor> cursors;
  for (const LayerPtr& layer : layers) {
    if (!layer->empty()) {
      const std::span<const LayerChunk> chunks = layer->get_chunks();
      cursors.push_back({chunks.front().links, chunks.subspan(1), layer->get_link_count()});
    }
  }
  std::size_t remaining_link_count = count_stored_links(layers);
  const std::size_t slack = cursors.size();  // take_batch rounds each cursor's share up.

  LayerBuilder scratch_builder(kMaxBatchLinkCount + slack);
  const MutableLinkSpan scratch = scratch_builder.reserve_links(kMaxBatchLinkCount + slack);
  LayerBuilder builder(remaining_link_count + slack);
  std::vector<LinkSpan> batch;
  while (!cursors.empty()) {
    const MutableLinkSpan output =
        builder.reserve_links(std::min(remaining_link_count, kMinBatchLinkCount) + slack);
    remaining_link_count -=
        take_batch(cursors, remaining_link_count, std::min(output.size, scratch.size), batch);
    const LinkSpan sum = sum_link_spans(batch, output, scratch);
    if (batch.size() == 1) {
      copy_links(sum, output);
    }
    builder.commit_links(sum.size);
  }
  return builder.finish_layer();
}

}  // namespace trafmat
