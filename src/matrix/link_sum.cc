#include "matrix/link_sum.h"

#include <algorithm>
#include <array>
#include <utility>
#include <vector>

#include "matrix/duplicate_finder.h"
#include "matrix/key_range.h"
#include "matrix/layer_reader.h"
#include "matrix/link_sum_kernels.h"
#include "matrix/merge_links.h"

namespace trafmat {
namespace {

// A key range must fit the cache, and hold enough links per layer to amortize visiting the layer.
constexpr std::size_t kRangeLinksPerLayer = 64;
constexpr std::size_t kMinRangeLinkCount = 2048;
constexpr std::size_t kMaxRangeLinkCount = 16384;

// The unread part of a layer.
class LayerCursor {
 public:
  explicit LayerCursor(LayerReader reader) : reader_(std::move(reader)) {}

  // Reads further links if necessary. Returns whether a key of at most `last_key` is unread.
  bool has_links_through(LinkKey last_key) {
    if (links_.size == 0) {
      links_ = reader_.read_links();
    }
    return links_.size > 0 && links_.keys[0] <= last_key;
  }

  // Consumes buffered links only. Returns the number of links written.
  std::size_t read_links_through(LinkKey last_key, WideLinkSpan output) {
    const std::size_t link_count = copy_links_through(links_, last_key, output);
    links_ = links_.subspan(link_count);
    return link_count;
  }

 private:
  LinkSpan links_;
  LayerReader reader_;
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
      cursors_.emplace_back(LayerReader(*layer, /*block_count=*/1));
    }
  }

  // Returns the sum of the unread links with keys of at most `last_key`.
  WideLinkSpan sum_links_through(LinkKey last_key, LinkOrder order) {
    concatenate_runs(last_key);
    WideLinkSpan links{links_.keys.data(), links_.values.data(), run_offsets_.back()};
    if (get_run_count() > 1) {
      const std::size_t distinct_count =
          finder_.combine_values({links.keys, links.size}, links.counts);
      if (order == LinkOrder::kByKey) {
        links.size = merge_runs();
      } else if (distinct_count < links.size) {
        links.size = remove_empty_links(links);
      }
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
        size += cursor.read_links_through(last_key,
                                          {&links_.keys[size], &links_.values[size], kCopySize});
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

// Returns the last key of each range. Every sample is a cache miss, and these ranges need not be
// even, so this takes far fewer samples than partition_key_space().
std::vector<LinkKey> choose_range_ends(std::span<const LayerPtr> layers) {
  constexpr std::size_t kSamplesPerRange = 4;
  const std::size_t range_link_count =
      std::clamp(layers.size() * kRangeLinksPerLayer, kMinRangeLinkCount, kMaxRangeLinkCount);
  std::vector<LinkKey> samples = sample_keys(layers, range_link_count / kSamplesPerRange);
  std::ranges::sort(samples);
  std::vector<LinkKey> range_ends;
  for (std::size_t index = kSamplesPerRange; index < samples.size(); index += kSamplesPerRange) {
    range_ends.push_back(samples[index]);
  }
  range_ends.push_back(KeyRange().last);
  return range_ends;
}

}  // namespace

void stream_link_sum(std::span<const LayerPtr> layers, LinkOrder order,
                     const LinkConsumer& consume) {
  if (layers.size() <= 1) {
    stream_disjoint_links(layers, consume);
    return;
  }
  RangeSum sum(layers);
  for (const LinkKey last_key : choose_range_ends(layers)) {
    const WideLinkSpan links = sum.sum_links_through(last_key, order);
    for (std::size_t offset = 0; offset < links.size; offset += LinkBatch::kMaxSize) {
      consume({links.keys + offset, links.counts + offset,
               std::min(LinkBatch::kMaxSize, links.size - offset)});
    }
  }
}

void stream_disjoint_links(std::span<const LayerPtr> layers, const LinkConsumer& consume) {
  alignas(64) std::array<LinkKey, LinkBatch::kMaxSize + kLinkPadding> keys;
  alignas(64) std::array<std::uint64_t, LinkBatch::kMaxSize + kLinkPadding> counts;
  const LinkKey last_key = KeyRange().last;
  for (const LayerPtr& layer : layers) {
    for (LayerCursor cursor{LayerReader(*layer)}; cursor.has_links_through(last_key);) {
      consume(
          {keys.data(), counts.data(),
           cursor.read_links_through(last_key, {keys.data(), counts.data(), LinkBatch::kMaxSize})});
    }
  }
}

}  // namespace trafmat
