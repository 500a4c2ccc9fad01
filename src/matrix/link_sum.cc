#include "matrix/link_sum.h"

#include <algorithm>
#include <numeric>
#include <vector>

#include "matrix/column_sum.h"
#include "matrix/merge_links.h"

namespace trafmat {
namespace {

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

// Collects the distinct links of one key range.
class RangeLinks {
 public:
  void append_links(const LinkColumns& links) {
    links_.reserve_links(size_ + links.size);
    copy_keys(links, &links_.keys[size_]);
    std::copy_n(links.counts, links.size, &links_.values[size_]);
    links_.values[size_] += links.extra_packet_count;
    size_ += links.size;
  }

  // Merges the sorted runs that the layers left. The keys are distinct, so the 32-bit counts of
  // merge_links() can carry the indexes of the 64-bit counts.
  void sort_links() {
    if (indexes_.size() < size_ + kLinkPadding) {
      indexes_.resize(size_ + kLinkPadding);
      std::iota(indexes_.begin(), indexes_.end(), 0);
    }
    std::vector<LinkSpan> runs;
    for (LinkSpan rest{links_.keys.data(), indexes_.data(), size_}; rest.size > 0;
         rest = rest.subspan(runs.back().size)) {
      runs.push_back(
          rest.subspan(0, std::is_sorted_until(rest.keys, rest.keys + rest.size) - rest.keys));
    }
    if (runs.size() <= 1) {
      return;
    }
    merged_.reserve_links(size_);
    scratch_.reserve_links(size_);
    const LinkSpan sorted =
        sum_link_spans(runs, {merged_.keys.data(), merged_.values.data(), size_},
                       {scratch_.keys.data(), scratch_.values.data(), size_});
    sorted_counts_.resize(links_.values.size());
    for (std::size_t index = 0; index < sorted.size; ++index) {
      links_.keys[index] = sorted.keys[index];
      sorted_counts_[index] = links_.values[sorted.counts[index]];
    }
    links_.values.swap(sorted_counts_);
  }

  void flush_links(const LinkConsumer& consume) {
    for (std::size_t offset = 0; offset < size_; offset += LinkBatch::kMaxSize) {
      consume({&links_.keys[offset], &links_.values[offset],
               std::min(LinkBatch::kMaxSize, size_ - offset)});
    }
    size_ = 0;
  }

 private:
  LinkBuffer<std::uint64_t> links_;
  std::size_t size_ = 0;
  std::vector<std::uint32_t> indexes_;  // Entry i is i.
  LinkBuffer<std::uint32_t> merged_;
  LinkBuffer<std::uint32_t> scratch_;
  std::vector<std::uint64_t> sorted_counts_;
};

}  // namespace

void stream_link_sum(std::span<const LayerPtr> layers, LinkOrder order,
                     const LinkConsumer& consume) {
  RangeLinks range;
  if (order == LinkOrder::kAny || layers.size() <= 1) {
    stream_column_sum(layers, [&](const LinkColumns& links) {
      range.append_links(links);
      range.flush_links(consume);
    });
    return;
  }
  stream_column_sum(
      layers, [&](const LinkColumns& links) { range.append_links(links); },
      [&] {
        range.sort_links();
        range.flush_links(consume);
      });
}

}  // namespace trafmat
