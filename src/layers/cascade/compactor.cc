#include "layers/cascade/compactor.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <bit>
#include <boost/asio/post.hpp>
#include <utility>

#include "layers/cascade/parallel_layers.h"
#include "matrix/layer_sum.h"
#include "rpc/method.h"

namespace trafmat {
namespace {

// Few merges run at once, so that a seal of every feed takes a bounded share of workers and memory.
constexpr std::uint64_t kMaxConcurrentMerges = 4;
// A merge of fewer links takes a part of a slot. With many nodes, a merge is so small that it
// spends most of its time waiting for threads, and whole slots would limit the rate of merges.
constexpr std::uint64_t kLinksPerMergeSlot = std::uint64_t{1} << 19;

// The newest cuts of the levels below the first merge are at most this old. Without the inputs of
// the merges, each of their shards would decode a window of nearly every feed again.
constexpr Duration kInputRetentionTime = std::chrono::seconds(2);

// A layer is the unit of a transfer to another node.
constexpr std::size_t kMaxEncodedSumBytes = kMaxRpcMessageBytes / 4 * 3;

// Flat layers are merged only if their sum has at most this share of their links.
constexpr double kMaxFlatSumRatio = 0.7;

// Estimates, from a few key ranges, the links of the sum of `layers` divided by their own links.
Result<double> estimate_sum_ratio(const std::vector<LayerPtr>& layers) {
  constexpr std::size_t kRangeCount = 512;
  constexpr std::size_t kRangeStride = 64;
  const std::vector<KeyRange> ranges =
      partition_key_space(layers, count_stored_links(layers) / kRangeCount);
  std::size_t input_link_count = 1;
  std::size_t sum_link_count = 0;
  for (std::size_t index = kRangeStride / 2; index < ranges.size(); index += kRangeStride) {
    TRAFMAT_ASSIGN(const std::vector<LayerPtr> slices, slice_key_range(layers, ranges[index]));
    input_link_count += count_stored_links(slices);
    sum_link_count += sum_layers(slices)->get_link_count();
  }
  return static_cast<double>(sum_link_count) / static_cast<double>(input_link_count);
}

// As estimate_sum_ratio(), for the entries of `volume`.
Result<double> estimate_volume_sum_ratio(const VolumePtr& volume, std::size_t entry_count) {
  constexpr std::size_t kRangeCount = 128;
  constexpr std::size_t kRangeStride = 32;
  const std::vector<VolumeRange> ranges = partition_volume(volume, entry_count / kRangeCount);
  std::size_t input_entry_count = 1;
  std::size_t sum_entry_count = 0;
  for (std::size_t index = std::min(kRangeStride, ranges.size()) / 2; index < ranges.size();
       index += kRangeStride) {
    const VolumePtr slice = slice_volume(volume, ranges[index]);
    if (!slice) {
      continue;
    }
    for (const VolumeRun& run : slice->get_runs()) {
      TRAFMAT_TRY(visit_volume_entries(run, {},
                                       [&](auto entries) { input_entry_count += entries.size(); }));
    }
    TRAFMAT_TRY(visit_volume_sum(slice->get_runs(), {},
                                 [&](auto entries) { sum_entry_count += entries.size(); }));
  }
  return static_cast<double>(sum_entry_count) / static_cast<double>(input_entry_count);
}

// Whether services make up most of the size of `layers`, as in a port scan.
bool has_many_services(std::span<const LayerPtr> layers, std::size_t entry_count) {
  constexpr std::size_t kMinEntryCount = std::size_t{1} << 18;
  constexpr std::size_t kMinEntriesPerLink = 8;
  return entry_count >= std::max(kMinEntryCount, kMinEntriesPerLink * count_stored_links(layers));
}

}  // namespace

Compactor::Compactor(ServiceContext& context, const TileConfig& config, const TileLoops& loops,
                     LayerStore& store)
    : context_(context),
      loops_(loops),
      store_(store),
      spills_(config.spill_directory, config.get_min_free_disk_bytes, config.on_spill_failure),
      merge_slots_(kLinksPerMergeSlot *
                   std::clamp<std::uint64_t>(context.workers.get_thread_count() / 2, 2,
                                             kMaxConcurrentMerges)),
      max_retained_bytes_(get_memory_share(context.memory, config.redundant_layer_fraction) / 2),
      merged_links_(context.metrics.get_counter("tile_merged_links_total",
                                                "Input links of cascade merges on this node.")),
      spill_failures_(context.metrics.get_counter("tile_spill_failures_total",
                                                  "Layers dropped because they could not spill.")) {
  context.memory.add_reclaimer(
      [this](std::size_t byte_count) {
        const std::size_t memory_bytes = store_.get_memory_bytes();
        start_spills(memory_bytes - std::min(memory_bytes, byte_count));
      },
      MemoryPool::kLayers);
}

Task<LayerPtr> Compactor::pack_lasting_layer(LayerKey key, LayerPtr layer, Priority priority) {
  const bool is_large_sum = key.range.size() > get_window_size(kSplitLevel) &&
                            layer->get_link_count() >= kMinPackedLinkCount;
  if (layer->is_packed() || !(is_large_sum || has_high_cardinality(key, *layer))) {
    co_return layer;
  }
  co_return *co_await sum_in_parallel(context_.workers, priority, {layer}, {.packs_result = true});
}

LayerPtr Compactor::add_layer(const LayerKey& key, LayerPtr layer) {
  layer = store_.insert_layer(key, std::move(layer));
  start_merge(key);
  start_spills(store_.get_limit_bytes());
  return layer;
}

bool Compactor::can_pin_bytes(std::size_t byte_count) {
  constexpr std::size_t kMaxHeadroomBytes = std::size_t{256} << 20;
  const std::size_t headroom_bytes =
      std::min(kMaxHeadroomBytes, context_.memory.get_limit_bytes() / 3);
  return context_.memory.try_borrow(byte_count + headroom_bytes).has_value();
}

Task<Result<LayerPtr>> Compactor::add_pinned_layer(LayerKey key, LayerPtr layer,
                                                   Priority priority) {
  layer = co_await pack_lasting_layer(key, std::move(layer), priority);
  // A pinned layer stays in memory even after the store spills it, so the budget decides.
  if (can_pin_layer(*layer)) {
    co_return add_layer(key, std::move(layer));
  }
  co_return choose_pinned_form(co_await spill_layer({key, layer}, priority), layer);
}

Task<Result<LayerPtr>> Compactor::pin_layer(LayerPtr layer, Priority priority) {
  if (layer->empty() || can_pin_layer(*layer)) {
    co_return charge_layer(context_.memory, std::move(layer));
  }
  Result<LayerPtr> spilled = co_await write_spill(layer, [] {}, priority);
  if (spilled.ok()) {
    spilled = charge_layer(context_.memory, std::move(*spilled));
  }
  co_return choose_pinned_form(std::move(spilled), std::move(layer));
}

Result<LayerPtr> Compactor::choose_pinned_form(Result<LayerPtr> spilled, LayerPtr layer) {
  if (!spilled.ok() && context_.memory.try_reserve(layer->get_memory_bytes())) {
    return charge_layer(context_.memory, std::move(layer));
  }
  return spilled;
}

bool Compactor::has_pending_merge(const LayerKey& key) const {
  const FeedMerges& merges = merges_.at(key.feed);
  const std::lock_guard lock(merges.mutex);
  return std::ranges::any_of(
      merges.pending, [&](const LayerKey& merge) { return key.range.contains(merge.range); });
}

Task<> Compactor::wait_for_merges(const std::vector<LayerKey>& keys, TimePoint deadline) {
  for (const LayerKey& key : keys) {
    Notifier& finished = merges_.at(key.feed).finished;
    for (std::uint64_t version = finished.get_version(); has_pending_merge(key);
         version = finished.get_version()) {
      if (!co_await finished.wait_unless_cancelled(version, deadline)) {
        co_return;
      }
    }
  }
}

Task<> Compactor::wait_for_spills(TimePoint deadline) {
  if (const std::uint64_t version = spills_finished_.get_version(); is_spilling_) {
    co_await spills_finished_.wait_for_change(version, deadline);
  }
}

void Compactor::start_merge(const LayerKey& input_key) {
  const std::optional<Hierarchy::Merge> merge = store_.plan_merge(input_key);
  if (!merge) {
    return;
  }
  const LayerKey output_key{input_key.feed, merge->window, input_key.tiles};
  FeedMerges& merges = merges_.at(input_key.feed);
  std::unique_lock lock(merges.mutex);
  if (std::ranges::find(merges.pending, output_key) != merges.pending.end()) {
    return;
  }
  const auto pending = merges.pending.insert(merges.pending.end(), output_key);
  lock.unlock();
  std::uint64_t link_count = 1;
  for (const Hierarchy::Segment& input : merge->inputs) {
    link_count += estimate_sum_bytes({&input.layer, 1}) / kBytesPerLink;
  }
  spawn_task(loops_.get_group_executor(loops_.get_group(input_key.feed)),
             run_merge(input_key, pending, link_count));
}

Task<> Compactor::run_merge(LayerKey input_key, std::list<LayerKey>::iterator output_key,
                            std::uint64_t link_count) {
  const Status status = co_await merge_slots_.run_task(std::min(link_count, kLinksPerMergeSlot),
                                                       merge_layers(input_key));
  if (!status.ok()) {
    spdlog::debug("feed={} keeps the inputs of a merge: {}", input_key.feed,
                  status.error().message);
  }
  FeedMerges& merges = merges_[input_key.feed];
  {
    const std::lock_guard lock(merges.mutex);
    merges.pending.erase(output_key);
  }
  merges.finished.notify_all();
}

Task<Status> Compactor::merge_layers(LayerKey input_key) {
  const LayerStamp stamp;
  // The plan is repeated because a queued merge must not pin its inputs.
  std::optional<Hierarchy::Merge> merge = store_.plan_merge(input_key);
  if (!merge) {
    co_return Status{};
  }
  std::vector<LayerPtr> inputs;
  for (const Hierarchy::Segment& input : merge->inputs) {
    inputs.push_back(input.layer);
  }
  const LayerKey output_key{input_key.feed, merge->window, input_key.tiles, stamp};
  TRAFMAT_CO_ASSIGN(const LayerPtr sum, co_await compute_sum(output_key, inputs));
  add_layer(output_key, record_terms(*sum, inputs));
  retire_inputs(output_key, merge->inputs);
  co_return Status{};
}

void Compactor::retire_inputs(const LayerKey& output_key,
                              const std::vector<Hierarchy::Segment>& inputs) {
  std::vector<LayerKey> erased_keys;
  std::unique_lock lock(retained_mutex_);
  const TimePoint now = Clock::now();
  for (const auto& [range, layer] : inputs) {
    const LayerKey key{output_key.feed, range, output_key.tiles};
    if (range.size() != get_window_size(kSplitLevel)) {
      continue;
    }
    if (has_high_cardinality(key, *layer)) {
      erased_keys.push_back(key);
    } else {
      retained_inputs_.push_back({key, layer->get_memory_bytes(), now});
      retained_bytes_ += layer->get_memory_bytes();
    }
  }
  for (; !retained_inputs_.empty() &&
         (retained_bytes_ > max_retained_bytes_ ||
          retained_inputs_.front().merge_time + kInputRetentionTime < now);
       retained_inputs_.pop_front()) {
    erased_keys.push_back(retained_inputs_.front().key);
    retained_bytes_ -= retained_inputs_.front().byte_count;
  }
  lock.unlock();
  // The DeliveryCache, the parts or the log supply these windows from now on.
  for (const LayerKey& key : erased_keys) {
    store_.erase_superseded_layer(key);
  }
}

Task<Result<LayerPtr>> Compactor::compute_sum(LayerKey output_key, std::vector<LayerPtr> inputs) {
  const VolumeSize volume_size = measure_volumes(inputs);
  const bool samples_volume = has_many_services(inputs, volume_size.entry_count);
  if (samples_volume || std::ranges::any_of(inputs, is_flat_or_spilled)) {
    const auto estimate_ratio = [&] {
      return samples_volume
                 ? estimate_volume_sum_ratio(sum_volumes(inputs), volume_size.entry_count)
                 : estimate_sum_ratio(inputs);
    };
    TRAFMAT_CO_ASSIGN(const double sum_ratio,
                      co_await context_.workers.run(Priority::kMerge, estimate_ratio));
    if (sum_ratio > kMaxFlatSumRatio) {
      co_return make_error(ErrorCode::kTooLarge, "sum_ratio={:.2f} saves too little", sum_ratio);
    }
  }
  if (const std::size_t encoded_bytes =
          (count_stored_links(inputs) * kPackedBytesPerLink) + volume_size.encoded_bytes;
      encoded_bytes > kMaxEncodedSumBytes) {
    co_return make_error(ErrorCode::kTooLarge, "encoded_bytes={} is too large for one message",
                         encoded_bytes);
  }
  const std::size_t max_sum_bytes = estimate_sum_bytes(inputs);
  if (max_sum_bytes > context_.memory.get_limit_bytes() / (2 * kMaxConcurrentMerges)) {
    co_return make_error(ErrorCode::kTooLarge, "max_sum_bytes={} is too large for limit_bytes={}",
                         max_sum_bytes, context_.memory.get_limit_bytes());
  }
  TRAFMAT_CO_ASSIGN(const MemoryReservation reservation,
                    co_await context_.memory.reserve(max_sum_bytes, Duration::zero()));
  merged_links_.Increment(static_cast<double>(count_stored_links(inputs)));
  const SumOptions options{.packs_result = count_stored_links(inputs) >= kMinPackedLinkCount};
  TRAFMAT_CO_ASSIGN(LayerPtr sum, co_await sum_in_parallel(context_.workers, Priority::kMerge,
                                                           std::move(inputs), options));
  co_return co_await pack_lasting_layer(output_key, std::move(sum), Priority::kMerge);
}

void Compactor::start_spills(std::size_t target_bytes) {
  if (store_.get_memory_bytes() > target_bytes && !is_spilling_.exchange(true)) {
    // The caller may hold locks, so the task must not start inline.
    asio::post(loops_.get_main_executor(), [=, this] {
      spawn_task(loops_.get_main_executor(), spill_largest_layers(target_bytes));
    });
  }
}

Task<> Compactor::spill_largest_layers(std::size_t target_bytes) {
  while (store_.get_memory_bytes() > std::min(target_bytes, store_.get_limit_bytes())) {
    std::optional<KeyedLayer> largest = store_.find_largest_layer(std::not_fn(is_spilled));
    if (!largest || largest->layer->empty()) {
      break;
    }
    const std::size_t memory_bytes = largest->layer->get_memory_bytes();
    const Result<LayerPtr> spilled = co_await spill_layer(std::move(*largest), Priority::kMerge);
    if (spilled.ok() && (*spilled)->get_memory_bytes() >= memory_bytes) {
      break;
    }
  }
  // What remains cannot shrink by a spill, and must leave room for ingest.
  while (store_.get_memory_bytes() >
         std::max(store_.get_limit_bytes(), get_max_index_bytes(context_.memory))) {
    if (const auto largest = store_.find_largest_layer([](const LayerPtr&) { return true; })) {
      store_.erase_layer(largest->key);
      spill_failures_.Increment();
    }
  }
  is_spilling_ = false;
  spills_finished_.notify_all();
}

Task<Result<LayerPtr>> Compactor::spill_layer(KeyedLayer input, Priority priority) {
  const auto drop_layer = [this, key = input.key] { store_.erase_layer(key); };
  Result<LayerPtr> spilled = co_await write_spill(input.layer, drop_layer, priority);
  if (spilled.ok()) {
    co_return store_.insert_layer(input.key, std::move(*spilled));
  }
  drop_layer();
  co_return spilled;
}

Task<Result<LayerPtr>> Compactor::write_spill(LayerPtr layer, std::function<void()> on_read_error,
                                              Priority priority) {
  Result<LayerPtr> spilled = co_await context_.workers.run(
      priority, [&] { return spills_.spill_layer(*layer, on_read_error); });
  if (spilled.ok()) {
    co_return spilled;
  }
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
