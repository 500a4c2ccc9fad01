#include "tile/layer_loader.h"

#include <algorithm>
#include <bit>
#include <iterator>
#include <utility>

#include "block/layer_codec.h"
#include "tile/log_scanner.h"
#include "tile/parallel_layers.h"

namespace trafmat {
namespace {

constexpr std::uint64_t kMaxConcurrentSteps = 32;

}  // namespace

struct LayerLoader::Load {
  Priority priority = Priority::kSeal;
  bool keeps_layers = false;
  // A step restricts its layer to its key or, if the layer is null, decodes a cached delivery or
  // scans the log.
  std::vector<KeyedLayer> steps;

  std::vector<LayerPtr> layers;
};

LayerLoader::LayerLoader(ServiceContext& context, const TileConfig& config, LayerStore& store,
                         DeliveryCache& deliveries, Compactor& compactor, ScanClient& scans)
    : context_(context),
      store_(store),
      deliveries_(deliveries),
      compactor_(compactor),
      scans_(scans),
      scan_capacity_(get_scan_capacity(config, context.memory)) {}

Task<Result<std::vector<LayerPtr>>> LayerLoader::load_layers(std::vector<LayerKey> keys,
                                                             Priority priority) {
  Load load{.priority = priority, .keeps_layers = true};
  for (const LayerKey& key : keys) {
    plan_key(key, load);
  }
  TRAFMAT_CO_TRY(co_await run_load(load));
  std::erase_if(load.layers, [](const LayerPtr& layer) { return layer->empty(); });
  co_return std::move(load.layers);
}

Task<Status> LayerLoader::prefetch_layers(std::vector<LayerKey> keys) {
  Load load;
  for (const LayerKey& key : keys) {
    for (const LayerKey& gap : store_.find_cover(key).gaps) {
      plan_scans(gap, load);
    }
  }
  co_return co_await run_load(load);
}

void LayerLoader::plan_key(const LayerKey& key, Load& load) {
  const OffsetRange windows = get_whole_windows(key.range);
  LayerCover cover = store_.find_cover({key.feed, windows, key.tiles});
  std::ranges::move(cover.layers, std::back_inserter(load.layers));
  std::ranges::move(cover.supersets, std::back_inserter(load.steps));
  for (const LayerKey& gap : cover.gaps) {
    plan_gap(gap, load);
  }
  plan_scans({key.feed, {key.range.begin, windows.begin}, key.tiles}, load);
  plan_scans({key.feed, {windows.end, key.range.end}, key.tiles}, load);
}

void LayerLoader::plan_gap(const LayerKey& gap, Load& load) const {
  std::uint64_t uncached_begin = gap.range.begin;
  for (std::uint64_t index = gap.range.begin >> kSplitLevel; index < gap.range.end >> kSplitLevel;
       ++index) {
    const LayerKey window{gap.feed, get_window_range(kSplitLevel, index), gap.tiles};
    if (!deliveries_.find_window(window).empty()) {
      plan_scans({gap.feed, {uncached_begin, window.range.begin}, gap.tiles}, load);
      load.steps.push_back({window, nullptr});
      uncached_begin = window.range.end;
    }
  }
  plan_scans({gap.feed, {uncached_begin, gap.range.end}, gap.tiles}, load);
}

void LayerLoader::plan_scans(const LayerKey& gap, Load& load) const {
  const int level =
      std::clamp(static_cast<int>(std::bit_width(scan_capacity_)) - 1, kSplitLevel, kMaxScanLevel);
  for (OffsetRange remainder = gap.range; !remainder.empty();) {
    const OffsetRange range =
        intersect_ranges(remainder, get_window_range(level, remainder.begin >> level));
    load.steps.push_back({{gap.feed, range, gap.tiles}, nullptr});
    remainder.begin = range.end;
  }
}

Task<Status> LayerLoader::run_load(Load& load) {
  if (load.steps.empty()) {
    co_return Status{};
  }
  // Alternating feeds spread the scans over the replicas. Every node uses this order, so their
  // requests for one range arrive while its scan is cached.
  std::ranges::sort(load.steps, {}, [](const KeyedLayer& step) {
    return std::pair(step.key.range.begin % get_window_size(kMaxLevel), step.key.feed);
  });
  std::uint64_t max_link_count = 1;
  for (const KeyedLayer& step : load.steps) {
    max_link_count =
        std::max(max_link_count, step.key.range.size() * step.key.tiles.count() / kTileCount);
  }
  const std::uint64_t concurrency =
      std::min({1 + scan_capacity_ / max_link_count, kMaxConcurrentSteps, load.steps.size()});
  std::vector<Task<Status>> runners;
  std::generate_n(std::back_inserter(runners), concurrency, [&] { return run_steps(load); });
  for (const Status& status : co_await gather_results(std::move(runners))) {
    TRAFMAT_CO_TRY(status);
  }
  co_return Status{};
}

Task<Status> LayerLoader::run_steps(Load& load) {
  Status status;
  while (!load.steps.empty()) {
    const KeyedLayer step = std::move(load.steps.back());
    load.steps.pop_back();
    Result<LayerPtr> layer =
        co_await running_steps_.run_task(step.key, produce_layer(step, load.priority));
    if (!layer.ok()) {
      status = layer.error();
      // A prefetch continues with the other feeds.
      std::erase_if(load.steps, [&](const KeyedLayer& other) {
        return load.keeps_layers || other.key.feed == step.key.feed;
      });
    } else if (load.keeps_layers) {
      load.layers.push_back(std::move(*layer));
    }
  }
  co_return status;
}

Task<Result<LayerPtr>> LayerLoader::produce_layer(KeyedLayer step, Priority priority) {
  const LayerKey& key = step.key;
  if (LayerPtr stored = store_.find_layer(key)) {
    co_return stored;
  }
  LayerPtr layer;
  if (step.layer) {
    const SumOptions options{.tiles = key.tiles, .packs_result = step.layer->is_packed()};
    TRAFMAT_CO_ASSIGN(layer,
                      co_await sum_in_parallel(context_.workers, priority, {step.layer}, options));
  } else if (const SharedBytes encoded = deliveries_.find_window(key); !encoded.empty()) {
    const auto decode_window = [&] { return decode_layer(encoded.span()); };
    TRAFMAT_CO_ASSIGN(layer, co_await context_.workers.run(priority, decode_window));
    if (compactor_.can_pin_layer(*layer)) {
      co_return charge_layer(context_.memory, std::move(layer));
    }
  } else {
    TRAFMAT_CO_ASSIGN(layer, co_await scans_.fetch_layer(key, priority));
  }
  if (get_whole_windows(key.range) != key.range) {
    co_return charge_layer(context_.memory, std::move(layer));
  }
  co_return co_await compactor_.add_pinned_layer(key, std::move(layer), priority);
}

}  // namespace trafmat
