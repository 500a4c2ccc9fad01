#include "layers/cascade/repartitioner.h"

#include <utility>

#include "layers/cascade/parallel_layers.h"

namespace trafmat {
namespace {

constexpr Duration kPassInterval = std::chrono::milliseconds(500);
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
    co_await sleep_for(kPassInterval);
    if (std::exchange(owned_tiles_, store_.get_owned_tiles()) != store_.get_owned_tiles()) {
      move_time_ = Clock::now();
    }
    const bool is_recent = Clock::now() < move_time_ + config_.repartition_delay;
    const std::vector<LayerKey> keys = store_.list_foreign_keys();
    for (const LayerKey& key : keys) {
      if (store_.get_owned_tiles() != owned_tiles_) {
        break;  // Its rebuild requests the next pass.
      }
      const Status status = co_await (is_recent ? continue_cascade(key) : replace_layer(key));
      needs_pass_ = needs_pass_ || is_recent || status.ok();
    }
  }
  is_running_ = false;
}

Task<Status> Repartitioner::continue_cascade(LayerKey foreign_key) {
  const LayerPtr layer = store_.find_layer(foreign_key);
  if (!layer || is_flat_or_spilled(layer) ||
      foreign_key.range.size() >= get_window_size(config_.cascade_levels.back())) {
    co_return Status{};
  }
  co_return co_await store_sum({foreign_key.feed, foreign_key.range, owned_tiles_});
}

Task<Status> Repartitioner::replace_layer(LayerKey foreign_key) {
  const LayerPtr layer = store_.find_layer(foreign_key);
  LayerKey key{foreign_key.feed, foreign_key.range, owned_tiles_};
  // A sum of flat layers saves nothing, so those only lose the tiles that moved away.
  if ((layer && is_flat_or_spilled(layer)) || !store_.find_cover(key).gaps.empty()) {
    key.tiles &= foreign_key.tiles;
  }
  if (key == foreign_key) {
    co_return Error{ErrorCode::kConflict, "the layer has its final form"};
  }
  TRAFMAT_CO_TRY(co_await store_sum(key));
  // A former owner is often the standby of the tiles that moved away.
  if (key.tiles = foreign_key.tiles & store_.get_standby_tiles(); key.tiles.any()) {
    TRAFMAT_CO_TRY(co_await store_sum(key));
  }
  store_.erase_layer(foreign_key);
  co_return Status{};
}

Task<Status> Repartitioner::store_sum(LayerKey key) {
  if (store_.find_layer(key)) {
    co_return Status{};
  }
  LayerCover cover = store_.find_cover(key);
  std::size_t byte_count = estimate_sum_bytes(cover.layers);
  for (const KeyedLayer& superset : cover.supersets) {
    byte_count += estimate_sum_bytes({&superset.layer, 1});
  }
  if (byte_count > context_.memory.get_limit_bytes() / kMemoryShareDivisor) {
    co_return make_error(ErrorCode::kTooLarge, "byte_count={} is too large for the memory limit",
                         byte_count);
  }
  TRAFMAT_CO_ASSIGN(const MemoryReservation reservation,
                    co_await context_.memory.reserve(byte_count, Duration::zero()));
  TRAFMAT_CO_ASSIGN(std::vector<LayerPtr> layers,
                    co_await restrict_cover(context_.workers, kPriority, std::move(cover)));
  LayerPtr sum = layers.front();
  if (layers.size() > 1) {
    TRAFMAT_CO_ASSIGN(sum,
                      co_await sum_in_parallel(context_.workers, kPriority, std::move(layers)));
  }
  TRAFMAT_CO_TRY(co_await compactor_.add_pinned_layer(key, std::move(sum), kPriority));
  co_return Status{};
}

}  // namespace trafmat
