#include "layers/standby/standby_pusher.h"

#include <algorithm>
#include <iterator>
#include <utility>

namespace trafmat {
namespace {

constexpr Priority kPriority = Priority::kBackgroundQuery;
constexpr Duration kRoundInterval = std::chrono::milliseconds(100);
// With cells, a node has few tiles, so more layers share a request.
constexpr Duration kCellRoundInterval = std::chrono::seconds(1);
// The next round waits this long for a receiver, and then goes on without it.
constexpr Duration kMaxRoundDelay = std::chrono::seconds(1);
constexpr Duration kPushTimeout = std::chrono::seconds(10);
// For this long, a receiver that lacks memory gets no layers.
constexpr Duration kRefusalPeriod = std::chrono::seconds(5);

// The encoded layers of a round take about 1% of the budget.
std::uint64_t get_max_round_link_count(const MemoryBudget& memory) {
  return std::min<std::uint64_t>(memory.get_cluster_limit_bytes() / 512, std::uint64_t{1} << 22);
}

// A receiver reads a whole request before it can refuse it, and a larger node merges larger layers.
std::uint64_t get_max_piece_link_count(const MemoryBudget& memory) {
  return memory.get_cluster_limit_bytes() / 4 / kBytesPerLink;
}

}  // namespace

StandbyPusher::StandbyPusher(ServiceContext& context, const TileConfig& config,
                             ClusterView& cluster, LayerStore& store, const Compactor& compactor,
                             const TileOwner& owner, LayerTransfer& transfer)
    : context_(context),
      config_(config),
      cluster_(cluster),
      store_(store),
      compactor_(compactor),
      owner_(owner),
      transfer_(transfer),
      round_interval_(kRoundInterval),
      pushed_bytes_(context.metrics.get_counter("tile_standby_sent_bytes_total",
                                                "Bytes of layers pushed to standbys.")),
      skipped_pushes_(context.metrics.get_counter(
          "tile_standby_skipped_pushes_total",
          "Pushes that a standby missed because it was late or lacked memory.")) {}

void StandbyPusher::apply_placement(const Placement& placement) {
  round_interval_ = placement.has_cells() ? kCellRoundInterval : kRoundInterval;
  owned_tiles_ = placement.get_owned_tiles(cluster_.get_node_id());
  standbys_ = config_.has_standbys() ? placement.split_by_standby(owned_tiles_) : Receivers();
  standbys_.erase(kNoNode);
  planned_owners_.clear();
  for (const auto& [tile, receiver] : placement.planned_tiles) {
    if (owned_tiles_[tile] && !(standbys_.contains(receiver) && standbys_[receiver][tile])) {
      planned_owners_[receiver].set(tile);
    }
  }
}

Task<> StandbyPusher::run_rounds() {
  const Executor executor = co_await asio::this_coro::executor;
  while (true) {
    std::vector<LayerPiece> pieces = take_due_pieces();
    if (pieces.empty()) {
      co_await sleep_for(round_interval_);
      continue;
    }
    const TimePoint start_time = Clock::now();
    std::map<NodeId, LayerBatch> batches;
    co_await encode_pieces(pieces, standbys_, batches);
    co_await encode_pieces(pieces, planned_owners_, batches);
    pieces.clear();
    std::vector<Future<bool>> pushes;
    for (auto& [node, batch] : batches) {
      if (batch.message.layers_size() > 0) {
        pushes.push_back(start_task(executor, push_batch(node, std::move(batch))));
      }
    }
    const TimePoint deadline = Clock::now() + kMaxRoundDelay;
    for (const Future<bool>& push : pushes) {
      co_await push.wait_until(deadline);
    }
    // Layers that seal meanwhile share their requests.
    if (next_feed_ == 0) {
      co_await sleep_for(start_time + round_interval_ - Clock::now());
    }
  }
}

std::vector<LayerPiece> StandbyPusher::take_due_pieces() {
  std::vector<LayerPiece> pieces;
  const std::uint64_t max_link_count = get_max_round_link_count(context_.memory);
  std::uint64_t link_count = 0;
  Cut ranges = owner_.list_required_ranges();
  std::ranges::rotate(
      ranges, std::ranges::lower_bound(ranges, std::exchange(next_feed_, 0), {}, &FeedRange::feed));
  for (const auto& [feed, range] : ranges) {
    if (link_count >= max_link_count) {
      next_feed_ = feed;
      break;
    }
    const std::uint64_t generation = store_.get_generation(feed);
    Feed& state = feeds_[feed];
    state = state.generation == generation ? state : Feed{generation};
    if ((standbys_.empty() && planned_owners_.empty()) || !store_.has_standby_room()) {
      // A standby that has memory for these windows fetches them.
      state.pushed_end = align_to_window(range.end, config_.get_push_level());
      continue;
    }
    state.pushed_end = std::max(state.pushed_end, range.begin);
    const LayerKey key{
        feed, {state.pushed_end, find_due_end(feed, range.end, state)}, owned_tiles_};
    if (key.range.empty() || compactor_.has_pending_merge(key) ||
        (owner_.is_rebuilding() && !store_.find_cover(key).gaps.empty())) {
      continue;
    }
    state.pushed_end = key.range.end;
    state.pending_time.reset();
    std::vector<LayerPiece> due = transfer_.list_pieces(key, /*accepts_larger_layers=*/true);
    std::ranges::sort(due, {}, [](const LayerPiece& piece) { return piece.key.range; });
    std::uint64_t taken_end = key.range.begin;
    for (LayerPiece& piece : due) {
      if (link_count >= max_link_count && piece.key.range.begin >= taken_end) {
        state.pushed_end = taken_end;
        break;
      }
      taken_end = std::max(taken_end, piece.key.range.end);
      if (piece.link_count <= get_max_piece_link_count(context_.memory)) {
        link_count += piece.link_count;
        pieces.push_back(std::move(piece));
      }
    }
  }
  return pieces;
}

// With cells, the slow feeds of a node are due together, at times that differ between the nodes.
TimePoint StandbyPusher::get_push_time(TimePoint pending_time) const {
  const PlacementPtr placement = cluster_.get_placement();
  const Duration age = config_.max_standby_age;
  if (!placement->has_cells() || age <= Duration::zero()) {
    return pending_time + age;
  }
  const Duration phase = age * cluster_.get_node_id() / std::ssize(placement->nodes);
  return pending_time + age - ((pending_time.time_since_epoch() + phase) % age);
}

std::uint64_t StandbyPusher::find_due_end(FeedId feed, std::uint64_t valid_end, Feed& state) {
  if (valid_end <= state.pushed_end) {
    return state.pushed_end;
  }
  const TimePoint now = Clock::now();
  state.pending_time = state.pending_time.value_or(now);
  const bool is_overdue = now >= get_push_time(*state.pending_time);
  const std::uint64_t sealed_end = align_to_window(valid_end, config_.get_push_level());
  if (sealed_end > state.pushed_end) {
    return sealed_end;
  }
  const int first_level = config_.cascade_levels.front();
  const std::uint64_t merged_end = align_to_window(valid_end, first_level);
  if (merged_end > state.pushed_end) {
    const LayerKey window{feed, get_window_range(first_level, (merged_end >> first_level) - 1),
                          owned_tiles_};
    return is_overdue || has_flat_window(window, state) ? merged_end : state.pushed_end;
  }
  return is_overdue ? valid_end : state.pushed_end;
}

bool StandbyPusher::has_flat_window(const LayerKey& window, Feed& state) {
  if (state.checked_end != window.range.end && !compactor_.has_pending_merge(window)) {
    state.checked_end = window.range.end;
    state.is_flat = std::ranges::any_of(store_.find_cover(window).layers, is_flat_or_spilled);
  }
  return state.checked_end == window.range.end && state.is_flat;
}

Task<> StandbyPusher::encode_pieces(const std::vector<LayerPiece>& pieces, Receivers receivers,
                                    std::map<NodeId, LayerBatch>& batches) {
  std::vector<NodeId> nodes;
  std::vector<TileSet> tile_sets;
  for (const auto& [node, tiles] : receivers) {
    if (Clock::now() < skip_end_times_[node]) {
      skipped_pushes_.Increment();
    } else {
      nodes.push_back(node);
      tile_sets.push_back(tiles);
    }
  }
  std::vector<Task<Result<std::vector<LayerBatch>>>> tasks;
  for (std::size_t index = 0; index < pieces.size() && !nodes.empty(); ++index) {
    tasks.push_back(transfer_.encode_piece(pieces[index], tile_sets, kPriority));
  }
  for (Result<std::vector<LayerBatch>>& encoded : co_await gather_results(std::move(tasks))) {
    for (std::size_t index = 0; encoded.ok() && index < nodes.size(); ++index) {
      batches[nodes[index]].append_batch(std::move((*encoded)[index]));
    }
  }
}

Task<bool> StandbyPusher::push_batch(NodeId node, LayerBatch batch) {
  skip_end_times_[node] = TimePoint::max();
  const std::size_t byte_count = batch.count_bytes();
  const auto response = co_await cluster_.call(node, kLayerPushMethod, batch.message,
                                               {.timeout = kPushTimeout,
                                                .attachments = std::move(batch.attachments),
                                                .connection_index = kScanConnectionIndex});
  const bool is_refused = response.ok() && response->message.lacks_memory();
  skip_end_times_[node] = Clock::now() + (is_refused ? kRefusalPeriod : Duration::zero());
  pushed_bytes_.Increment(static_cast<double>(byte_count));
  skipped_pushes_.Increment(is_refused || !response.ok() ? 1 : 0);
  co_return response.ok();
}

}  // namespace trafmat
