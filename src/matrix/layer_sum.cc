#include "matrix/layer_sum.h"

#include <algorithm>
#include <limits>
#include <optional>
#include <vector>

#include "matrix/layer_reader.h"
#include "matrix/merge_links.h"
#include "matrix/packed_builder.h"
#include "matrix/volume.h"

namespace trafmat {
namespace {

// The input, scratch and output of one batch fit in a 512 KiB cache.
constexpr std::size_t kMaxBatchLinkCount = 12288;
// Packed layers also pass through buffers.
constexpr std::size_t kMaxPackedBatchLinkCount = 6144;
constexpr std::size_t kMinBatchLinkCount = 1024;

// Uninitialized arrays of a fixed size.
class LinkScratch {
 public:
  explicit LinkScratch(std::size_t capacity)
      : builder_(capacity), links_(builder_.reserve_links(capacity)) {}

  [[nodiscard]] MutableLinkSpan get_links() const { return links_; }

 private:
  LayerBuilder builder_;
  MutableLinkSpan links_;
};

// The unread links of a layer.
class LayerCursor {
 public:
  // Unpacks up to `buffer_size` links of a packed layer at a time.
  LayerCursor(const Layer& layer, std::size_t buffer_size) : link_count_(layer.get_link_count()) {
    if (layer.is_packed()) {
      unpacker_ = {LayerReader(layer, buffer_size), LinkScratch(buffer_size)};
    } else {
      later_chunks_ = layer.get_chunks();
    }
  }

  [[nodiscard]] std::size_t get_link_count() const { return link_count_; }

  // Returns the next 1 to `max_link_count` links.
  LinkSpan peek_links(std::size_t max_link_count, ColumnBuffer& columns) {
    if (unpacker_ && links_.size < std::min(max_link_count, link_count_)) {
      unpack_links(columns);
    } else if (links_.size == 0) {
      links_ = later_chunks_.front().links;
      later_chunks_ = later_chunks_.subspan(1);
    }
    return links_.subspan(0, std::min(links_.size, max_link_count));
  }

  // `link_count` must not exceed the size of the last result of peek_links().
  void skip_links(std::size_t link_count) {
    links_ = links_.subspan(link_count);
    link_count_ -= link_count;
  }

 private:
  struct Unpacker {
    LayerReader reader;
    LinkScratch buffer;
  };

  void unpack_links(ColumnBuffer& columns) {
    constexpr std::size_t kStepLinkCount = 512;
    const MutableLinkSpan buffer = unpacker_->buffer.get_links();
    copy_links(links_, buffer);
    std::size_t size = links_.size;
    for (const std::size_t end = std::min(buffer.size, link_count_); size < end;) {
      columns.set_size(0);
      unpacker_->reader.read_links(std::min(kStepLinkCount, end - size), columns);
      copy_columns(columns.get_links(), buffer.subspan(size));
      size += columns.size();
    }
    links_ = buffer.first(size);
  }

  LinkSpan links_;  // The remainder of the current chunk or of the buffer.
  std::span<const LayerChunk> later_chunks_;
  std::optional<Unpacker> unpacker_;
  std::size_t link_count_;
};

// Produces the sum of layers in key order, one batch at a time.
class BatchMerger {
 public:
  BatchMerger(std::span<const LayerPtr> layers, std::size_t max_batch_size)
      : link_count_(count_stored_links(layers)),
        slack_(layers.size()),
        scratch_(std::min(link_count_, max_batch_size) + slack_) {
    cursors_.reserve(layers.size());
    for (const LayerPtr& layer : layers) {
      if (const std::size_t link_count = layer->get_link_count(); link_count > 0) {
        const std::size_t share = link_count * max_batch_size / link_count_;
        cursors_.emplace_back(*layer, std::min(link_count, share + share / 4 + kLinkPadding));
      }
    }
  }

  [[nodiscard]] bool has_links() const { return link_count_ > 0; }
  [[nodiscard]] std::size_t get_max_output_size() const { return scratch_.get_links().size; }
  [[nodiscard]] std::size_t get_min_output_size() const {
    return std::min(link_count_, kMinBatchLinkCount) + slack_;
  }

  // Returns the next links of the sum, which are in `output` or valid until the next call.
  LinkSpan merge_batch(MutableLinkSpan output) {
    take_batch(std::min(output.size, get_max_output_size()));
    return sum_link_spans(batch_, output, scratch_.get_links());
  }

 private:
  // Moves every link up to a common key from the cursors to the batch: at least one link, and at
  // most `max_link_count`.
  void take_batch(std::size_t max_link_count) {
    std::erase_if(cursors_, [](const LayerCursor& cursor) { return cursor.get_link_count() == 0; });
    const double share =
        static_cast<double>(max_link_count - slack_) / static_cast<double>(link_count_);
    LinkKey last_key = std::numeric_limits<LinkKey>::max();
    batch_.clear();
    for (LayerCursor& cursor : cursors_) {
      const LinkSpan links = batch_.emplace_back(cursor.peek_links(
          1 + static_cast<std::size_t>(share * static_cast<double>(cursor.get_link_count())),
          columns_));
      if (links.size < cursor.get_link_count()) {
        last_key = std::min(last_key, links.keys[links.size - 1]);
      }
    }
    for (std::size_t index = 0; index < cursors_.size(); ++index) {
      batch_[index] = restrict_links(batch_[index], 0, last_key);
      cursors_[index].skip_links(batch_[index].size);
      link_count_ -= batch_[index].size;
    }
    std::erase_if(batch_, [](LinkSpan links) { return links.size == 0; });
  }

  std::size_t link_count_;  // Unread.
  std::size_t slack_;       // take_batch() rounds each cursor's share up.
  LinkScratch scratch_;
  std::vector<LayerCursor> cursors_;
  std::vector<LinkSpan> batch_;
  ColumnBuffer columns_;
};

}  // namespace

LayerPtr sum_layers(std::span<const LayerPtr> layers) {
  if (layers.size() == 1) {
    return unpack_layer(layers.front());
  }
  BatchMerger merger(layers, kMaxBatchLinkCount);
  LayerBuilder builder(count_stored_links(layers) + layers.size());
  while (merger.has_links()) {
    const MutableLinkSpan output = builder.reserve_links(merger.get_min_output_size());
    const LinkSpan sum = merger.merge_batch(output);
    if (sum.keys != output.keys) {
      copy_links(sum, output);
    }
    builder.commit_links(sum.size);
  }
  return attach_volume(builder.finish_layer(), sum_volumes(layers));
}

LayerPtr sum_and_pack_layers(std::span<const LayerPtr> layers) {
  if (layers.size() == 1) {
    return pack_layer(layers.front());
  }
  BatchMerger merger(layers, kMaxPackedBatchLinkCount);
  const LinkScratch output(merger.get_max_output_size());
  PackedLayerBuilder builder(count_stored_links(layers));
  while (merger.has_links()) {
    builder.append_links(merger.merge_batch(output.get_links()));
  }
  return attach_volume(std::move(builder).finish_layer(), sum_volumes(layers));
}

}  // namespace trafmat
