#include "layers/cascade/layer_loader.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <bit>
#include <chrono>
#include <iterator>
#include <map>
#include <optional>
#include <utility>

#include "block/codec/layer_codec.h"
#include "common/phase_trace.h"
#include "layers/cascade/parallel_layers.h"
#include "layers/reading/log_scanner.h"
#include "matrix/packed_builder.h"
#include "matrix/tile_split.h"

namespace trafmat {
namespace {

constexpr std::uint64_t kMaxConcurrentSteps = 64;
// A step that decodes few packets mostly waits for other nodes, so a load of such steps runs more
// of them, until they have about this many packets together.
constexpr std::uint64_t kMinConcurrentPacketCount = std::uint64_t{1} << 23;
constexpr std::uint64_t kMaxConcurrentSmallSteps = 512;
// Further small scans wait here, where those of a cancelled evaluation cost nothing.
constexpr std::uint64_t kMaxSmallScanCount = 256;
// A requested scan cannot be cancelled, so all loads of a node together request only about as many
// packets as this many nodes scan at once.
constexpr std::uint64_t kMaxBusyScannerCount = 16;
// One load reads about its scan capacity at once, and all loads together this many times as much.
constexpr std::uint64_t kMaxReadingLoadCount = 3;
constexpr Duration kRetryDelay = std::chrono::milliseconds(100);
constexpr int kMaxAttemptCount = 15;
constexpr std::uint64_t kDecodingJobPacketCount = std::uint64_t{1} << 19;
// The sum of more cached fragments is evaluated faster than they are.
constexpr std::size_t kMaxFragmentCount = 8;

// All owners request the same scans at about the same time, so one owner's concurrency is that of
// the whole cluster's rebuild, and must grow with the cluster. More would only make the newest
// windows share the links with the oldest.
std::uint64_t get_prefetch_concurrency(const TileSet& owned_tiles) {
  constexpr std::uint64_t kScansPerOwner = 6;
  const std::uint64_t owner_count = kTileCount / std::max<std::size_t>(owned_tiles.count(), 1);
  return std::max(kMaxConcurrentSteps, kScansPerOwner * owner_count);
}

Task<Status> run_jobs(WorkerPool& workers, Priority priority, std::size_t job_count,
                      std::function<void(std::size_t)> run_job) {
  co_await workers.run_parallel(priority, job_count, std::move(run_job));
  co_return Status{};
}

}  // namespace

struct LayerLoader::Load {
  Priority priority = Priority::kQuery;
  bool keeps_layers = false;
  std::uint64_t max_concurrency = kMaxConcurrentSteps;
  KeyPredicate is_needed = [](const LayerKey&) { return true; };
  std::vector<LayerPtr> layers;
  std::size_t index_bytes = 0;            // Of the spilled layers that its steps have added.
  std::vector<LayerKey> gaps;             // For the mirrors, or else for plan_missing_range().
  std::vector<LayerKey> missing_windows;  // The split windows among the scans.
  std::vector<LayerKey> split_ranges;     // Small ones, of split frames. They have no steps yet.
  LayerStamp stamp;                       // Precedes the layers of its steps.
  std::optional<Error> data_loss;         // Of the last step that a prefetch has skipped.

  // A step restricts its layer to its key or, if the layer is null, decodes a cached delivery or
  // scans the log.
  struct PendingStep {
    OffsetRange range;
    std::shared_ptr<const TileSet> tiles;  // Shared, because a load can have thousands of steps.
    LayerPtr layer;
  };
  struct FeedSteps {
    FeedId feed = 0;
    std::vector<PendingStep> pending;
    std::size_t running_count = 0;

    KeyedLayer pop_step() {
      KeyedLayer step{{feed, pending.back().range, *pending.back().tiles},
                      std::move(pending.back().layer)};
      pending.pop_back();
      return step;
    }
  };
  std::map<FeedId, FeedSteps> feeds;
  std::shared_ptr<const TileSet> last_tiles;
  std::uint64_t step_count = 0;
  std::uint64_t max_step_packet_count = 1;
  std::uint64_t step_packet_count = 0;
  std::uint64_t unsplit_packet_count = 0;  // Of the scans of whole frames, which decode all tiles.

  void add_step(KeyedLayer step) {
    ++step_count;
    const std::uint64_t packet_count = estimate_packet_count(step.key);
    max_step_packet_count = std::max(max_step_packet_count, packet_count);
    step_packet_count += packet_count;
    if (!last_tiles || *last_tiles != step.key.tiles) {
      last_tiles = std::make_shared<const TileSet>(step.key.tiles);
    }
    feeds.try_emplace(step.key.feed, step.key.feed)
        .first->second.pending.push_back({step.key.range, last_tiles, std::move(step.layer)});
  }

  // Returns the unfinished feed with the fewest running steps, or null. This spreads the scans over
  // the replicas, and a feed without a leader delays no other.
  FeedSteps* choose_feed() {
    FeedSteps* chosen = nullptr;
    for (auto& [id, feed] : feeds) {
      if (!feed.pending.empty() &&
          (chosen == nullptr || feed.running_count < chosen->running_count)) {
        chosen = &feed;
      }
    }
    return chosen;
  }
};

LayerLoader::LayerLoader(ServiceContext& context, const TileConfig& config, const TileLoops& loops,
                         LayerStore& store, LayerStore& tails, DeliveryCache& deliveries,
                         Compactor& compactor, MirrorReader& mirrors, LayerFetcher& fetcher,
                         PartReader& parts, ScanClient& scans)
    : context_(context),
      config_(config),
      loops_(loops),
      store_(store),
      tails_(tails),
      deliveries_(deliveries),
      compactor_(compactor),
      mirrors_(mirrors),
      fetcher_(fetcher),
      parts_(parts),
      scans_(scans),
      scan_capacity_(get_scan_capacity(config, context.memory)),
      requested_small_scans_(kMaxSmallScanCount),
      requested_packets_(kMaxBusyScannerCount * scan_capacity_),
      unstored_packets_(kMaxReadingLoadCount * scan_capacity_),
      unpinned_tail_packets_(kMaxReadingLoadCount * scan_capacity_) {}

Task<Result<std::vector<LayerPtr>>> LayerLoader::load_layers(std::vector<LayerKey> keys,
                                                             Priority priority,
                                                             Future<bool> cancellation) {
  PhaseTrace trace("load", kQuerySamplePeriod);
  trace.add_value("feeds", keys.size());
  trace.add_value("first_feed_packets", keys.empty() ? 0 : keys.front().range.size());
  const KeyPredicate is_needed = [&](const LayerKey&) { return !cancellation.is_ready(); };
  Load load = co_await plan_load(keys, priority, is_needed);
  trace.end_phase("decode");
  trace.add_value("missing_windows", load.missing_windows.size());
  // The tiles of another node are asked for because it is late, or because the cut is small.
  std::erase_if(load.missing_windows,
                [owned_tiles = store_.get_owned_tiles()](const LayerKey& key) {
                  return (key.tiles & owned_tiles).none();
                });
  if (!load.missing_windows.empty() &&
      (co_await fetch_layers(std::move(load.missing_windows), FetchPurpose::kQuery, is_needed))
          .has_asked) {
    load = co_await plan_load(keys, priority, is_needed);
  }
  trace.end_phase("fetch");
  trace.add_value("steps", load.step_count);
  Status status = co_await run_load(load);
  trace.end_phase("steps");
  TRAFMAT_CO_TRY(std::move(status));
  if (cancellation.is_ready()) {
    co_return Error{ErrorCode::kUnavailable, "the evaluation was cancelled"};
  }
  std::erase_if(load.layers, [](const LayerPtr& layer) { return layer->empty(); });
  co_return std::move(load.layers);
}

Task<Status> LayerLoader::prefetch_layers(std::vector<LayerKey> keys, KeyPredicate is_needed) {
  // Queries wait for the same ranges, and for this node's only request to each mirror.
  std::vector<LayerKey> gaps = store_.find_gaps(keys);
  co_await mirrors_.read_gaps(gaps, Priority::kQuery);
  // Queries wait for the open windows, and a fast feed's sealed one may expire before its turn.
  std::vector<LayerKey> open_keys = keys;
  for (LayerKey& key : open_keys) {
    key.range.begin = std::max(key.range.begin, align_to_window(key.range.end, kMaxLevel));
  }
  co_await fetch_layers(std::move(open_keys), FetchPurpose::kOwner, is_needed);
  co_await fetch_layers(keys, FetchPurpose::kOwner, is_needed);
  std::map<std::size_t, std::vector<LayerKey>> keys_by_group;
  for (const LayerKey& key : keys) {
    if (!store_.find_cover(key).gaps.empty()) {
      keys_by_group[loops_.get_group(key.feed)].push_back(key);
    }
  }
  const std::uint64_t concurrency = get_prefetch_concurrency(store_.get_owned_tiles());
  std::vector<Task<Status>> scans;
  scans.reserve(keys_by_group.size());
  for (auto& [group, group_keys] : keys_by_group) {
    scans.push_back(
        run_on(loops_.get_group_executor(group),
               scan_gaps(std::move(group_keys), is_needed, concurrency / keys_by_group.size())));
  }
  // An error that a further pass can overcome takes precedence.
  Status status;
  for (Status& result : co_await gather_results(std::move(scans))) {
    if (!result.ok() && (status.ok() || is_retryable(result.error().code))) {
      status = std::move(result);
    }
  }
  co_return status;
}

Task<FetchOutcome> LayerLoader::fetch_layers(std::vector<LayerKey> keys, FetchPurpose purpose,
                                             KeyPredicate is_needed) {
  return run_on(loops_.get_main_executor(),
                fetcher_.fetch_layers(std::move(keys), purpose, std::move(is_needed)));
}

Task<Status> LayerLoader::scan_gaps(std::vector<LayerKey> keys, KeyPredicate is_needed,
                                    std::uint64_t max_concurrency) {
  Load load{.priority = Priority::kBackgroundQuery,
            .max_concurrency = max_concurrency,
            .is_needed = std::move(is_needed)};
  for (const LayerKey& gap : store_.find_gaps(keys)) {
    plan_scans(gap, load);
  }
  const Status status = co_await run_load(load);
  if (load.data_loss) {
    spdlog::info("tile rebuild skipped lost windows: {}", load.data_loss->message);
  }
  co_return status;
}

void LayerLoader::cache_fragment(const LayerKey& key, const LayerPtr& layer,
                                 std::uint64_t generation) {
  if (key.range.end != align_to_window(key.range.end, kSplitLevel) &&
      generation >= store_.get_generation(key.feed) && key.tiles == store_.get_owned_tiles() &&
      !context_.memory.is_exceeded()) {
    tails_.insert_layer(key, layer);
  }
}

Task<LayerLoader::Load> LayerLoader::plan_load(const std::vector<LayerKey>& keys, Priority priority,
                                               KeyPredicate is_needed) {
  Load load{.priority = priority, .keeps_layers = true, .is_needed = std::move(is_needed)};
  for (const LayerKey& key : keys) {
    plan_key(key, load);
  }
  std::ranges::move(co_await mirrors_.read_gaps(load.gaps, priority),
                    std::back_inserter(load.layers));
  for (const LayerKey& gap : std::exchange(load.gaps, {})) {
    plan_missing_range(gap, load);
  }
  co_await decode_split_ranges(load);
  co_return load;
}

void LayerLoader::plan_key(const LayerKey& key, Load& load) {
  if (key.tiles.none()) {
    return;
  }
  const OffsetRange windows = get_whole_windows(key.range);
  LayerCover cover = store_.find_cover({key.feed, windows, key.tiles});
  std::ranges::move(cover.layers, std::back_inserter(load.layers));
  for (KeyedLayer& superset : cover.supersets) {
    load.add_step(std::move(superset));
  }
  for (const LayerKey& gap : cover.gaps) {
    plan_gap(gap, load);
  }
  plan_partial_window({key.feed, {key.range.begin, windows.begin}, key.tiles}, load);
  plan_partial_window({key.feed, {windows.end, key.range.end}, key.tiles}, load);
}

void LayerLoader::plan_partial_window(const LayerKey& key, Load& load) const {
  LayerCover cover = tails_.find_cover(key);
  const bool is_usable =
      cover.supersets.empty() && cover.layers.size() + cover.gaps.size() <= kMaxFragmentCount;
  if (!(is_usable && cover.gaps.empty()) && parts_.is_split(key.feed, key.range)) {
    // Reading a gap of large frames would decode about as much as reading all of `key`.
    load.gaps.push_back(key);
  } else if (is_usable && cover.gaps.size() <= 1) {
    // The open window of a slow feed grows by a small part between two cuts.
    std::ranges::move(cover.layers, std::back_inserter(load.layers));
    for (const LayerKey& gap : cover.gaps) {
      plan_scans(gap, load);
    }
  } else {
    plan_scans(key, load);
  }
}

// A step per feed would cost more on the event loops than the decoding does.
Task<> LayerLoader::decode_split_ranges(Load& load) {
  const std::vector<LayerKey> keys = std::exchange(load.split_ranges, {});
  std::uint64_t packet_count = 0;
  for (const LayerKey& key : keys) {
    packet_count += estimate_packet_count(key);
  }
  const auto is_whole = [](const LayerKey& key) {
    return get_whole_windows(key.range) == key.range;
  };
  std::vector<LayerPtr> layers(keys.size());
  if (!keys.empty() && packet_count <= scan_capacity_ &&
      compactor_.can_pin_bytes(packet_count * kBytesPerLink)) {
    const std::size_t job_count =
        std::min<std::size_t>(keys.size(), 1 + (packet_count / kDecodingJobPacketCount));
    const auto decode_ranges = [&](std::size_t job_index) {
      for (std::size_t index = job_index; index < keys.size() && check_not_cancelled();
           index += job_count) {
        const LayerKey& key = keys[index];
        LayerPtr layer = parts_.sum_cached_parts(key);
        layers[index] = layer && is_whole(key) && has_high_cardinality(key, *layer)
                            ? pack_layer(layer)
                            : std::move(layer);
      }
    };
    std::ignore = co_await unpinned_tail_packets_.run_task(
        packet_count, run_jobs(context_.workers, load.priority, job_count, decode_ranges),
        load.priority);
  }
  for (std::size_t index = 0; index < keys.size(); ++index) {
    const LayerKey& key = keys[index];
    if (!layers[index]) {
      if (is_whole(key)) {
        load.missing_windows.push_back(key);
      }
      plan_scans(key, load);
    } else if (is_whole(key)) {
      load.layers.push_back(compactor_.add_layer(key, std::move(layers[index])));
    } else if (key.range.end != align_to_window(key.range.end, kMinLevel)) {
      // The open windows of all levels end with the same range.
      load.layers.push_back(tails_.insert_layer(key, std::move(layers[index])));
    } else {
      load.layers.push_back(charge_layer(context_.memory, std::move(layers[index])));
    }
  }
}

void LayerLoader::plan_gap(const LayerKey& gap, Load& load) const {
  std::vector<LayerKey> uncached_keys;
  for (std::uint64_t index = gap.range.begin >> kSplitLevel; index < gap.range.end >> kSplitLevel;
       ++index) {
    const OffsetRange window = get_window_range(kSplitLevel, index);
    const TileSet cached_tiles = deliveries_.find_window(gap.feed, window).tiles & gap.tiles;
    if (cached_tiles.any()) {
      load.add_step({{gap.feed, window, cached_tiles}, nullptr});
    }
    if (cached_tiles != gap.tiles) {
      append_key(uncached_keys, {gap.feed, window, gap.tiles & ~cached_tiles});
    }
  }
  std::ranges::copy(uncached_keys, std::back_inserter(load.gaps));
}

void LayerLoader::plan_missing_range(const LayerKey& key, Load& load) const {
  // A stored layer that spans the boundary of such a window would prevent its merge.
  if (get_whole_windows(key.range) != key.range ||
      (key.range.begin >> kMaxScanLevel == (key.range.end - 1) >> kMaxScanLevel &&
       parts_.is_split(key.feed, key.range))) {
    load.split_ranges.push_back(key);
  } else {
    load.missing_windows.push_back(key);
    plan_scans(key, load);
  }
}

void LayerLoader::plan_scans(const LayerKey& gap, Load& load) const {
  const int capacity_level =
      static_cast<int>(std::bit_width(get_cluster_scan_capacity(config_, context_.memory))) - 1;
  const int level = std::clamp(capacity_level, kSplitLevel, kMaxScanLevel);
  // Such a step, and the parts that it reads, have at most half of the scan capacity, because the
  // volumes can double their size.
  const std::size_t tile_count = std::max(gap.tiles.count(), store_.get_owned_tiles().count());
  const int split_level = std::clamp<int>(
      std::min(capacity_level - 1, kMaxScanLevel) + std::bit_width(kTileCount / tile_count) - 1,
      level, kMaxSplitScanLevel);
  load.unsplit_packet_count += parts_.is_split(gap.feed, gap.range) ? 0 : gap.range.size();
  for (OffsetRange remainder = gap.range; !remainder.empty();) {
    const auto get_prefix = [&](int prefix_level) {
      return intersect_ranges(remainder,
                              get_window_range(prefix_level, remainder.begin >> prefix_level));
    };
    OffsetRange range = get_prefix(split_level);
    // A standby lacks only parts of such a window, which cuts of several levels share in small
    // steps.
    const bool is_whole = gap.range.contains(
        get_window_range(kMaxSplitScanLevel, remainder.begin >> kMaxSplitScanLevel));
    if (!is_whole || range.size() <= get_window_size(level) || !parts_.is_split(gap.feed, range)) {
      range = get_prefix(level);
    }
    load.add_step({{gap.feed, range, gap.tiles}, nullptr});
    remainder.begin = range.end;
  }
}

// Unless the layers are compact and the budget has room, all loads together read as much as one.
std::uint64_t LayerLoader::get_read_weight(const LayerKey& key) const {
  const bool has_room = is_compact_.at(key.feed) && !context_.memory.is_exceeded();
  return estimate_packet_count(key) * (has_room ? 1 : kMaxReadingLoadCount);
}

void LayerLoader::record_read_size(const LayerKey& key, const Layer& layer) {
  is_compact_.at(key.feed) =
      !layer.get_volume() || layer.get_memory_bytes() <= estimate_packet_count(key) * kBytesPerLink;
}

Task<Status> LayerLoader::run_load(Load& load) {
  const std::uint64_t small_step_count = std::min(
      kMaxConcurrentSmallSteps, kMinConcurrentPacketCount * load.step_count /
                                    (1 + load.step_packet_count + load.unsplit_packet_count));
  const std::uint64_t concurrency = std::min(
      {1 + get_cluster_scan_capacity(config_, context_.memory) / load.max_step_packet_count,
       std::max(load.max_concurrency, small_step_count), load.step_count});
  std::vector<Task<Status>> runners;
  std::generate_n(std::back_inserter(runners), concurrency, [&] { return run_steps(load); });
  for (const Status& status : co_await gather_results(std::move(runners))) {
    TRAFMAT_CO_TRY(status);
  }
  co_return Status{};
}

Task<Status> LayerLoader::run_steps(Load& load) {
  Status status;
  while (Load::FeedSteps* const feed = load.choose_feed()) {
    TRAFMAT_CO_TRY(check_not_cancelled());
    // Newest first: small windows recover soonest, and all owners ask for a range while it is
    // cached.
    KeyedLayer step = feed->pop_step();
    if (step.layer) {
      step.key.stamp = load.stamp;
    }
    if (!load.is_needed(step.key)) {
      continue;
    }
    ++feed->running_count;
    Result<LayerPtr> layer = co_await run_step(step, load);
    --feed->running_count;
    if (!load.is_needed(step.key)) {
      continue;
    }
    if (layer.ok() && load.keeps_layers && is_spilled(*layer)) {
      load.index_bytes += (*layer)->get_memory_bytes();
      if (load.index_bytes > get_max_index_bytes(context_.memory)) {
        layer = make_error(ErrorCode::kTooLarge,
                           "the indexes of the cut's spilled layers exceed max_index_bytes={}; "
                           "select fewer packets, or raise memory_limit",
                           get_max_index_bytes(context_.memory));
      }
    }
    if (!layer.ok() && layer.error().code == ErrorCode::kDataLoss && !load.keeps_layers) {
      load.data_loss = layer.error();
    } else if (!layer.ok()) {
      status = layer.error();
      // A prefetch continues with the other feeds.
      for (auto& [id, other] : load.feeds) {
        if (load.keeps_layers || &other == feed) {
          other.pending.clear();
        }
      }
    } else if (load.keeps_layers) {
      load.layers.push_back(std::move(*layer));
    }
  }
  co_return status;
}

// Retries, because a feed is unreadable during a takeover, and another load may abandon the step.
Task<Result<LayerPtr>> LayerLoader::run_step(const KeyedLayer& step, const Load& load) {
  for (int attempt_count = 1;; ++attempt_count) {
    Result<LayerPtr> layer = co_await running_steps_.run_task(step.key, produce_layer(step, load));
    if (layer.ok() || layer.error().code != ErrorCode::kUnavailable ||
        attempt_count == kMaxAttemptCount || !load.is_needed(step.key)) {
      co_return layer;
    }
    co_await sleep_for(kRetryDelay);
  }
}

Task<Result<LayerPtr>> LayerLoader::produce_layer(KeyedLayer step, const Load& load) {
  const Priority priority = load.priority;
  const LayerKey& key = step.key;
  if (LayerPtr stored = store_.find_layer(key)) {
    co_return stored;
  }
  if (LayerPtr cached = tails_.find_layer(key)) {
    co_return cached;
  }
  LayerPtr layer;
  if (step.layer) {
    const SumOptions options{.tiles = key.tiles, .packs_result = step.layer->is_packed()};
    TRAFMAT_CO_ASSIGN(layer,
                      co_await sum_in_parallel(context_.workers, priority, {step.layer}, options));
  } else if (const CachedWindow cached = deliveries_.find_window(key.feed, key.range);
             is_subset(key.tiles, cached.tiles)) {
    const auto decode_window = [&]() -> Result<LayerPtr> {
      TRAFMAT_ASSIGN(const LayerPtr decoded, decode_layer(cached.encoded_layer.span()));
      return cached.tiles == key.tiles ? decoded : filter_layer(decoded, key.tiles);
    };
    if (cached.encoded_layer.size() < kMinWorkerEncodedBytes) {
      TRAFMAT_CO_ASSIGN(layer, decode_window());
    } else {
      TRAFMAT_CO_ASSIGN(layer, co_await context_.workers.run(priority, decode_window));
    }
    if (compactor_.can_pin_layer(*layer)) {
      co_return charge_layer(context_.memory, std::move(layer));
    }
  } else if (get_whole_windows(key.range) == key.range) {
    co_return co_await unstored_packets_.run_task(get_read_weight(key),
                                                  read_and_pin_windows(key, load), priority);
  } else {
    co_return co_await unpinned_tail_packets_.run_task(get_read_weight(key),
                                                       read_and_pin_tail(key, load), priority);
  }
  co_return co_await compactor_.add_pinned_layer(key, std::move(layer), priority);
}

Task<Result<LayerPtr>> LayerLoader::read_and_pin_windows(LayerKey key, const Load& load) {
  TRAFMAT_CO_ASSIGN(LayerPtr layer, co_await read_layer(key, load));
  record_read_size(key, *layer);
  co_return co_await compactor_.add_pinned_layer(key, std::move(layer), load.priority);
}

Task<Result<LayerPtr>> LayerLoader::read_and_pin_tail(LayerKey key, const Load& load) {
  TRAFMAT_CO_TRY(check_not_cancelled());
  TRAFMAT_CO_ASSIGN(LayerPtr layer, co_await read_layer(key, load));
  record_read_size(key, *layer);
  // The open windows of all levels end with the same range.
  if (!key.tiles.all() && compactor_.can_pin_layer(*layer)) {
    co_return tails_.insert_layer(key, std::move(layer));
  }
  co_return co_await compactor_.pin_layer(std::move(layer), load.priority);
}

Task<Result<LayerPtr>> LayerLoader::read_layer(LayerKey key, const Load& load) {
  KeyedLayer own = co_await parts_.read_own_tiles(key, load.priority);
  key.tiles &= ~own.key.tiles;
  if (key.tiles.none()) {
    co_return own.layer;
  }
  if (own.layer) {
    own.layer = charge_layer(context_.memory, std::move(own.layer));
  }
  Task<Result<LayerPtr>> scan =
      is_small_scan(key.range)
          ? requested_small_scans_.run_task(1, fetch_if_needed(key, load), load.priority)
          : requested_packets_.run_task(std::min(key.range.size(), get_window_size(kMaxScanLevel)),
                                        fetch_if_needed(key, load), load.priority);
  TRAFMAT_CO_ASSIGN(const LayerPtr scanned, co_await std::move(scan));
  if (!own.layer) {
    co_return scanned;
  }
  co_return co_await sum_in_parallel(context_.workers, load.priority, {own.layer, scanned});
}

Task<Result<LayerPtr>> LayerLoader::fetch_if_needed(LayerKey key, const Load& load) {
  TRAFMAT_CO_TRY(check_not_cancelled());
  if (!load.is_needed(key)) {
    co_return Error{ErrorCode::kUnavailable, "the scan is no longer needed"};
  }
  co_return co_await scans_.fetch_layer(key, load.priority);
}

}  // namespace trafmat
