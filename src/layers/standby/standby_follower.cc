#include "layers/standby/standby_follower.h"

#include <algorithm>
#include <functional>
#include <iterator>
#include <ranges>
#include <utility>

#include "control/placement/standby_assignment.h"

namespace trafmat {
namespace {

// After a gain of tiles, a node without tiles first learns where the feeds stand, and the queries
// about a failed node's tiles go first.
constexpr Duration kCheckInterval = std::chrono::milliseconds(500);
constexpr Duration kCellCheckInterval = std::chrono::seconds(3);
// A holder that lacks layers is rebuilding them, and frequent requests would slow it down.
constexpr Duration kMaxRetryDelay = std::chrono::seconds(4);
// A planned owner fetches layers as background work for this long.
constexpr Duration kBackgroundFetchTime = std::chrono::seconds(5);
// A pushed layer takes up to this many times its encoded size while it is decoded and packed.
constexpr std::size_t kDecodedSizeFactor = 2;

}  // namespace

void StandbyFollower::Subscription::set_tiles(const TileSet& new_tiles) {
  if (!is_subset(new_tiles, std::exchange(tiles, new_tiles))) {
    progress.clear();
    ++gain_count;
    gain_time = Clock::now();
    is_current = false;
  } else if (tiles.none()) {
    is_current = true;
  }
}

std::uint64_t StandbyFollower::Subscription::find_earlier_end(FeedId feed, Duration age) const {
  for (const auto& [time, cut] : std::views::reverse(positions)) {
    if (time + age <= positions.back().first) {
      const auto entry = std::ranges::lower_bound(cut, feed, {}, &FeedRange::feed);
      return entry != cut.end() && entry->feed == feed ? entry->range.end : 0;
    }
  }
  return 0;
}

StandbyFollower::StandbyFollower(ServiceContext& context, const TileConfig& config,
                                 Executor executor, ClusterView& cluster, LayerStore& store,
                                 const TileOwner& owner, LayerTransfer& transfer,
                                 LayerFetcher& fetcher, MirrorReader& mirrors)
    : context_(context),
      config_(config),
      executor_(std::move(executor)),
      cluster_(cluster),
      store_(store),
      owner_(owner),
      transfer_(transfer),
      fetcher_(fetcher),
      mirrors_(mirrors) {
  cluster_.set_prepared_tiles({});
  cluster.get_rpc_server().register_handler(
      kLayerPushMethod, executor_,
      [this](RpcRequest<wire::LayerBatch> request) { return handle_push(std::move(request)); });
}

void StandbyFollower::start() {
  spawn_task(executor_, follow_tiles(standby_));
  spawn_task(executor_, follow_tiles(planned_));
}

void StandbyFollower::apply_placement(const Placement& placement) {
  const NodeId node = cluster_.get_node_id();
  planned_.set_tiles(placement.get_planned_tiles(node));
  standby_.set_tiles(config_.has_standbys() ? placement.get_standby_tiles(node) : TileSet());
  store_.set_standby_tiles(standby_.tiles | planned_.tiles);
  if (planned_.tiles.none()) {
    cluster_.set_prepared_tiles({});
  }
  placement_version_ = placement.version;
  placement_applied_.notify_all();
}

bool StandbyFollower::is_current(std::uint64_t version) const {
  return placement_version_ >= version && standby_.is_current && planned_.is_current;
}

Task<> StandbyFollower::follow_tiles(Subscription& subscription) {
  for (Duration delay = kCheckInterval;;) {
    while (subscription.tiles.none()) {
      co_await placement_applied_.wait();
    }
    const std::uint64_t gain_count = subscription.gain_count;
    // With cells, a fetch takes a request to each of many owners, for few links.
    co_await sleep_for(&subscription == &standby_ && cluster_.get_placement()->has_cells()
                           ? std::max(delay, kCellCheckInterval)
                           : delay);
    if (gain_count != subscription.gain_count) {
      delay = kCheckInterval;
      continue;
    }
    const TileSet tiles = subscription.tiles;
    const Cut due_ranges = list_due_ranges(subscription);
    std::vector<LayerKey> keys;
    for (const FeedRange& due : due_ranges) {
      std::ranges::move(find_gaps(due, tiles), std::back_inserter(keys));
    }
    const auto is_needed = [&](const LayerKey& key) {
      return store_.has_standby_room() && (key.tiles & subscription.tiles).any() &&
             owner_.is_required(key);
    };
    const FetchOutcome outcome =
        co_await (&subscription == &planned_ ? fetch_planned_layers(std::move(keys), is_needed)
                                             : fetch_standby_layers(std::move(keys), is_needed));
    // After a failed fetch the tiles move anyway, and are rebuilt from the log.
    if (&subscription == &planned_) {
      cluster_.set_prepared_tiles(tiles & planned_.tiles);
    }
    if (gain_count != subscription.gain_count) {
      delay = kCheckInterval;
      continue;
    }
    bool is_current = true;
    for (const FeedRange& due : due_ranges) {
      if (outcome.is_temporary && std::ranges::any_of(find_gaps(due, tiles), is_needed)) {
        is_current = false;
      } else {
        subscription.progress[due.feed] = {store_.get_generation(due.feed), due.range.end};
      }
    }
    subscription.is_current = is_current;
    delay = is_current ? kCheckInterval : std::min(2 * delay, kMaxRetryDelay);
  }
}

Task<FetchOutcome> StandbyFollower::fetch_standby_layers(std::vector<LayerKey> keys,
                                                         KeyPredicate is_needed) {
  // An owner that has missed a push is late, and each standby's fetch would cost it more.
  if (standby_.is_current) {
    std::erase_if(keys, std::not_fn(is_needed));
    // Shards may be waiting for this node's only request to each mirror.
    co_await mirrors_.read_gaps(keys, Priority::kQuery);
  }
  co_return co_await fetcher_.fetch_layers(std::move(keys), FetchPurpose::kStandby, is_needed);
}

Task<FetchOutcome> StandbyFollower::fetch_planned_layers(std::vector<LayerKey> keys,
                                                         KeyPredicate is_needed) {
  const PlacementPtr placement = cluster_.get_placement();
  const NodeInfo* const self = placement->find_node(cluster_.get_node_id());
  TileSet relief_tiles;
  for (const auto& [tile, receiver] : placement->planned_tiles) {
    relief_tiles[tile] = self != nullptr && receiver == self->id &&
                         placement->find_node(placement->tile_owners[tile])->capacity_percent <
                             self->capacity_percent;
  }
  // Such a donor would take seconds to copy all its layers.
  if (relief_tiles.any() && config_.has_standbys()) {
    std::vector<LayerKey> relief_keys = keys;
    for (LayerKey& key : relief_keys) {
      key.tiles &= relief_tiles;
    }
    co_await fetcher_.fetch_layers(std::move(relief_keys), FetchPurpose::kRelief, is_needed);
  }
  // Its mirror has what its standbys lack.
  if (config_.has_mirrors() && !choose_mirrors(*placement).empty()) {
    for (LayerKey& key : keys) {
      key.tiles &= ~relief_tiles;
    }
    relief_tiles.reset();
  }
  const TimePoint deadline =
      planned_.gain_time + (relief_tiles.any() ? Duration() : kBackgroundFetchTime);
  const FetchOutcome outcome = co_await fetcher_.fetch_layers(
      keys, FetchPurpose::kStandby,
      [&](const LayerKey& key) { return Clock::now() < deadline && is_needed(key); });
  if (Clock::now() < deadline) {
    co_return outcome;
  }
  co_return co_await fetcher_.fetch_layers(std::move(keys), FetchPurpose::kOwner, is_needed);
}

Cut StandbyFollower::list_due_ranges(Subscription& subscription) {
  const Duration max_age = config_.max_standby_age + config_.max_push_delay;
  auto& positions = subscription.positions;
  positions.emplace_back(Clock::now(), owner_.list_required_ranges());
  while (positions.size() > 1 && positions[1].first + max_age <= positions.back().first) {
    positions.pop_front();
  }
  Cut due_ranges;
  for (const auto& [feed, range] : positions.back().second) {
    const std::uint64_t generation = store_.get_generation(feed);
    // The owners push a feed that starts while this node follows them.
    if (subscription.is_current) {
      subscription.progress.try_emplace(feed, Progress{generation, 0});
    }
    const auto progress = subscription.progress.find(feed);
    if (progress == subscription.progress.end() || progress->second.generation != generation) {
      due_ranges.push_back({feed, range});
      continue;
    }
    const OffsetRange due_range{
        std::max(range.begin, progress->second.valid_end),
        std::max(align_to_window(subscription.find_earlier_end(feed, config_.max_push_delay),
                                 config_.get_push_level()),
                 subscription.find_earlier_end(feed, max_age))};
    if (due_range.begin < due_range.end && due_range.end <= range.end) {
      due_ranges.push_back({feed, due_range});
    }
  }
  return due_ranges;
}

std::vector<LayerKey> StandbyFollower::find_gaps(const FeedRange& due, const TileSet& tiles) {
  // A pushed layer may extend beyond either end of the range.
  const std::uint64_t size = get_window_size(config_.cascade_levels.back());
  const OffsetRange windows{due.range.begin / size * size, round_up(due.range.end, size)};
  std::vector<LayerKey> gaps = store_.find_cover({due.feed, windows, tiles}).gaps;
  for (LayerKey& gap : gaps) {
    gap.range = intersect_ranges(gap.range, due.range);
  }
  std::erase_if(gaps, [](const LayerKey& gap) { return gap.range.empty(); });
  return gaps;
}

Task<RpcResult<wire::LayerPushResponse>> StandbyFollower::handle_push(
    RpcRequest<wire::LayerBatch> request) {
  LayerBatch batch{std::move(request.message), std::move(request.attachments)};
  std::optional<MemoryReservation> reservation;
  if (store_.has_standby_room()) {
    reservation = context_.memory.try_borrow(kDecodedSizeFactor * batch.count_bytes());
  }
  if (reservation) {
    TRAFMAT_CO_TRY(co_await transfer_.store_batch(std::move(batch), Priority::kBackgroundQuery));
  }
  wire::LayerPushResponse response;
  response.set_lacks_memory(!reservation);
  co_return response;
}

}  // namespace trafmat
