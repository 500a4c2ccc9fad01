#include "tile/compactor.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <bit>
#include <utility>

#include "tile/parallel_layers.h"

namespace trafmat {
namespace {

// Few merges run at once, so that a seal of every feed takes a bounded share of workers and memory.
constexpr std::uint64_t kMaxConcurrentMerges = 2;

}  // namespace

Compactor::Compactor(ServiceContext& context, const TileConfig& config, Executor executor,
                     LayerStore& store)
    : context_(context),
      executor_(std::move(executor)),
      store_(store),
      spills_(config.spill_directory),
      merge_slots_(kMaxConcurrentMerges),
      merged_links_(context.metrics.get_counter("tile_merged_links_total",
                                                "Input links of cascade merges on this node.")),
      spill_failures_(context.metrics.get_counter("tile_spill_failures_total",
                                                  "Layers dropped because a spill failed.")) {}

Task<LayerPtr> Compactor::add_layer(LayerKey key, LayerPtr layer, Priority priority) {
  if (has_high_cardinality(key, *layer) && !layer->is_packed()) {
    std::vector<LayerPtr> input{charge_layer(context_.memory, std::move(layer))};
    layer = *co_await sum_in_parallel(context_.workers, priority, std::move(input),
                                      {.packs_result = true});
  }
  layer = store_.insert_layer(key, std::move(layer));
  start_merge(key);
  if (is_store_full() && !std::exchange(is_spilling_, true)) {
    spawn_task(executor_, spill_largest_layers());
  }
  co_return layer;
}

Task<Result<LayerPtr>> Compactor::add_pinned_layer(LayerKey key, LayerPtr layer,
                                                   Priority priority) {
  // A pinned layer stays in memory even after the store spills it, so the budget decides.
  MemoryBudget& budget = context_.memory;
  const std::size_t headroom_bytes = (budget.get_limit_bytes() - store_.get_limit_bytes()) / 2;
  if (budget.try_reserve(layer->get_memory_bytes() + headroom_bytes)) {
    co_return co_await add_layer(key, std::move(layer), priority);
  }
  Result<LayerPtr> spilled = co_await spill_layer({key, layer}, priority);
  if (!spilled.ok() && budget.try_reserve(layer->get_memory_bytes())) {
    co_return charge_layer(budget, std::move(layer));
  }
  co_return spilled;
}

Task<> Compactor::wait_for_spills(TimePoint deadline) {
  if (is_spilling_) {
    co_await spills_finished_.wait_until(deadline);
  }
}

void Compactor::start_merge(const LayerKey& input_key) {
  const std::optional<Hierarchy::Merge> merge = store_.plan_merge(input_key);
  const auto ends_cascade = [&](const Hierarchy::Segment& input) {
    return has_high_cardinality({input_key.feed, input.range, input_key.tiles}, *input.layer);
  };
  if (!merge || std::ranges::any_of(merge->inputs, ends_cascade)) {
    return;
  }
  const LayerKey output_key{input_key.feed, merge->window, input_key.tiles};
  if (std::ranges::find(pending_merges_, output_key) == pending_merges_.end()) {
    spawn_task(executor_,
               run_merge(input_key, pending_merges_.insert(pending_merges_.end(), output_key)));
  }
}

Task<> Compactor::run_merge(LayerKey input_key, std::list<LayerKey>::iterator output_key) {
  const Status status = co_await merge_slots_.run_task(1, merge_layers(input_key));
  if (!status.ok()) {
    spdlog::debug("feed={} keeps the inputs of a merge: {}", input_key.feed,
                  status.error().message);
  }
  pending_merges_.erase(output_key);
}

Task<Status> Compactor::merge_layers(LayerKey input_key) {
  // The plan is repeated because a queued merge must not pin its inputs.
  std::optional<Hierarchy::Merge> merge = store_.plan_merge(input_key);
  if (!merge) {
    co_return Status{};
  }
  std::vector<LayerPtr> inputs;
  for (Hierarchy::Segment& input : merge->inputs) {
    inputs.push_back(std::move(input.layer));
  }
  const std::size_t max_sum_bytes = count_stored_links(inputs) * kBytesPerLink;
  if (max_sum_bytes > store_.get_limit_bytes() / (2 * kMaxConcurrentMerges)) {
    co_return make_error(ErrorCode::kTooLarge, "max_sum_bytes={} is too large for limit_bytes={}",
                         max_sum_bytes, store_.get_limit_bytes());
  }
  TRAFMAT_CO_ASSIGN(MemoryReservation reservation,
                    co_await context_.memory.reserve(max_sum_bytes, Duration::zero()));
  merged_links_.Increment(static_cast<double>(count_stored_links(inputs)));
  TRAFMAT_CO_ASSIGN(LayerPtr sum,
                    co_await sum_in_parallel(context_.workers, Priority::kSeal, std::move(inputs)));
  reservation.shrink_to(0);
  co_await add_layer({input_key.feed, merge->window, input_key.tiles}, std::move(sum),
                     Priority::kSeal);
  co_return Status{};
}

bool Compactor::is_store_full() const {
  return store_.get_memory_bytes() > store_.get_limit_bytes();
}

Task<> Compactor::spill_largest_layers() {
  while (is_store_full()) {
    std::optional<KeyedLayer> largest = store_.find_largest_layer();
    // Less than a byte per link is an index only, so a spill would release nothing.
    if (!largest || largest->layer->get_memory_bytes() < largest->layer->get_link_count()) {
      break;
    }
    const std::size_t memory_bytes = largest->layer->get_memory_bytes();
    const Result<LayerPtr> spilled = co_await spill_layer(std::move(*largest), Priority::kSeal);
    if (spilled.ok() && (*spilled)->get_memory_bytes() >= memory_bytes) {
      break;
    }
  }
  is_spilling_ = false;
  spills_finished_.notify_all();
}

Task<Result<LayerPtr>> Compactor::spill_layer(KeyedLayer input, Priority priority) {
  const auto drop_layer = [this, key = input.key] { store_.erase_layer(key); };
  Result<LayerPtr> spilled = co_await context_.workers.run(
      priority, [&] { return spills_.spill_layer(*input.layer, drop_layer); });
  if (spilled.ok()) {
    co_return store_.insert_layer(input.key, std::move(*spilled));
  }
  drop_layer();
  spill_failures_.Increment();
  if (const auto count = static_cast<std::uint64_t>(spill_failures_.Value());
      std::has_single_bit(count)) {
    spdlog::warn("dropped a layer that the log must supply again (failure_count={}): {}", count,
                 spilled.error().message);
  }
  co_return make_error(ErrorCode::kDiskFull, "layers exceed the memory limit and cannot spill: {}",
                       spilled.error().message);
}

}  // namespace trafmat
