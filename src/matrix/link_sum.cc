#include "matrix/link_sum.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "matrix/duplicate_finder.h"
#include "matrix/key_range.h"
#include "matrix/link_sum_kernels.h"
#include "matrix/merge_links.h"

namespace trafmat {
namespace {

// A key range must fit the cache, and hold enough links per layer to amortize visiting the layer.
constexpr std::size_t kRangeLinksPerLayer = 64;
constexpr std::size_t kMinRangeLinkCount = 2048;
constexpr std::size_t kMaxRangeLinkCount = 16384;

// The unread part of a layer.
struct LayerCursor {
  LinkSpan links;
  std::span<const LayerChunk> later_chunks;

  // Moves to the next chunk if necessary. Returns whether a key of at most `last_key` is unread.
  bool has_links_through(LinkKey last_key) {
    if (links.size == 0 && !later_chunks.empty()) {
      links = later_chunks.front().links;
      later_chunks = later_chunks.subspan(1);
    }
    return links.size > 0 && links.keys[0] <= last_key;
  }
};

// Growable, padded parallel arrays.
template <typename Value>
struct LinkBuffer {
  std::vector<LinkKey> keys;
  std::vector<Value> values;

  void reserve_links(std::size_t link_count) {
    if (keys.size() < link_count + kLinkPadding) {
      keys.resize(link_count + kLinkPadding);
      values.resize(keys.size());
    }
  }
};

// The sum of the layers within one key range at a time.
class RangeSum {
 public:
  explicit RangeSum(std::span<const LayerPtr> layers) {
    for (const LayerPtr& layer : layers) {
      TRAFMAT_CHECK(!layer->is_packed());
      cursors_.push_back({.later_chunks = layer->get_chunks()});
    }
  }

  // Returns the sum of the unread links with keys of at most `last_key`.
  WideLinkSpan sum_links_through(LinkKey last_key, LinkOrder order) {
    concatenate_runs(last_key);
    WideLinkSpan links{links_.keys.data(), links_.values.data(), run_offsets_.back()};
    if (get_run_count() > 1) {
      finder_.combine_values({links.keys, links.size}, links.counts);
      links.size = order == LinkOrder::kAny ? remove_empty_links(links) : merge_runs();
    }
    return {links_.keys.data(), links_.values.data(), links.size};
  }

 private:
  [[nodiscard]] std::size_t get_run_count() const { return run_offsets_.size() - 1; }

  void concatenate_runs(LinkKey last_key) {
    constexpr std::size_t kCopySize = 1024;
    run_offsets_.assign(1, 0);
    std::size_t size = 0;
    for (LayerCursor& cursor : cursors_) {
      while (cursor.has_links_through(last_key)) {
        links_.reserve_links(size + kCopySize);
        const std::size_t copied_count = copy_links_through(
            cursor.links, last_key, {&links_.keys[size], &links_.values[size], kCopySize});
        cursor.links = cursor.links.subspan(copied_count);
        size += copied_count;
      }
      if (size > run_offsets_.back()) {
        run_offsets_.push_back(size);
      }
    }
  }

  // Sorts the non-empty links and returns their number. Their keys are distinct, so the 32-bit
  // counts of merge_links() can carry the indexes of the 64-bit counts.
  std::size_t merge_runs() {
    index_nonempty_links();
    while (get_run_count() > 1) {
      merge_run_pairs();
    }
    const std::size_t size = run_offsets_.back();
    sorted_counts_.resize(links_.values.size());
    for (std::size_t index = 0; index < size; ++index) {
      links_.keys[index] = merge_input_.keys[index];
      sorted_counts_[index] = links_.values[merge_input_.values[index]];
    }
    links_.values.swap(sorted_counts_);
    return size;
  }

  void index_nonempty_links() {
    merge_input_.reserve_links(run_offsets_.back());
    merge_output_.reserve_links(run_offsets_.back());
    std::size_t index = 0;
    std::size_t size = 0;
    for (std::size_t& run_offset : run_offsets_) {
      for (const std::size_t run_end = run_offset; index < run_end; ++index) {
        merge_input_.keys[size] = links_.keys[index];
        merge_input_.values[size] = index;
        size += links_.values[index] != 0 ? 1 : 0;
      }
      run_offset = size;
    }
  }

  void merge_run_pairs() {
    const std::size_t size = run_offsets_.back();
    const LinkSpan input{merge_input_.keys.data(), merge_input_.values.data(), size};
    if (get_run_count() % 2 == 1) {
      run_offsets_.push_back(size);
    }
    const std::size_t pair_count = get_run_count() / 2;
    for (std::size_t pair = 0; pair < pair_count; ++pair) {
      const std::size_t begin = run_offsets_[pair];
      const std::size_t middle = run_offsets_[2 * pair + 1];
      const std::size_t end = run_offsets_[2 * pair + 2];
      run_offsets_[pair + 1] =
          begin +
          merge_links(input.subspan(begin, middle - begin), input.subspan(middle, end - middle),
                      {&merge_output_.keys[begin], &merge_output_.values[begin], end - begin});
    }
    run_offsets_.resize(pair_count + 1);
    std::swap(merge_input_, merge_output_);
  }

  std::vector<LayerCursor> cursors_;
  LinkBuffer<std::uint64_t> links_;
  std::vector<std::size_t> run_offsets_;  // Sorted run i is [run_offsets_[i], run_offsets_[i + 1]).
  DuplicateFinder finder_;
  LinkBuffer<std::uint32_t> merge_input_;
  LinkBuffer<std::uint32_t> merge_output_;
  std::vector<std::uint64_t> sorted_counts_;
};

}  // namespace

void stream_link_sum(std::span<const LayerPtr> layers, LinkOrder order,
                     const LinkConsumer& consume) {
  RangeSum sum(layers);
  const std::size_t range_link_count =
      std::clamp(layers.size() * kRangeLinksPerLayer, kMinRangeLinkCount, kMaxRangeLinkCount);
  for (const KeyRange range : partition_key_space(layers, range_link_count)) {
    const WideLinkSpan links = sum.sum_links_through(range.last, order);
    for (std::size_t offset = 0; offset < links.size; offset += LinkBatch::kMaxSize) {
      consume({links.keys + offset, links.counts + offset,
               std::min(LinkBatch::kMaxSize, links.size - offset)});
    }
  }
}

}  // namespace trafmat
