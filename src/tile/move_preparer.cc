#include "tile/move_preparer.h"

#include <utility>

namespace trafmat {
namespace {

// Each pass copies what arrived during the previous one. The rest is copied after the move.
constexpr int kMaxPassCount = 3;
constexpr Duration kCatchUpInterval = std::chrono::milliseconds(300);

}  // namespace

MovePreparer::MovePreparer(Executor executor, ClusterView& cluster, LayerStore& store,
                           HandoffClient& handoffs)
    : executor_(std::move(executor)), cluster_(cluster), store_(store), handoffs_(handoffs) {
  cluster_.set_prepared_tiles({});
}

void MovePreparer::apply_placement(const Placement& placement) {
  const TileSet tiles = placement.get_planned_tiles(cluster_.get_node_id());
  if (std::exchange(planned_tiles_, tiles) != tiles && !std::exchange(is_running_, true)) {
    spawn_task(executor_, prepare_planned_tiles());
  }
}

Task<> MovePreparer::prepare_planned_tiles() {
  // Copying continues until the tiles move, because other receivers may need much longer.
  while (planned_tiles_.any()) {
    const TileSet tiles = planned_tiles_;
    co_await copy_required_layers(tiles);
    cluster_.set_prepared_tiles(tiles);
    co_await sleep_for(kCatchUpInterval);
  }
  cluster_.set_prepared_tiles({});
  is_running_ = false;
}

// After a failure, the tiles move anyway and are rebuilt from the log.
Task<> MovePreparer::copy_required_layers(TileSet tiles) {
  for (int pass = 0; pass < kMaxPassCount && tiles == planned_tiles_; ++pass) {
    const Result<std::vector<LayerKey>> keys = co_await handoffs_.list_required_keys(tiles);
    if (!keys.ok() ||
        !co_await handoffs_.copy_layers(store_.find_gaps(*keys), Priority::kBackgroundQuery)) {
      break;
    }
  }
}

}  // namespace trafmat
