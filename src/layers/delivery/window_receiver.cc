#include "layers/delivery/window_receiver.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/asio/post.hpp>
#include <chrono>
#include <functional>
#include <utility>

#include "common/tile_runs.h"
#include "layers/cascade/parallel_layers.h"
#include "protocol/conversions.h"

namespace trafmat {
namespace {

// A delivery waits this long for spills, which alone never ends the credit.
constexpr Duration kMaxSpillDelay = std::chrono::milliseconds(250);
// It waits this long for dropped windows, so that ingest cannot outpace their reloads.
constexpr Duration kMaxReloadDelay = std::chrono::seconds(2);
constexpr std::size_t kMaxPendingReloadCount = 4;
// A holder sends a late window after it has reloaded it, or else an announcement. A rebuild would
// have every owner of the cell ask that slow holder for the same window.
constexpr int kHolderWaitFactor = 4;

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

}  // namespace

WindowReceiver::WindowReceiver(const Services& services, TileConfig config, Executor executor)
    : services_(services),
      config_(std::move(config)),
      executor_(std::move(executor)),
      forwarder_(context_, config_, executor_, services.cluster, store_, services.compactor,
                 services.loader, services.distributor),
      received_links_(context_.metrics.get_counter(
          "tile_received_links_total", "Links in the windows that this node assembled.")),
      reloaded_windows_(context_.metrics.get_counter(
          "tile_reloaded_windows_total",
          "Windows read from the log because their fragments did not fit in memory.")) {
  context_.memory.add_reclaimer([this](std::size_t byte_count) { reclaim_fragments(byte_count); },
                                MemoryPool::kFragments);
}

void WindowReceiver::apply_placement(const PlacementPtr& placement) {
  const TileSet tiles = placement->get_owned_tiles(services_.cluster.get_node_id());
  assembler_.set_tiles(tiles);
  forwarder_.apply_placement(placement);
  // This group may have stored windows of the former tiles since the main loop's request.
  if (std::exchange(owned_tiles_, tiles) != tiles) {
    services_.rebuilder.request_rebuild();
  }
}

Task<Status> WindowReceiver::receive_fragments(ReceivedFragments received) {
  TRAFMAT_CO_ASSIGN(
      std::vector<LayerPtr> layers,
      co_await decode_in_parallel(context_.workers, Priority::kMerge, received.encoded_layers));
  const bool is_for_holder = forwarder_.is_active() && !received.is_within_cell;
  std::size_t index = 0;
  for (const wire::TileFragment* const entry : received.fragments) {
    const wire::TileFragment& fragment = *entry;
    apply_generation(fragment.feed(), fragment.generation());
    apply_valid_floor(fragment);
    const CacheStamp stamp;
    // It may have been discarded. The rebuild after the rollback reads it if it was not.
    const bool is_outdated =
        fragment.has_rollback_count() && fragment.rollback_count() < get_rollback_count();
    index += is_outdated && fragment.has_tiles() ? 1 : 0;
    if (fragment.has_tiles() && !is_outdated) {
      TRAFMAT_CO_ASSIGN(const TileSet tiles, decode_tile_runs(fragment.tiles()));
      Fragment decoded =
          make_fragment(context_.memory, {fragment.feed(), from_wire(fragment.range()), tiles},
                        std::move(layers[index]), std::move(received.encoded_layers[index]));
      decoded.part_row =
          fragment.has_part_row() ? std::optional(fragment.part_row()) : std::nullopt;
      ++index;
      if (fragment.generation() < store_.get_generation(fragment.feed())) {
        continue;  // A rollback has overtaken it.
      }
      services_.loader.cache_fragment(decoded.key, decoded.layer, fragment.generation());
      is_for_holder ? forwarder_.add_fragment(std::move(decoded))
                    : assembler_.add_fragment(std::move(decoded));
    } else if (fragment.has_part() && !is_outdated) {
      co_await add_part(fragment, is_for_holder, stamp);
      if (get_assembler(is_for_holder).get_memory_bytes() > max_fragment_bytes_) {
        co_await store_assembled_windows();
      }
    } else if (fragment.generation() >= store_.get_generation(fragment.feed())) {
      const std::uint64_t valid_end = fragment.range().end();
      get_assembler(is_for_holder).abandon_before(fragment.feed(), valid_end);
      if (fragment.has_part_row()) {
        services_.part_rows.record_window(fragment.feed(), {valid_end, valid_end},
                                          fragment.part_row());
      }
    }
  }
  const TimePoint reload_deadline = received.arrival_time + kMaxReloadDelay;
  if (is_for_holder) {
    co_await forwarder_.forward_windows();
    co_await forwarder_.wait_for_credit(reload_deadline);
    co_return Status{};
  }
  co_await store_owned_windows();

  co_await services_.compactor.wait_for_spills(received.arrival_time + kMaxSpillDelay);
  // The lag of a rebuilding owner withholds no credit, so this delay would only make it look
  // overloaded.
  while (reload_count_ > kMaxPendingReloadCount && !services_.rebuilder.is_rebuilding() &&
         co_await reload_finished_.wait_until(reload_deadline)) {
  }
  co_return Status{};
}

Task<> WindowReceiver::add_part(const wire::TileFragment& notice, bool is_for_holder,
                                CacheStamp stamp) {
  const FeedId feed = notice.feed();
  Result<PartLayers> part = co_await services_.parts.take_committed_part(
      {feed, notice.range().begin(), notice.part().attempt(), notice.part().index()}, stamp);
  if (notice.generation() < store_.get_generation(feed)) {
    co_return;  // A rollback has overtaken it.
  }
  if (!part.ok() || !stamp.is_current()) {
    spdlog::debug("feed={} has a committed part that is unusable: {}", feed,
                  part.ok() ? "a rollback followed its notice" : part.error().message);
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
    if (!is_subset(part->tiles, owned_tiles_)) {
      services_.distributor.forward_fragment(fragment, notice.generation());
    }
    services_.loader.cache_fragment(fragment.key, fragment.layer, notice.generation());
    assembler_.add_fragment(std::move(fragment));
  }
}

Task<> WindowReceiver::store_assembled_windows() {
  co_await store_owned_windows();
  co_await forwarder_.forward_windows();
}

Task<> WindowReceiver::store_owned_windows() {
  FragmentAssembler::Output output = assembler_.take_output(Clock::now());
  assembler_.drop_largest_windows(max_fragment_bytes_);
  if (output.progress.empty()) {
    co_return;
  }
  const TileSet assembled_tiles = owned_tiles_;
  std::vector<std::uint64_t> generations;
  for (const FeedRange& entry : output.progress) {
    generations.push_back(store_.get_generation(entry.feed));
  }
  for (const AssembledWindow& window : output.windows) {
    if (forwarder_.is_active()) {
      services_.part_rows.record_window(window.key.feed, window.key.range, window.find_part_row());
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
        is_single_fragment(window) && !encoded_layer.empty() && store_.is_current(window.key) &&
        is_subset(window.key.tiles, owned_tiles_)) {
      services_.deliveries.insert_window(window.key, std::move(encoded_layer),
                                         has_high_cardinality(window.key, *sums[index]));
    }
    services_.compactor.add_layer(window.key, std::move(sums[index]));
  }
  for (std::size_t index = 0; index < output.progress.size(); ++index) {
    const auto& [feed, range] = output.progress[index];
    // A rollback during the sums has reset the feed's position.
    if (generations[index] == store_.get_generation(feed)) {
      record_delivery(feed, range);
      services_.positions.get_delivery_notifier(feed).notify_all();
    }
  }
  if (assembled_tiles != owned_tiles_) {
    services_.rebuilder.request_rebuild();
  }
}

Task<> WindowReceiver::reload_window(LayerKey key) {
  ++reload_count_;
  const Result<std::vector<LayerPtr>> layers =
      co_await services_.loader.load_layers({key}, Priority::kMerge, {});
  --reload_count_;
  reload_finished_.notify_all();
  if (layers.ok()) {
    reloaded_windows_.Increment();
    received_links_.Increment(static_cast<double>(count_stored_links(*layers)));
  } else if (layers.error().code != ErrorCode::kDiskFull) {
    services_.rebuilder.request_rebuild();
  }
}

void WindowReceiver::reclaim_fragments(std::size_t byte_count) {
  if (!is_reclaiming_.exchange(true)) {
    asio::post(executor_, [this, byte_count] {
      is_reclaiming_ = false;
      FragmentAssembler& assembler = get_assembler(forwarder_.is_active());
      const std::size_t memory_bytes = assembler.get_memory_bytes();
      assembler.drop_largest_windows(memory_bytes - std::min(memory_bytes, byte_count));
    });
  }
}

void WindowReceiver::apply_generation(FeedId feed, std::uint64_t generation) {
  if (generation == 0 || generation <= store_.get_generation(feed)) {
    return;
  }
  // The store comes last, because other loops fill it from the caches.
  for (LayerStore* cache : services_.caches) {
    cache->advance_generation(feed, generation);
  }
  services_.deliveries.erase_windows_before(feed, UINT64_MAX);
  services_.positions.set_end(feed, 0);
  store_.advance_generation(feed, generation);
  assembler_.erase_feed(feed);
  forwarder_.get_assembler().erase_feed(feed);
  services_.part_rows.erase_feed(feed);
  early_windows_.erase(feed);
  valid_floors_.erase(feed);
  forwarder_.set_valid_floor(feed, 0);
}

void WindowReceiver::apply_valid_floor(const wire::TileFragment& fragment) {
  const FeedId feed = fragment.feed();
  const std::uint64_t valid_floor = fragment.valid_floor();
  if (valid_floor > valid_floors_[feed] && fragment.generation() >= store_.get_generation(feed)) {
    valid_floors_[feed] = valid_floor;
    forwarder_.set_valid_floor(feed, valid_floor);
    store_.erase_layers_before(feed, valid_floor);
    services_.deliveries.erase_windows_before(feed, valid_floor);
  }
}

void WindowReceiver::record_delivery(FeedId feed, OffsetRange range) {
  const std::uint64_t delivered_end = services_.positions.get_end(feed);
  if (range.contains(delivered_end)) {
    assembler_.record_progress(feed, Clock::now());
  }
  if (range.empty() || range.begin <= delivered_end) {
    return advance_feed(feed, range);
  }
  early_windows_[feed].insert(range.begin);
  spawn_task(executor_, await_earlier_windows(feed, range));
}

Task<> WindowReceiver::await_earlier_windows(FeedId feed, OffsetRange range) {
  const std::uint64_t generation = store_.get_generation(feed);
  const Duration timeout =
      config_.delivery_wait_timeout * (forwarder_.is_active() ? kHolderWaitFactor : 1);
  // A rebuild would read the windows that a late sender is still delivering.
  for (TimePoint deadline = Clock::now() + timeout;
       Clock::now() < deadline && services_.positions.get_end(feed) < range.begin;
       deadline = assembler_.get_progress_time(feed) + timeout) {
    co_await sleep_for(deadline - Clock::now());
  }
  if (generation == store_.get_generation(feed)) {
    advance_feed(feed, range);
    services_.positions.get_delivery_notifier(feed).notify_all();
  }
}

void WindowReceiver::advance_feed(FeedId feed, OffsetRange range) {
  const std::uint64_t delivered_end = services_.positions.get_end(feed);
  if (range.end <= delivered_end) {
    return;
  }
  const bool has_gap = range.begin > delivered_end;
  if (has_gap) {
    services_.rebuilder.request_rebuild();  // So that the status never shows the gap as complete.
  }
  std::set<std::uint64_t>& early = early_windows_[feed];
  for (; !early.empty() && *early.begin() <= range.end; early.erase(early.begin())) {
    range.end = std::max(range.end, *early.begin() + get_window_size(kSplitLevel));
  }
  services_.seal_latency_tracker.record_delivery(feed, range.end, Clock::now());
  services_.positions.set_end(feed, range.end);
  if (has_gap) {
    services_.rebuilder
        .request_rebuild();  // A pass on the main loop may have read the previous end meanwhile.
  }
}

}  // namespace trafmat
