#include "layers/tile_owner.h"

#include <algorithm>
#include <boost/asio/dispatch.hpp>
#include <chrono>
#include <iterator>
#include <utility>

#include "common/phase_trace.h"
#include "matrix/tile_split.h"
#include "protocol/conversions.h"

namespace trafmat {
namespace {

// A delivery waits this long for its placement, which alone never ends the credit.
constexpr Duration kMaxPlacementDelay = std::chrono::milliseconds(250);
// It waits this long before it is decoded while the node is close to memory_limit.
constexpr Duration kMaxMemoryDelay = std::chrono::milliseconds(500);
constexpr Duration kMemoryPollInterval = std::chrono::milliseconds(10);
constexpr std::int64_t kFullMergeWaitFeedCount = 16;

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

}  // namespace

TileOwner::TileOwner(ServiceContext& context, const TileConfig& config, const TileLoops& loops,
                     ClusterView& cluster, LayerStore& store, DeliveryCache& deliveries,
                     Compactor& compactor, LayerLoader& loader, PartReceiver& parts,
                     PartRows& part_rows, Distributor& distributor, PartMirror& mirror,
                     std::vector<LayerStore*> caches)
    : context_(context),
      config_(config),
      loops_(loops),
      cluster_(cluster),
      store_(store),
      deliveries_(deliveries),
      compactor_(compactor),
      loader_(loader),
      mirror_(mirror),
      caches_(std::move(caches)),
      rebuilder_(context, config, loops.get_main_executor(), store, compactor, loader, positions_) {
  const WindowReceiver::Services services{context,
                                          cluster,
                                          store,
                                          caches_,
                                          deliveries,
                                          compactor,
                                          loader,
                                          parts,
                                          part_rows,
                                          distributor,
                                          positions_,
                                          rebuilder_,
                                          seal_latency_tracker_};
  TileConfig group_config = config;
  group_config.open_fragment_fraction /= static_cast<double>(loops.get_group_count());
  group_config.delivery_memory_fraction /= static_cast<double>(loops.get_group_count());
  for (std::size_t group = 0; group < loops.get_group_count(); ++group) {
    receivers_.push_back(
        std::make_unique<WindowReceiver>(services, group_config, loops.get_group_executor(group)));
  }
  cluster.get_rpc_server().register_handler(kTileDeliveryMethod, loops.get_main_executor(),
                                            [this](RpcRequest<wire::TileDeliveryRequest> request) {
                                              return handle_delivery(std::move(request));
                                            });
}

void TileOwner::apply_placement(const PlacementPtr& placement) {
  const TileSet tiles = placement->get_owned_tiles(cluster_.get_node_id());
  if (tiles != store_.get_owned_tiles()) {
    rebuilder_
        .request_rebuild();  // First, so that the status never shows the new tiles as complete.
    store_.set_owned_tiles(tiles);
  }
  // Each loop runs this before the fragments of any delivery that has waited for `placement`.
  for (std::size_t group = 0; group < receivers_.size(); ++group) {
    asio::dispatch(loops_.get_group_executor(group),
                   [this, group, placement] { receivers_[group]->apply_placement(placement); });
  }
  placement_version_ = placement->version;
  placement_applied_.notify_all();
}

Task<> TileOwner::store_assembled_windows() {
  for (std::size_t group = 0; group < receivers_.size(); ++group) {
    co_await run_on(loops_.get_group_executor(group), receivers_[group]->store_assembled_windows());
  }
}

std::optional<std::vector<LayerPtr>> TileOwner::find_stored_layers(const Cut& cut,
                                                                   const TileSet& tiles) {
  const auto has_whole_windows = [](const FeedRange& entry) {
    return entry.feed < kMaxFeedCount && entry.range.begin <= entry.range.end &&
           (entry.range.empty() || get_whole_windows(entry.range) == entry.range);
  };
  if (!std::ranges::all_of(cut, has_whole_windows) || context_.memory.is_exceeded()) {
    return std::nullopt;
  }
  std::vector<LayerPtr> layers;
  for (const auto& [feed, range] : cut) {
    const LayerKey key{feed, range, tiles};
    if (compactor_.has_pending_merge(key)) {
      return std::nullopt;
    }
    LayerCover cover = store_.find_cover(key);
    if (!cover.gaps.empty() || !cover.supersets.empty()) {
      return std::nullopt;
    }
    std::ranges::move(cover.layers, std::back_inserter(layers));
  }
  std::erase_if(layers, [](const LayerPtr& layer) { return layer->empty(); });
  return layers;
}

Task<Result<std::vector<LayerPtr>>> TileOwner::acquire_layers(Cut cut, TileSet tiles,
                                                              Priority priority,
                                                              Future<bool> cancellation) {
  PhaseTrace trace("layers", kQuerySamplePeriod);
  trace.add_value("packets", count_packets(cut));
  trace.add_value("feeds", cut.size());
  trace.add_value("tiles", tiles.count());
  std::vector<LayerKey> keys;
  for (const auto& [feed, range] : cut) {
    if (feed >= kMaxFeedCount || range.begin > range.end) {
      co_return make_error(ErrorCode::kInvalidArgument, "range [{}, {}) of feed={} is invalid",
                           range.begin, range.end, feed);
    }
    keys.push_back({feed, range, tiles});
  }
  co_await wait_for_deliveries(keys, Clock::now() + config_.delivery_wait_timeout);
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
  TRAFMAT_CO_TRY(check_not_cancelled());
  co_return co_await loader_.load_layers(std::move(keys), priority, std::move(cancellation));
}

Task<RpcResult<wire::TileDeliveryResponse>> TileOwner::handle_delivery(
    RpcRequest<wire::TileDeliveryRequest> request) {
  const TimePoint start_time = Clock::now();
  TRAFMAT_CO_TRY(validate_delivery(request));
  for (const wire::TileFragment& fragment : request.message.fragments()) {
    mirror_.record_commit(fragment);
  }
  // With an older placement, this node would forward tiles to owners that have failed.
  while (placement_version_ < request.message.placement_version() &&
         co_await placement_applied_.wait_until(start_time + kMaxPlacementDelay)) {
  }
  while (context_.memory.is_critical() && Clock::now() < start_time + kMaxMemoryDelay) {
    co_await sleep_for(kMemoryPollInterval);
  }
  std::vector<ReceivedFragments> groups(
      receivers_.size(),
      {.is_within_cell = request.message.is_within_cell(), .arrival_time = start_time});
  auto attachment = request.attachments.begin();
  for (const wire::TileFragment& fragment : request.message.fragments()) {
    ReceivedFragments& received = groups[loops_.get_group(fragment.feed())];
    received.fragments.push_back(&fragment);
    if (fragment.has_tiles()) {
      received.encoded_layers.push_back(std::move(*attachment++));
    }
  }
  std::vector<Future<Status>> results;
  for (std::size_t group = 0; group < groups.size(); ++group) {
    if (!groups[group].fragments.empty()) {
      results.push_back(
          start_task(bind_work_context(loops_.get_group_executor(group), get_work_context()),
                     receivers_[group]->receive_fragments(std::move(groups[group]))));
    }
  }
  // Every group refers to `request` until it has finished.
  Status status;
  for (const Future<Status>& result : results) {
    if (Status group_status = co_await result.wait(); !group_status.ok()) {
      status = std::move(group_status);
    }
  }
  TRAFMAT_CO_TRY(std::move(status));
  wire::TileDeliveryResponse response;
  // With cells, the first hop reaches a holder, whose windows no rebuild delays.
  response.set_is_rebuilding(is_rebuilding() && (request.message.is_within_cell() ||
                                                 !cluster_.get_placement()->has_cells()));
  co_return response;
}

bool TileOwner::is_delivery_pending(const LayerKey& key) {
  const OffsetRange windows = get_whole_windows(key.range);
  return windows.end > positions_.get_end(key.feed) &&
         is_subset(key.tiles, store_.get_owned_tiles()) &&
         !store_.find_cover({key.feed, windows, key.tiles}).gaps.empty();
}

Task<> TileOwner::wait_for_deliveries(const std::vector<LayerKey>& keys, TimePoint deadline) {
  for (const LayerKey& key : keys) {
    Notifier& notifier = positions_.get_delivery_notifier(key.feed);
    for (std::uint64_t version = notifier.get_version(); is_delivery_pending(key);
         version = notifier.get_version()) {
      if (!co_await notifier.wait_unless_cancelled(version, deadline)) {
        co_return;
      }
    }
  }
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
  rebuilder_.request_rebuild();
}

}  // namespace trafmat
