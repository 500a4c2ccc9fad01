#include "tile/tile_owner.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <chrono>
#include <optional>
#include <utility>

#include "block/layer_codec.h"
#include "protocol/conversions.h"
#include "tile/parallel_layers.h"

namespace trafmat {
namespace {

// Before a rebuild pass, so that announcements of one failure share it. Doubles after a failure.
constexpr Duration kMinRebuildDelay = std::chrono::milliseconds(20);
constexpr Duration kMaxRebuildDelay = std::chrono::seconds(1);

Status validate_delivery(const RpcRequest<wire::TileDeliveryRequest>& request) {
  std::size_t layer_count = 0;
  for (const wire::TileWindow& window : request.message.windows()) {
    if (window.feed() >= kMaxFeedCount || window.valid_end() == 0 ||
        window.valid_end() % get_window_size(kSplitLevel) != 0) {
      return make_error(ErrorCode::kInvalidArgument,
                        "feed={} and valid_end={} name no window of level {}", window.feed(),
                        window.valid_end(), kSplitLevel);
    }
    layer_count += window.has_layer() ? 1 : 0;
  }
  layer_count *= request.message.planned_tiles().empty() ? 1 : 2;
  if (layer_count != request.attachments.size()) {
    return make_error(ErrorCode::kInvalidArgument, "delivery has attachment_count={}, expected {}",
                      request.attachments.size(), layer_count);
  }
  return {};
}

}  // namespace

TileOwner::TileOwner(ServiceContext& context, const TileConfig& config, Executor executor,
                     ClusterView& cluster, LayerStore& store, DeliveryCache& deliveries,
                     Compactor& compactor, LayerLoader& loader, const LoadShedder& shedder)
    : context_(context),
      config_(config),
      executor_(std::move(executor)),
      cluster_(cluster),
      store_(store),
      deliveries_(deliveries),
      compactor_(compactor),
      loader_(loader),
      shedder_(shedder),
      received_links_(context.metrics.get_counter(
          "tile_received_links_total", "Links that this node received from feed leaders.")) {
  cluster.get_rpc_server().register_handler(kTileDeliveryMethod, executor_,
                                            [this](RpcRequest<wire::TileDeliveryRequest> request) {
                                              return handle_delivery(std::move(request));
                                            });
}

Task<Result<std::vector<LayerPtr>>> TileOwner::acquire_layers(Cut cut, TileSet tiles,
                                                              Priority priority,
                                                              Future<bool> cancellation) {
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
  co_await compactor_.wait_for_merges(keys, Clock::now() + config_.merge_wait_timeout);
  co_return co_await loader_.load_layers(std::move(keys), priority, std::move(cancellation));
}

Task<RpcResult<wire::TileDeliveryResponse>> TileOwner::handle_delivery(
    RpcRequest<wire::TileDeliveryRequest> request) {
  const TimePoint response_deadline = Clock::now() + config_.owner_response_timeout / 2;
  TRAFMAT_CO_TRY(validate_delivery(request));
  TRAFMAT_CO_ASSIGN(const TileSet tiles, decode_tile_set(request.message.tiles()));
  std::optional<TileSet> planned_tiles;
  if (!request.message.planned_tiles().empty()) {
    TRAFMAT_CO_ASSIGN(planned_tiles, decode_tile_set(request.message.planned_tiles()));
  }
  TRAFMAT_CO_ASSIGN(
      std::vector<LayerPtr> layers,
      co_await decode_in_parallel(context_.workers, Priority::kSeal, request.attachments));

  std::size_t index = 0;
  for (const wire::TileWindow& window : request.message.windows()) {
    OffsetRange range{window.valid_end(), window.valid_end()};
    if (window.has_layer()) {
      range.begin -= get_window_size(kSplitLevel);
      add_window({window.feed(), range, tiles}, std::move(layers[index]),
                 std::move(request.attachments[index]));
      ++index;
      if (planned_tiles) {
        compactor_.add_layer({window.feed(), range, *planned_tiles}, std::move(layers[index++]));
      }
    }
    // A rebuild of moved tiles must include this window.
    tiles == store_.get_owned_tiles() ? record_delivery(window.feed(), range)
                                      : advance_feed(window.feed(), range);
  }
  delivery_received_.notify_all();
  if (tiles != store_.get_owned_tiles()) {
    request_rebuild();
  }

  // A late response slows the leader while this node is short of memory.
  co_await compactor_.wait_for_spills(response_deadline);
  wire::TileDeliveryResponse response;
  const NodePressure pressure = shedder_.get_pressure();
  response.set_delivery_seconds(pressure.delivery_seconds);
  response.set_cpu_utilization(pressure.cpu_utilization);
  response.set_is_rebuilding(is_rebuilding_);
  co_return response;
}

void TileOwner::add_window(const LayerKey& key, LayerPtr layer, SharedBytes encoded_layer) {
  if (key.tiles.none()) {
    return;
  }
  received_links_.Increment(static_cast<double>(layer->get_link_count()));
  deliveries_.insert_window(key, std::move(encoded_layer), has_high_cardinality(key, *layer));
  compactor_.add_layer(key, std::move(layer));
}

void TileOwner::record_delivery(FeedId feed, OffsetRange range) {
  if (range.empty() || range.begin <= delivered_ends_[feed]) {
    return advance_feed(feed, range);
  }
  early_windows_[feed].insert(range.begin);
  spawn_task(executor_, [this, feed, range]() -> Task<> {
    co_await sleep_for(config_.delivery_wait_timeout);
    advance_feed(feed, range);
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
  }
}

void TileOwner::apply_placement(const Placement& placement) {
  const TileSet tiles = placement.get_owned_tiles(cluster_.get_node_id());
  if (tiles != store_.get_owned_tiles()) {
    request_rebuild();  // First, so that the status never shows the new tiles as complete.
    store_.set_owned_tiles(tiles);
  }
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
    spawn_task(executor_, rebuild_required_windows());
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
    const LayerLoader::KeyPredicate is_needed = [&](const LayerKey& key) {
      return tiles == store_.get_owned_tiles() && is_required(key);
    };
    const Status status = co_await loader_.prefetch_layers(std::move(keys), is_needed);
    if (!status.ok()) {
      // The delay grows with each failure, so a lasting failure is reported only a few times.
      spdlog::log(delay < kMaxRebuildDelay ? spdlog::level::info : spdlog::level::debug,
                  "tile rebuild is incomplete: {}", status.error().message);
      // Without memory or spill space, another pass would only drop the layers again.
      needs_rebuild_ = needs_rebuild_ || status.error().code != ErrorCode::kDiskFull;
    }
    repartitioner_.request_pass();
    delay = status.ok() ? kMinRebuildDelay : std::min(2 * delay, kMaxRebuildDelay);
  }
  is_rebuilding_ = false;
  if (!delivered_ends_.empty()) {
    spdlog::info("tile rebuild finished after {:.2f} s", to_seconds(Clock::now() - start_time));
  }
}

}  // namespace trafmat
