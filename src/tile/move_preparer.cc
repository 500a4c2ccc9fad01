#include "tile/move_preparer.h"

#include <map>
#include <utility>
#include <vector>

namespace trafmat {
namespace {

constexpr Duration kCheckInterval = std::chrono::milliseconds(250);
// The feeds' rates are observed for this long before anything is copied.
constexpr Duration kMinObservationTime = std::chrono::milliseconds(1500);
constexpr Duration kMaxCopyDelay = std::chrono::seconds(10);

}  // namespace

MovePreparer::MovePreparer(const TileConfig& config, Executor executor, ClusterView& cluster,
                           LayerStore& store, const TileOwner& owner, HandoffClient& handoffs)
    : config_(config),
      executor_(std::move(executor)),
      cluster_(cluster),
      store_(store),
      owner_(owner),
      handoffs_(handoffs) {
  cluster_.set_prepared_tiles({});
}

void MovePreparer::apply_placement(const Placement& placement) {
  planned_tiles_ = placement.get_planned_tiles(cluster_.get_node_id());
  store_.set_planned_tiles(planned_tiles_);
  if (planned_tiles_.any() && !std::exchange(is_running_, true)) {
    spawn_task(executor_, prepare_planned_tiles());
  }
}

Task<> MovePreparer::prepare_planned_tiles() {
  while (planned_tiles_.any()) {
    co_await collect_required_layers(planned_tiles_);
    cluster_.set_prepared_tiles({});
  }
  is_running_ = false;
}

Task<> MovePreparer::collect_required_layers(TileSet tiles) {
  co_await sleep_for(2 *
                     kCheckInterval);  // A node without tiles first learns where the feeds stand.
  const TimePoint start_time = Clock::now();
  std::map<FeedId, std::uint64_t> start_ends;
  TimePoint next_copy_time = start_time;
  for (; tiles == planned_tiles_; co_await sleep_for(kCheckInterval)) {
    const Cut ranges = owner_.list_required_ranges();
    for (const auto& [feed, range] : ranges) {
      start_ends.try_emplace(feed, range.end);
    }
    const Duration elapsed = Clock::now() - start_time;
    if (elapsed < kMinObservationTime && !ranges.empty()) {
      continue;
    }
    std::vector<LayerKey> required_keys;
    std::vector<LayerKey>
        lasting_keys;  // Expected to be still required after the turnover timeout.
    for (const auto& [feed, range] : ranges) {
      const double growth = static_cast<double>(range.end - start_ends[feed]) *
                            to_seconds(std::max(config_.turnover_timeout, elapsed)) /
                            to_seconds(elapsed);
      const std::uint64_t lasting_begin =
          get_newest_window_begin(start_ends[feed] + static_cast<std::uint64_t>(growth), kMaxLevel);
      required_keys.push_back({feed, range, tiles});
      lasting_keys.push_back({feed, intersect_ranges(range, {lasting_begin, range.end}), tiles});
    }
    // After a failed copy the tiles move anyway, and are rebuilt from the log.
    const std::vector<LayerKey> lasting_gaps = store_.find_gaps(lasting_keys);
    const bool awaits_turnover = store_.find_gaps(required_keys) != lasting_gaps;
    if (Clock::now() >= next_copy_time) {
      co_await handoffs_.copy_layers(lasting_gaps, Priority::kBackgroundQuery);
      // A donor that lacks layers is rebuilding them, and frequent requests would slow it down.
      if (!store_.find_gaps(lasting_gaps).empty()) {
        next_copy_time = Clock::now() + std::min((Clock::now() - start_time) / 2, kMaxCopyDelay);
      }
    }
    if (!awaits_turnover) {
      cluster_.set_prepared_tiles(tiles);
    }
  }
}

}  // namespace trafmat
