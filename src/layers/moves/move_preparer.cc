#include "layers/moves/move_preparer.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace trafmat {
namespace {

constexpr Duration kCheckInterval = std::chrono::milliseconds(250);
constexpr Duration kMaxCopyDelay = std::chrono::seconds(10);

}  // namespace

MovePreparer::MovePreparer(Executor executor, ClusterView& cluster, LayerStore& store,
                           const TileOwner& owner, HandoffClient& handoffs)
    : executor_(std::move(executor)),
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
    co_await collect_open_windows(planned_tiles_);
    cluster_.set_prepared_tiles({});
  }
  is_running_ = false;
}

Task<> MovePreparer::collect_open_windows(TileSet tiles) {
  const TimePoint start_time = Clock::now();
  // A node without tiles first learns where the feeds stand.
  Duration delay = 2 * kCheckInterval;
  for (co_await sleep_for(delay); tiles == planned_tiles_; co_await sleep_for(delay)) {
    std::vector<LayerKey> keys;
    // The donor still answers cuts of sealed windows, so those are copied once it has been
    // relieved.
    for (const auto& [feed, range] : owner_.list_required_ranges()) {
      keys.push_back({feed, {align_to_window(range.end, kMaxLevel), range.end}, tiles});
    }
    const std::vector<LayerKey> gaps = store_.find_gaps(keys);
    co_await handoffs_.copy_layers(gaps, [&](const LayerKey&) { return tiles == planned_tiles_; });
    // After a failed copy the tiles move anyway, and are rebuilt from the log.
    cluster_.set_prepared_tiles(tiles);
    // A donor that lacks layers is rebuilding them, and frequent requests would slow it down.
    delay = store_.find_gaps(gaps).empty()
                ? kCheckInterval
                : std::min((Clock::now() - start_time) / 2, kMaxCopyDelay);
  }
}

}  // namespace trafmat
