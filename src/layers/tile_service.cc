#include "layers/tile_service.h"

#include <algorithm>
#include <chrono>
#include <functional>
#include <utility>

#include "layers/delivery/distributor.h"
#include "layers/reading/holder_reader.h"
#include "layers/reading/log_scanner.h"
#include "layers/standby/mirror_sender.h"
#include "layers/standby/standby_follower.h"
#include "layers/standby/standby_pusher.h"
#include "layers/tile_owner.h"

namespace trafmat {
namespace {

constexpr Duration kMaintenanceInterval = std::chrono::milliseconds(500);
// The caches of small scans and tails have room for at least this many feeds.
constexpr std::size_t kMinCachedFeedCount = 64;
// The workers are saturated while a seal waits this long for a thread and a processor.
constexpr Duration kSaturatedSealDelay = std::chrono::milliseconds(100);
// A feed then lacks credit while this many of its admitted packets have not reached their owners.
constexpr std::uint64_t kMaxSaturatedPacketCount = 3 * get_window_size(kSplitLevel) / 2;

// The cache must hold a scan, or each owner's request would repeat it. Concurrent evaluations share
// its layers, and few are used again later, so a large cache would gain nothing.
std::size_t get_scan_cache_bytes(const TileConfig& config, const MemoryBudget& budget,
                                 std::size_t feed_count = 0) {
  constexpr std::size_t kMinBytes = std::size_t{14} << 20;
  constexpr std::size_t kBytesPerFeed = std::size_t{2} << 20;
  return std::clamp(get_memory_share(budget, config.scan_cache_fraction), kMinBytes,
                    kBytesPerFeed * std::max(feed_count, kMinCachedFeedCount));
}

// Only the newest cuts of open windows use the tails again.
std::size_t get_tail_cache_bytes(const TileConfig& config, const MemoryBudget& budget,
                                 std::size_t feed_count = 0) {
  constexpr std::size_t kBytesPerFeed = std::size_t{512} << 10;
  return std::min(get_memory_share(budget, config.scan_cache_fraction),
                  kBytesPerFeed * std::max(feed_count, kMinCachedFeedCount));
}

// The cache must hold the scans between the fastest and the slowest owner of a rebuild.
std::size_t get_rebuild_cache_bytes(const TileConfig& config, const MemoryBudget& budget) {
  constexpr std::size_t kPreferredBytes = std::size_t{128} << 20;
  return std::max(
      {get_scan_cache_bytes(config, budget), get_memory_share(budget, config.scan_cache_fraction),
       std::min(kPreferredBytes, get_memory_share(budget, config.scan_memory_fraction))});
}

// Frames and jobs need some memory however small the limit is, so a small node spills sooner.
std::size_t get_store_limit_bytes(const TileConfig& config, const MemoryBudget& budget) {
  constexpr std::size_t kFixedWorkingBytes = std::size_t{96} << 20;
  const std::size_t share_bytes = get_memory_share(budget, config.layer_memory_fraction);
  return share_bytes - std::min(kFixedWorkingBytes, share_bytes * 3 / 4);
}

// A node with one general loop has few processors, and each loop needs its own share of memory.
std::vector<Executor> start_group_loops(ServiceContext& context) {
  constexpr std::size_t kMinBytesPerLoop = std::size_t{384} << 20;
  const std::size_t count = std::min(1 + (context.runtime.get_general_loop_count() / 2),
                                     context.memory.get_limit_bytes() / kMinBytesPerLoop);
  return context.runtime.add_tile_loops(count > 1 ? count : 0);
}

}  // namespace

struct TileService::Components {
  Components(ServiceContext& service_context, TileConfig tile_config, ClusterView& cluster_view,
             LogService& log, PartService& parts)
      : context(service_context),
        cluster(cluster_view),
        config(std::move(tile_config)),
        executor(context.runtime.get_tile_executor()),
        loops(executor, start_group_loops(context)),
        scan_cache(context.memory, {.limit_bytes = get_scan_cache_bytes(config, context.memory),
                                    .pool = MemoryPool::kScans}),
        rebuild_cache(context.memory,
                      {.limit_bytes = get_rebuild_cache_bytes(config, context.memory),
                       .pool = MemoryPool::kScans}),
        tails(context.memory, {.limit_bytes = get_tail_cache_bytes(config, context.memory),
                               .pool = MemoryPool::kScans}),
        deliveries(context.memory,
                   get_memory_share(context.memory, config.delivery_cache_fraction)),
        store(context.memory, {.cascade_levels = config.cascade_levels,
                               .limit_bytes = get_store_limit_bytes(config, context.memory),
                               .max_redundant_bytes = get_memory_share(
                                   context.memory, config.redundant_layer_fraction),
                               .live_horizon = kLiveHorizon}),
        part_receiver(context, cluster, parts),
        part_reader(context, config, cluster.get_node_id(), log, parts),
        distributor(context, config, cluster, log, scan_cache),
        scanner(context, config, cluster.get_rpc_server(), log, part_reader, scan_cache,
                rebuild_cache),
        catalog(config.has_mirrors()),
        mirror_sender(context, cluster, catalog),
        mirror(context, config, cluster, part_reader, parts),
        scan_client(context.workers, context.memory, config, cluster, log, part_reader, catalog,
                    store),
        compactor(context, config, loops, store),
        transfer(context, config, store, deliveries, part_reader, compactor),
        fetcher(context, config, executor, cluster, catalog, store, transfer,
                [this] { return owner.is_rebuilding(); }),
        mirror_reader(context, config, cluster, catalog, store, compactor, part_reader, parts,
                      mirror),
        loader(context, config, loops, store, tails, deliveries, compactor, mirror_reader, fetcher,
               part_reader, scan_client),
        owner(context, config, loops, cluster, store, deliveries, compactor, loader, part_receiver,
              part_reader.get_rows(), distributor, mirror,
              {&mirror.get_sum_cache(), &scan_cache, &rebuild_cache, &tails}) {
    if (config.has_mirrors()) {
      part_receiver.set_data_listener(std::bind_front(&MirrorSender::send_part, &mirror_sender));
    }
  }

  [[nodiscard]] std::size_t get_memory_bytes() const {
    return scan_cache.get_memory_bytes() + rebuild_cache.get_memory_bytes() +
           tails.get_memory_bytes() + deliveries.get_memory_bytes() + store.get_memory_bytes() +
           mirror.get_memory_bytes();
  }

  [[nodiscard]] bool is_saturated() const {
    return context.workers.get_queueing_delay(Priority::kMerge) >= kSaturatedSealDelay;
  }

  Task<Result<std::vector<LayerPtr>>> acquire_layers(Cut cut, TileSet tiles, Priority priority,
                                                     Future<bool> cancellation) {
    if (std::optional<std::vector<LayerPtr>> layers = owner.find_stored_layers(cut, tiles)) {
      co_return std::move(*layers);
    }
    co_return co_await run_on(
        loops.get_next_executor(),
        holders.acquire_layers(std::move(cut), tiles, priority, std::move(cancellation)));
  }

  // This and the following functions run on the main loop.
  void apply_placement(const PlacementPtr& placement) {
    const std::size_t feed_count = placement->feeds.size();
    scan_cache.set_limit_bytes(get_scan_cache_bytes(config, context.memory, feed_count));
    tails.set_limit_bytes(get_tail_cache_bytes(config, context.memory, feed_count));
    catalog.record_placement(placement, owner.list_required_ranges(), Clock::now());
    owner.apply_placement(placement);
    pusher.apply_placement(*placement);
    follower.apply_placement(*placement);
  }

  Task<> run_maintenance() {
    prometheus::Gauge& memory_bytes =
        context.metrics.get_gauge("tile_memory_bytes", "Memory of the layers on this node.");
    prometheus::Gauge& spilled_bytes =
        context.metrics.get_gauge("tile_spilled_bytes", "Size of this node's spill files.");
    prometheus::Gauge& delivery_lag = context.metrics.get_gauge(
        "tile_delivery_lag_seconds", "Age of the oldest window not yet at a responsive owner.");
    while (true) {
      co_await sleep_for(kMaintenanceInterval);
      co_await owner.store_assembled_windows();
      // A pass that finds nothing missing is over by the next check.
      cluster.set_recovering(std::exchange(was_rebuilding, owner.is_rebuilding()) &&
                             owner.is_rebuilding());
      catalog.record_positions(owner.list_required_ranges(), Clock::now());
      co_await context.workers.run(Priority::kMerge, [this] {
        for (LayerStore* cache : {&scan_cache, &rebuild_cache, &tails, &store}) {
          cache->trim_cache();
        }
      });
      memory_bytes.Set(static_cast<double>(get_memory_bytes()));
      spilled_bytes.Set(static_cast<double>(compactor.get_spilled_bytes()));
      delivery_lag.Set(to_seconds(distributor.get_backlog().max_lag));
    }
  }

  ServiceContext& context;
  ClusterView& cluster;
  const TileConfig config;
  const Executor executor;  // Of the main loop.
  const TileLoops loops;
  // These three are reclaimed in this order.
  LayerStore scan_cache;
  LayerStore rebuild_cache;
  LayerStore tails;
  DeliveryCache deliveries;
  LayerStore store;
  PartReceiver part_receiver;
  PartReader part_reader;
  Distributor distributor;
  LogScanner scanner;
  LayerCatalog catalog;
  MirrorSender mirror_sender;
  PartMirror mirror;
  ScanClient scan_client;
  Compactor compactor;
  LayerTransfer transfer;
  LayerFetcher fetcher;
  MirrorReader mirror_reader;
  LayerLoader loader;
  TileOwner owner;
  HolderReader holders{context,
                       config,
                       executor,
                       cluster,
                       part_reader.get_rows(),
                       compactor,
                       std::bind_front(&TileOwner::acquire_layers, &owner)};
  StandbyPusher pusher{context, config, cluster, store, compactor, owner, transfer};
  StandbyFollower follower{context, config,   executor, cluster,      store,
                           owner,   transfer, fetcher,  mirror_reader};
  // Apart from the compactor's, because a file lasts as long as any of its contents.
  SpillDirectory evaluation_spills{config.spill_directory, config.get_min_free_disk_bytes,
                                   config.on_spill_failure};
  bool was_rebuilding = false;  // At the previous maintenance.
};

TileService::TileService(ServiceContext& context, TileConfig config, ClusterView& cluster,
                         LogService& log, PartService& parts)
    : components_(std::make_unique<Components>(context, std::move(config), cluster, log, parts)) {}

TileService::~TileService() = default;

void TileService::start() {
  components_->distributor.start();
  components_->cluster.subscribe(components_->executor,
                                 std::bind_front(&Components::apply_placement, components_.get()));
  spawn_task(components_->executor, components_->run_maintenance());
  spawn_task(components_->executor, components_->pusher.run_rounds());
  components_->follower.start();
}

Task<Result<std::vector<LayerPtr>>> TileService::acquire_layers(Cut cut, TileSet tiles,
                                                                Priority priority) {
  return acquire_layers_until(std::move(cut), tiles, priority, {});
}

Task<Result<std::vector<LayerPtr>>> TileService::acquire_layers_until(
    Cut cut, TileSet tiles, Priority priority, const Future<bool>& cancellation) {
  return components_->acquire_layers(std::move(cut), tiles, priority, cancellation);
}

std::size_t TileService::count_split_ranges(const Cut& cut) const {
  return std::ranges::count_if(cut, [&](const FeedRange& entry) {
    // The last frames show how the feed is stored, at a cost that does not grow with the range.
    const std::uint64_t size = std::min(entry.range.size(), get_window_size(kMaxScanLevel));
    return components_->part_reader.is_split(entry.feed, {entry.range.end - size, entry.range.end});
  });
}

bool TileService::is_mirrored(const Cut& cut) const {
  const std::size_t recent_count = std::ranges::count_if(cut, [&](const FeedRange& entry) {
    // The standbys have the required windows, except the last one that was due.
    const std::uint64_t pushed_end =
        components_->store.is_required({entry.feed, entry.range})
            ? get_newest_window_begin(entry.range.end, components_->config.get_push_level())
            : 0;
    return components_->mirror.is_recent(entry.feed, std::max(entry.range.begin, pushed_end));
  });
  return 2 * recent_count > cut.size() && 2 * count_split_ranges(cut) >= cut.size();
}

bool TileService::is_fully_mirrored(const Cut& cut) const {
  return std::ranges::all_of(cut, [&](const FeedRange& entry) {
    return entry.range.size() < get_window_size(kMaxMirrorRangeLevel) ||
           components_->mirror.is_recent(entry.feed, entry.range.begin);
  });
}

std::optional<std::uint32_t> TileService::find_part_row(const FeedRange& entry) const {
  return components_->part_reader.get_rows().find_row(entry.feed, entry.range);
}

PlacementPtr TileService::find_previous_owners(const Cut& cut) const {
  // A former owner gives up the required windows of moved tiles when it repartitions them.
  const bool is_required = std::ranges::all_of(cut, [&](const FeedRange& entry) {
    return components_->store.is_required({entry.feed, entry.range});
  });
  return components_->catalog.find_cut_holders(
      *components_->cluster.get_placement(), cut,
      is_required ? Clock::now() - components_->config.repartition_delay : TimePoint::min());
}

std::shared_ptr<void> TileService::track_evaluation(const Cut& cut, bool is_costly) {
  return components_->owner.get_seal_latency_tracker().track_evaluation(
      cut, is_costly, get_work_context(), Clock::now());
}

bool TileService::should_defer_background_work() const {
  return !components_->owner.is_rebuilding() &&
         components_->owner.get_seal_latency_tracker().try_defer_background_work(
             components_->is_saturated(), Clock::now());
}

SpillDirectory* TileService::get_evaluation_spills() { return &components_->evaluation_spills; }

bool TileService::has_credit(FeedId feed, std::uint64_t uncommitted_packet_count) const {
  const std::uint64_t pending_packet_count =
      uncommitted_packet_count + components_->distributor.count_undelivered_packets(feed);
  // The lag shows a burst only afterward, and a collector's buffer can be many seconds of work.
  const bool saturates_workers =
      pending_packet_count >= kMaxSaturatedPacketCount && components_->is_saturated();
  return !saturates_workers && components_->distributor.has_credit(feed);
}

Duration TileService::get_delivery_lag(FeedId feed) const {
  return components_->distributor.get_backlog().feeds[feed].lag;
}

TileStatus TileService::get_status() const {
  const LayerStore& store = components_->store;
  return {.owned_tile_count = store.get_owned_tiles().count(),
          .layer_count = store.get_layer_count(),
          .memory_bytes = components_->get_memory_bytes(),
          .spilled_bytes = components_->compactor.get_spilled_bytes(),
          .announced_packet_count = components_->owner.get_announced_packet_count(),
          .is_rebuilding = components_->owner.is_rebuilding(),
          .is_standby_current =
              components_->follower.is_current(components_->cluster.get_placement()->version),
          .delivery_lag = components_->distributor.get_backlog().max_lag};
}

}  // namespace trafmat
