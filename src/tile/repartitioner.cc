#include "tile/repartitioner.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "tile/parallel_layers.h"

namespace trafmat {
namespace {

constexpr Priority kPriority = Priority::kBackgroundQuery;
// One replacement takes at most this share of the memory budget.
constexpr std::size_t kMemoryShareDivisor = 8;

}  // namespace

void Repartitioner::request_pass() {
  needs_pass_ = true;
  if (!std::exchange(is_running_, true)) {
    spawn_task(executor_, run_passes());
  }
}

Task<> Repartitioner::run_passes() {
  while (std::exchange(needs_pass_, false)) {
    const TileSet owned_tiles = store_.get_owned_tiles();
    co_await sleep_for(config_.repartition_delay);
    std::vector<LayerKey> keys = store_.list_foreign_keys();
    // The cascade is waiting for the small layers.
    std::ranges::sort(keys, {}, [](const LayerKey& key) { return key.range.size(); });
    for (const LayerKey& key : keys) {
      if (store_.get_owned_tiles() != owned_tiles) {
        needs_pass_ = true;
        break;
      }
      // A merge of its inputs may have produced another foreign layer meanwhile.
      if (const Result<bool> is_replaced = co_await replace_layer(key);
          is_replaced.ok() && *is_replaced) {
        needs_pass_ = true;
      }
    }
  }
  is_running_ = false;
}

Task<Result<bool>> Repartitioner::replace_layer(LayerKey foreign_key) {
  const LayerPtr foreign_layer = store_.find_layer(foreign_key);
  if (!foreign_layer) {
    co_return true;
  }
  LayerKey key{foreign_key.feed, foreign_key.range, store_.get_owned_tiles()};
  if (!store_.find_layer(key)) {
    // A sum of packed layers saves nothing, so those only lose the tiles that moved away.
    if (foreign_layer->is_packed() || !store_.find_cover(key).gaps.empty()) {
      key.tiles &= foreign_key.tiles;
    }
    const std::size_t byte_count = foreign_layer->get_link_count() * kBytesPerLink *
                                   key.tiles.count() / foreign_key.tiles.count();
    if (key == foreign_key ||
        byte_count > context_.memory.get_limit_bytes() / kMemoryShareDivisor) {
      co_return false;
    }
    TRAFMAT_CO_ASSIGN(const MemoryReservation reservation,
                      co_await context_.memory.reserve(byte_count, Duration::zero()));
    TRAFMAT_CO_ASSIGN(std::vector<LayerPtr> layers,
                      co_await restrict_cover(context_.workers, kPriority, store_.find_cover(key)));
    LayerPtr sum = layers.front();
    if (layers.size() > 1) {
      TRAFMAT_CO_ASSIGN(sum,
                        co_await sum_in_parallel(context_.workers, kPriority, std::move(layers)));
    }
    if (!store_.find_layer(key)) {
      TRAFMAT_CO_TRY(co_await compactor_.add_pinned_layer(key, std::move(sum), kPriority));
    }
  }
  store_.erase_layer(foreign_key);
  co_return true;
}

}  // namespace trafmat
