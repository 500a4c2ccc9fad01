#include "query/explore/layer_link_reader.h"

#include <algorithm>
#include <cstdint>
#include <utility>

#include "common/future.h"
#include "common/text.h"
#include "layers/cascade/parallel_layers.h"
#include "query/execute/shard.h"
#include "query/explore/scan_jobs.h"

namespace trafmat {
namespace {

using Layers = std::vector<LayerPtr>;

constexpr std::size_t kMaxJobLinkCount = std::size_t{1} << 17;
constexpr std::size_t kMaxResultLayerCount = 8;

// The first sample is the link at index `phase`.
LinkIndex index_links(const Layers& layers, std::size_t sample_stride, std::size_t phase) {
  LinkIndex index;
  stream_link_sum(layers, LinkOrder::kAny, [&](const LinkBatch& links) {
    index.totals += compute_link_totals(links);
    for (; phase < links.size; phase += sample_stride) {
      index.sample_keys.push_back(links.keys[phase]);
    }
    phase -= links.size;
  });
  return index;
}

class LayerLinkReader final : public LinkReader {
 public:
  LayerLinkReader(Layers layers, const LinkSelection& selection, JobContext context)
      : context_(context), layers_(std::move(layers)), filter_(selection) {
    volume_ = selection.has_bytes ? sum_volumes(layers_) : nullptr;
    for (LayerPtr& layer : layers_) {
      if (layer->get_volume()) {
        charged_layers_.push_back(std::exchange(layer, attach_volume(layer, nullptr)));
      }
    }
  }

  Task<> plan_jobs(AddressFilter source_filter) {
    job_ranges_ = co_await plan_scan_jobs(layers_, kMaxJobLinkCount, context_);
    cache_memory_ = context_.memory.force_reserve(count_stored_links(layers_) / job_ranges_.size() *
                                                  kBytesPerLink);
    const AddressRangeSet sources = AddressRangeSet::from_filter(source_filter);
    std::erase_if(job_ranges_, [&](KeyRange range) {
      return sources.get_intersection({get_source(range.first), get_source(range.last)}).empty();
    });
  }

  // Replaces the layers by a copy of the selected links with reversed address bytes.
  Task<Status> swap_layers() {
    TRAFMAT_CO_ASSIGN(const LinkIndex index, co_await build_index(UINT32_MAX));
    const std::size_t copy_bytes = index.totals.link_count * kBytesPerLink;
    const std::size_t max_bytes = context_.memory.get_limit_bytes() / 4;
    if (copy_bytes > max_bytes) {
      co_return make_error(ErrorCode::kTooLarge,
                           "byte_order=swapped needs {} of memory, but the limit is {}; select "
                           "fewer links or use format=tar",
                           format_byte_size(copy_bytes), format_byte_size(max_bytes));
    }
    TRAFMAT_CO_ASSIGN(copy_memory_,
                      co_await context_.memory.reserve(copy_bytes, kEvaluationMemoryTimeout));
    TRAFMAT_CO_ASSIGN(const std::vector<Layers> copies,
                      co_await map_jobs<Layers>(job_ranges_, swap_address_bytes));
    layers_ = flatten_layers(copies);
    charged_layers_.clear();
    filter_ = LinkFilter();
    co_await plan_jobs({});
    co_return Status{};
  }

  Task<Result<LinkIndex>> build_index(std::size_t sample_stride) override {
    // A pseudo-random phase gives jobs with fewer than sample_stride links their share of samples.
    const auto index_job = [sample_stride](const Layers& slices) {
      const LinkKey key = slices.empty() ? 0 : slices.front()->get_chunks().front().links.keys[0];
      return index_links(slices, sample_stride, (key * 0x9E3779B97F4A7C15 >> 40) % sample_stride);
    };
    TRAFMAT_CO_ASSIGN(const std::vector<LinkIndex> parts,
                      co_await map_jobs<LinkIndex>(job_ranges_, index_job));
    LinkIndex index;
    for (const LinkIndex& part : parts) {
      index.totals += part.totals;
      index.sample_keys.insert(index.sample_keys.end(), part.sample_keys.begin(),
                               part.sample_keys.end());
    }
    co_return index;
  }

  Task<Result<Layers>> read_links(KeyRange range) override {
    const auto begin = std::ranges::lower_bound(job_ranges_, range.first, {}, &KeyRange::last);
    const auto end =
        std::ranges::upper_bound(begin, job_ranges_.end(), range.last, {}, &KeyRange::first);
    if (begin == end) {
      co_return Layers();
    }
    TRAFMAT_CO_ASSIGN(const std::vector<Layers> sums, co_await sum_job_ranges({begin, end}));
    TRAFMAT_CO_ASSIGN(Layers slices, load_key_range(flatten_layers(sums), range));
    if (slices.size() <= kMaxResultLayerCount && !volume_) {
      co_return slices;
    }
    co_return co_await context_.workers.run(context_.priority, [&]() -> Result<Layers> {
      Layers sum = consolidate_layers(slices);
      if (volume_) {
        TRAFMAT_TRY(attach_link_bytes(volume_, sum));
      }
      return sum;
    });
  }

 private:
  struct CachedSum {
    const KeyRange* job_range = nullptr;
    Future<Result<Layers>> layers;
  };

  // Returns `function(selected slices)` for each of `ranges`.
  template <typename T, typename Function>
  Task<Result<std::vector<T>>> map_jobs(std::span<const KeyRange> ranges, Function function) const {
    const auto run_job = [this, ranges, function](std::size_t index) -> Result<T> {
      TRAFMAT_TRY(check_not_cancelled());
      TRAFMAT_ASSIGN(const Layers slices, load_key_range(layers_, ranges[index]));
      const MemoryReservation scratch =
          context_.memory.force_reserve(count_stored_links(slices) * kScanBytesPerLink);
      Layers selected = filter_.select_links(slices);
      std::erase_if(selected, [](const LayerPtr& layer) { return layer->empty(); });
      return function(selected);
    };
    return map_in_parallel<T>(context_.workers, context_.priority, ranges.size(), run_job);
  }

  // A read can be much smaller than a job, so the sum of the last range is kept for the next read.
  Task<Result<std::vector<Layers>>> sum_job_ranges(std::span<const KeyRange> ranges) {
    const CachedSum previous = cached_sum_;
    const bool reuses_previous = previous.job_range == ranges.data();
    ranges = ranges.subspan(reuses_previous ? 1 : 0);
    Result<std::vector<Layers>> sums = std::vector<Layers>();
    if (!ranges.empty()) {
      const CachedSum next = cached_sum_ = {&ranges.back()};
      sums = co_await map_jobs<Layers>(ranges, consolidate_layers);
      next.layers.set_value(sums ? Result<Layers>(sums->back()) : sums.error());
    }
    if (sums && reuses_previous) {
      Result<Layers> sum = co_await previous.layers.wait();
      // The read that computed it may have been cancelled.
      if (!sum.ok()) {
        TRAFMAT_CO_ASSIGN(const std::vector<Layers> repeated,
                          co_await map_jobs<Layers>({previous.job_range, 1}, consolidate_layers));
        sum = repeated.front();
      }
      sums->push_back(std::move(*sum));
    }
    co_return sums;
  }

  JobContext context_;
  Layers layers_;          // Without volumes.
  Layers charged_layers_;  // Their originals, which hold the memory reservations.
  VolumePtr volume_;       // Null unless the selection has bytes.
  LinkFilter filter_;
  std::vector<KeyRange> job_ranges_;  // Sorted. They cover all selected links.
  CachedSum cached_sum_;
  MemoryReservation cache_memory_;
  MemoryReservation copy_memory_;
};

}  // namespace

Task<Result<std::unique_ptr<LinkReader>>> open_layer_reader(Layers layers, LinkSelection selection,
                                                            JobContext context) {
  auto reader = std::make_unique<LayerLinkReader>(std::move(layers), selection, context);
  co_await reader->plan_jobs(selection.source_filter);
  if (selection.swaps_bytes) {
    TRAFMAT_CO_TRY(co_await reader->swap_layers());
  }
  co_return reader;
}

}  // namespace trafmat
