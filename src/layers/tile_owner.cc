#include "layers/tile_owner.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/asio/post.hpp>
#include <chrono>
#include <functional>
#include <utility>

#include "common/phase_trace.h"
#include "common/tile_runs.h"
#include "layers/cascade/parallel_layers.h"
#include "matrix/tile_split.h"
#include "protocol/conversions.h"

namespace trafmat {
namespace {

// A delivery waits this long for its placement and for spills, which alone never ends the credit.
constexpr Duration kMaxResponseDelay = std::chrono::milliseconds(250);
// It waits this long before it is decoded while the node is close to memory_limit.
constexpr Duration kMaxMemoryDelay = std::chrono::milliseconds(500);
constexpr Duration kMemoryPollInterval = std::chrono::milliseconds(10);
// It waits this long for dropped windows, so that ingest cannot outpace their reloads.
constexpr Duration kMaxReloadDelay = std::chrono::seconds(2);
constexpr std::size_t kMaxPendingReloadCount = 4;
constexpr std::int64_t kFullMergeWaitFeedCount = 16;
constexpr Duration kHedgeCheckInterval = std::chrono::milliseconds(100);
// The owner may have answered with an error, such as that of a full disk.
constexpr Duration kMaxHedgeDelay = std::chrono::seconds(5);
// A holder sends a late window after it has reloaded it, or else an announcement. A rebuild would
// have every owner of the cell ask that slow holder for the same window.
constexpr int kHolderWaitFactor = 4;
// Before a rebuild pass, so that announcements of one failure share it. Doubles after a failure.
constexpr Duration kMinRebuildDelay = std::chrono::milliseconds(20);
constexpr Duration kMaxRebuildDelay = std::chrono::seconds(1);

Status validate_delivery(const RpcRequest<wire::TileDeliveryRequest>& request) {
  std::size_t layer_count = 0;
  for (const wire::TileFragment& fragment : request.message.fragments()) {
    const OffsetRange range = from_wire(fragment.range());
    if (fragment.feed() >= kMaxFeedCount || range.begin >= range.end ||
        (fragment.has_tiles() && range.begin >> kSplitLevel != (range.end - 1) >> kSplitLevel)) {
      return make_error(ErrorCode::kInvalidArgument, "range [{}, {}) of feed={} is no fragment",
                        range.begin, range.end, fragment.feed());
    }
    layer_count += fragment.has_tiles() ? 1 : 0;
  }
  if (layer_count != request.attachments.size()) {
    return make_error(ErrorCode::kInvalidArgument, "delivery has attachment_count={}, expected {}",
                      request.attachments.size(), layer_count);
  }
  return {};
}

Fragment make_fragment(MemoryBudget& budget, const LayerKey& key, LayerPtr layer,
                       SharedBytes encoded_layer = {}) {
  const std::size_t byte_count = layer->get_memory_bytes() + encoded_layer.size();
  return {key, std::move(layer), std::move(encoded_layer),
          std::make_shared<const MemoryReservation>(
              budget.force_reserve(byte_count, MemoryPool::kFragments))};
}

bool is_single_fragment(const AssembledWindow& window) {
  return window.terms.size() == 1 && window.terms.front().fragment.key == window.key;
}

// Most frames end just after a window boundary, so most sums only insert a few links into a copy of
// a layer. That takes less time than passing the job to a worker and back.
bool are_sums_cheap(std::span<const AssembledWindow> windows) {
  constexpr std::size_t kMaxCopiedLinkCount = std::size_t{1} << 16;
  std::size_t link_count = 0;
  std::size_t inserted_link_count = 0;
  for (const AssembledWindow& window : windows) {
    if (is_single_fragment(window)) {
      continue;
    }
    std::size_t largest_link_count = 0;
    for (const auto& [fragment, tiles] : window.terms) {
      inserted_link_count += fragment.layer->get_link_count();
      largest_link_count = std::max(largest_link_count, fragment.layer->get_link_count());
    }
    link_count += largest_link_count;
    inserted_link_count -= largest_link_count;
  }
  return link_count <= kMaxCopiedLinkCount && inserted_link_count < kMinWorkerLinkCount;
}

Task<> raise_priority_after(Duration delay, WorkContextPtr context) {
  co_await sleep_for(delay);
  context->merge_attributes({.priority = Priority::kQuery});
}

}  // namespace

TileOwner::TileOwner(ServiceContext& context, const TileConfig& config, Executor executor,
                     ClusterView& cluster, LayerStore& store, DeliveryCache& deliveries,
                     Compactor& compactor, LayerLoader& loader, PartReceiver& parts,
                     PartRows& part_rows, Distributor& distributor, std::vector<LayerStore*> caches)
    : context_(context),
      config_(config),
      executor_(std::move(executor)),
      cluster_(cluster),
      store_(store),
      deliveries_(deliveries),
      compactor_(compactor),
      loader_(loader),
      parts_(parts),
      part_rows_(part_rows),
      distributor_(distributor),
      caches_(std::move(caches)),
      received_links_(context.metrics.get_counter(
          "tile_received_links_total", "Links in the windows that this node assembled.")),
      deferred_hedges_(context.metrics.get_counter(
          "tile_deferred_hedges_total", "Hedged shards that this busy standby delayed.")),
      reloaded_windows_(context.metrics.get_counter(
          "tile_reloaded_windows_total",
          "Windows read from the log because their fragments did not fit in memory.")),
      rebuilds_(context.metrics.get_counter("tile_rebuilds_total", "Finished tile rebuilds.")) {
  context.memory.add_reclaimer([this](std::size_t byte_count) { reclaim_fragments(byte_count); },
                               MemoryPool::kFragments);
  cluster.get_rpc_server().register_handler(kTileDeliveryMethod, executor_,
                                            [this](RpcRequest<wire::TileDeliveryRequest> request) {
                                              return handle_delivery(std::move(request));
                                            });
}

Task<Result<std::vector<LayerPtr>>> TileOwner::acquire_layers(Cut cut, TileSet tiles,
                                                              Priority priority,
                                                              Future<bool> cancellation) {
  PhaseTrace trace("layers", kQuerySamplePeriod);
  trace.add_value("packets", count_packets(cut));
  trace.add_value("feeds", cut.size());
  trace.add_value("tiles", tiles.count());
  if (should_defer_hedge(tiles)) {
    deferred_hedges_.Increment();
    const TimePoint end_time = Clock::now() + kMaxHedgeDelay;
    do {
      co_await sleep_for(kHedgeCheckInterval);
      TRAFMAT_CO_TRY(check_not_cancelled());
    } while (!cancellation.is_ready() && Clock::now() < end_time && should_defer_hedge(tiles));
  }
  trace.end_phase("hedge_deferral");
  const TimePoint deadline = Clock::now() + config_.delivery_wait_timeout;
  std::vector<LayerKey> keys;
  for (const auto& [feed, range] : cut) {
    if (feed >= kMaxFeedCount || range.begin > range.end) {
      co_return make_error(ErrorCode::kInvalidArgument, "range [{}, {}) of feed={} is invalid",
                           range.begin, range.end, feed);
    }
    keys.push_back({feed, range, tiles});
    while (is_delivery_pending(keys.back()) && Clock::now() < deadline) {
      co_await delivery_received_.wait_until(deadline);
    }
  }
  trace.end_phase("delivery");
  // The merges of other feeds can be ahead of those of a few, whose results save little time.
  co_await compactor_.wait_for_merges(
      keys, Clock::now() + config_.merge_wait_timeout *
                               std::min<std::int64_t>(std::ssize(keys), kFullMergeWaitFeedCount) /
                               kFullMergeWaitFeedCount);
  // An evaluation keeps its layers in memory, also while it waits for a stalled peer.
  if (context_.memory.is_exceeded()) {
    co_await compactor_.wait_for_spills(Clock::now() + config_.merge_wait_timeout);
  }
  trace.end_phase("merges");
  co_return co_await loader_.load_layers(std::move(keys), priority, std::move(cancellation));
}

bool TileOwner::is_busy() const {
  constexpr Duration kBusyQueryDelay = std::chrono::milliseconds(50);
  return context_.workers.get_queueing_delay(Priority::kQuery) >= kBusyQueryDelay;
}

bool TileOwner::should_defer_hedge(const TileSet& tiles) {
  if (!is_busy() || tiles.none()) {
    return false;
  }
  const PlacementPtr placement = cluster_.get_placement();
  const NodeId owner =
      placement->is_formed() ? placement->tile_owners[list_tiles(tiles).front()] : kNoNode;
  return is_subset(tiles, store_.get_standby_tiles()) &&
         is_subset(tiles, placement->get_owned_tiles(owner)) && owner != cluster_.get_node_id() &&
         cluster_.check_peer(owner, PeerService::kTileScan) != PeerState::kFailed;
}

Task<RpcResult<wire::TileDeliveryResponse>> TileOwner::handle_delivery(
    RpcRequest<wire::TileDeliveryRequest> request) {
  const TimePoint start_time = Clock::now();
  const TimePoint response_deadline = start_time + kMaxResponseDelay;
  TRAFMAT_CO_TRY(validate_delivery(request));
  // With an older placement, this node would forward tiles to owners that have failed.
  while (placement_version_ < request.message.placement_version() &&
         co_await placement_applied_.wait_until(response_deadline)) {
  }
  while (context_.memory.is_critical() && Clock::now() < start_time + kMaxMemoryDelay) {
    co_await sleep_for(kMemoryPollInterval);
  }
  TRAFMAT_CO_ASSIGN(
      std::vector<LayerPtr> layers,
      co_await decode_in_parallel(context_.workers, Priority::kMerge, request.attachments));

  const bool is_for_holder = forwarder_.is_active() && !request.message.is_within_cell();
  std::size_t index = 0;
  for (const wire::TileFragment& fragment : request.message.fragments()) {
    apply_generation(fragment.feed(), fragment.generation());
    if (fragment.has_tiles()) {
      TRAFMAT_CO_ASSIGN(const TileSet tiles, decode_tile_runs(fragment.tiles()));
      Fragment received =
          make_fragment(context_.memory, {fragment.feed(), from_wire(fragment.range()), tiles},
                        std::move(layers[index]), std::move(request.attachments[index]));
      received.part_row =
          fragment.has_part_row() ? std::optional(fragment.part_row()) : std::nullopt;
      ++index;
      if (fragment.generation() < store_.get_generation(fragment.feed())) {
        continue;  // A rollback has overtaken it.
      }
      loader_.cache_fragment(received.key, received.layer, fragment.generation());
      is_for_holder ? forwarder_.add_fragment(std::move(received))
                    : assembler_.add_fragment(std::move(received));
    } else if (fragment.has_part()) {
      co_await add_part(fragment, is_for_holder);
      if (get_assembler(is_for_holder).get_memory_bytes() > max_fragment_bytes_) {
        co_await store_assembled_windows();
      }
    } else if (fragment.generation() >= store_.get_generation(fragment.feed())) {
      const std::uint64_t valid_end = fragment.range().end();
      get_assembler(is_for_holder).abandon_before(fragment.feed(), valid_end);
      if (fragment.has_part_row()) {
        part_rows_.record_window(fragment.feed(), {valid_end, valid_end}, fragment.part_row());
      }
    }
  }
  if (is_for_holder) {
    co_await forwarder_.forward_windows();
    co_await forwarder_.wait_for_credit(start_time + kMaxReloadDelay);
    co_return wire::TileDeliveryResponse();
  }
  co_await store_owned_windows();

  // A late response slows the leader while this node is short of memory.
  co_await compactor_.wait_for_spills(response_deadline);
  // A rebuilding owner withholds no credit, so this delay would only make it look overloaded.
  while (reload_count_ > kMaxPendingReloadCount && !is_rebuilding_ &&
         co_await reload_finished_.wait_until(start_time + kMaxReloadDelay)) {
  }
  wire::TileDeliveryResponse response;
  response.set_is_rebuilding(is_rebuilding_);
  co_return response;
}

Task<> TileOwner::add_part(const wire::TileFragment& notice, bool is_for_holder) {
  const FeedId feed = notice.feed();
  Result<PartLayers> part = co_await parts_.take_committed_part(
      {feed, notice.range().begin(), notice.part().attempt(), notice.part().index()});
  if (notice.generation() < store_.get_generation(feed)) {
    co_return;  // A rollback has overtaken it.
  }
  if (!part.ok()) {
    spdlog::debug("feed={} has a committed part that is unreadable: {}", feed,
                  part.error().message);
    get_assembler(is_for_holder).abandon_before(feed, notice.range().end());
    co_return;
  }
  std::uint64_t window_index = part->valid.begin >> kSplitLevel;
  for (LayerPtr& layer : part->layers) {
    const OffsetRange window = get_window_range(kSplitLevel, window_index++);
    Fragment fragment =
        make_fragment(context_.memory, {feed, intersect_ranges(part->valid, window), part->tiles},
                      std::move(layer));
    if (is_for_holder) {
      forwarder_.add_part(std::move(fragment));
      continue;
    }
    if (!is_subset(part->tiles, store_.get_owned_tiles())) {
      distributor_.forward_fragment(fragment, notice.generation());
    }
    loader_.cache_fragment(fragment.key, fragment.layer, notice.generation());
    assembler_.add_fragment(std::move(fragment));
  }
}

Task<> TileOwner::store_assembled_windows() {
  co_await store_owned_windows();
  co_await forwarder_.forward_windows();
}

Task<> TileOwner::store_owned_windows() {
  FragmentAssembler::Output output = assembler_.take_output(Clock::now());
  assembler_.drop_largest_windows(max_fragment_bytes_);
  for (const AssembledWindow& window : output.windows) {
    if (forwarder_.is_active()) {
      part_rows_.record_window(window.key.feed, window.key.range, window.find_part_row());
    }
    if (window.is_dropped()) {
      spawn_task(executor_, reload_window(window.key));
    }
  }
  std::erase_if(output.windows, std::mem_fn(&AssembledWindow::is_dropped));

  std::vector<LayerPtr> sums(output.windows.size());
  const auto sum_window = [&](std::size_t index) {
    sums[index] = output.windows[index].sum_terms();
  };
  if (are_sums_cheap(output.windows)) {
    std::ranges::transform(output.windows, sums.begin(), &AssembledWindow::sum_terms);
  } else {
    co_await context_.workers.run_parallel(Priority::kMerge, sums.size(), sum_window);
  }
  for (std::size_t index = 0; index < sums.size(); ++index) {
    AssembledWindow& window = output.windows[index];
    received_links_.Increment(static_cast<double>(sums[index]->get_link_count()));
    if (SharedBytes& encoded_layer = window.terms.front().fragment.encoded_layer;
        is_single_fragment(window) && !encoded_layer.empty() && window.key.stamp.is_current() &&
        is_subset(window.key.tiles, store_.get_owned_tiles())) {
      deliveries_.insert_window(window.key, std::move(encoded_layer),
                                has_high_cardinality(window.key, *sums[index]));
    }
    compactor_.add_layer(window.key, std::move(sums[index]));
  }
  for (const auto& [feed, range] : output.progress) {
    record_delivery(feed, range);
  }
  if (!output.progress.empty()) {
    delivery_received_.notify_all();
  }
}

Task<> TileOwner::reload_window(LayerKey key) {
  ++reload_count_;
  const Result<std::vector<LayerPtr>> layers =
      co_await loader_.load_layers({key}, Priority::kMerge, {});
  --reload_count_;
  reload_finished_.notify_all();
  if (layers.ok()) {
    reloaded_windows_.Increment();
    received_links_.Increment(static_cast<double>(count_stored_links(*layers)));
  } else if (layers.error().code != ErrorCode::kDiskFull) {
    request_rebuild();
  }
}

void TileOwner::reclaim_fragments(std::size_t byte_count) {
  if (!is_reclaiming_.exchange(true)) {
    asio::post(executor_, [this, byte_count] {
      is_reclaiming_ = false;
      FragmentAssembler& assembler = get_assembler(forwarder_.is_active());
      const std::size_t memory_bytes = assembler.get_memory_bytes();
      assembler.drop_largest_windows(memory_bytes - std::min(memory_bytes, byte_count));
    });
  }
}

void TileOwner::apply_generation(FeedId feed, std::uint64_t generation) {
  if (generation == 0 || !store_.advance_generation(feed, generation)) {
    return;
  }
  for (LayerStore* cache : caches_) {
    cache->advance_generation(feed, generation);
  }
  deliveries_.erase_windows_before(feed, UINT64_MAX);
  assembler_.erase_feed(feed);
  forwarder_.get_assembler().erase_feed(feed);
  part_rows_.erase_feed(feed);
  early_windows_.erase(feed);
  announced_packet_count_ -= std::exchange(delivered_ends_[feed], 0);
}

void TileOwner::erase_all_layers() {
  const PlacementPtr placement = cluster_.get_placement();
  for (const FeedInfo& feed : placement->feeds) {
    store_.erase_layers_before(feed.id, UINT64_MAX);
    for (LayerStore* cache : caches_) {
      cache->erase_layers_before(feed.id, UINT64_MAX);
    }
    deliveries_.erase_windows_before(feed.id, UINT64_MAX);
  }
  asio::post(executor_, [this] { request_rebuild(); });
}

void TileOwner::record_delivery(FeedId feed, OffsetRange range) {
  if (range.empty() || range.begin <= delivered_ends_[feed]) {
    return advance_feed(feed, range);
  }
  early_windows_[feed].insert(range.begin);
  const Duration timeout =
      config_.delivery_wait_timeout * (forwarder_.is_active() ? kHolderWaitFactor : 1);
  spawn_task(executor_, [=, this, generation = store_.get_generation(feed)]() -> Task<> {
    co_await sleep_for(timeout);
    if (generation == store_.get_generation(feed)) {
      advance_feed(feed, range);
    }
  });
}

void TileOwner::advance_feed(FeedId feed, OffsetRange range) {
  std::uint64_t& delivered_end = delivered_ends_[feed];
  if (range.begin > delivered_end) {
    request_rebuild();
  }
  if (range.end > delivered_end) {
    std::set<std::uint64_t>& early = early_windows_[feed];
    for (; !early.empty() && *early.begin() <= range.end; early.erase(early.begin())) {
      range.end = std::max(range.end, *early.begin() + get_window_size(kSplitLevel));
    }
    announced_packet_count_ += range.end - std::exchange(delivered_end, range.end);
    seal_latency_tracker_.record_delivery(feed, range.end, Clock::now());
  }
}

void TileOwner::apply_placement(const PlacementPtr& placement) {
  const TileSet tiles = placement->get_owned_tiles(cluster_.get_node_id());
  if (tiles != store_.get_owned_tiles()) {
    request_rebuild();  // First, so that the status never shows the new tiles as complete.
    store_.set_owned_tiles(tiles);
  }
  assembler_.set_tiles(tiles);
  forwarder_.apply_placement(placement);
  placement_version_ = placement->version;
  placement_applied_.notify_all();
}

bool TileOwner::is_delivery_pending(const LayerKey& key) {
  const OffsetRange windows = get_whole_windows(key.range);
  return windows.end > delivered_ends_[key.feed] &&
         is_subset(key.tiles, store_.get_owned_tiles()) &&
         !store_.find_cover({key.feed, windows, key.tiles}).gaps.empty();
}

Cut TileOwner::list_required_ranges() const {
  Cut ranges;
  for (const auto& [feed, end] : delivered_ends_) {
    ranges.push_back({feed, {get_newest_window_begin(end, kMaxLevel), end}});
  }
  return ranges;
}

bool TileOwner::is_required(const LayerKey& key) const {
  return key.range.begin >= get_newest_window_begin(delivered_ends_.at(key.feed), kMaxLevel);
}

void TileOwner::request_rebuild() {
  needs_rebuild_ = true;
  if (!is_rebuilding_.exchange(true)) {
    // Beside saturating queries, background work gets too little time to end a large rebuild.
    const WorkContextPtr context = WorkContext::create({});
    spawn_task(executor_, raise_priority_after(config_.background_rebuild_timeout, context));
    spawn_task(bind_work_context(executor_, context), rebuild_required_windows());
  }
}

Task<> TileOwner::rebuild_required_windows() {
  const TimePoint start_time = Clock::now();
  for (Duration delay = kMinRebuildDelay; needs_rebuild_;) {
    co_await sleep_for(delay);
    needs_rebuild_ = false;
    const TileSet tiles = store_.get_owned_tiles();
    std::vector<LayerKey> keys;
    keys.reserve(delivered_ends_.size());
    for (const auto& [feed, range] : list_required_ranges()) {
      keys.push_back({feed, range, tiles});
    }
    // A further move ends the pass, so that the remaining ranges are scanned once for both moves.
    const KeyPredicate is_needed = [&](const LayerKey& key) {
      return tiles == store_.get_owned_tiles() && is_required(key);
    };
    const Status status = co_await loader_.prefetch_layers(std::move(keys), is_needed);
    if (!status.ok()) {
      // The delay grows with each failure, so a lasting failure is reported only a few times.
      spdlog::log(delay < kMaxRebuildDelay ? spdlog::level::info : spdlog::level::debug,
                  "tile rebuild is incomplete: {}", status.error().message);
      // Without memory or spill space, another pass would only drop the layers again. A pass
      // reads newest first, so only older windows remain after an expired one.
      const ErrorCode code = status.error().code;
      needs_rebuild_ |= code != ErrorCode::kDiskFull && code != ErrorCode::kExpired;
    }
    repartitioner_.request_pass();
    delay = status.ok() ? kMinRebuildDelay : std::min(2 * delay, kMaxRebuildDelay);
  }
  is_rebuilding_ = false;
  if (!delivered_ends_.empty()) {
    rebuilds_.Increment();
    spdlog::info("tile rebuild finished after {:.2f} s", to_seconds(Clock::now() - start_time));
  }
}

}  // namespace trafmat
