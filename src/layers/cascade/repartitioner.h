#pragma once

#include "common/service_context.h"
#include "layers/cascade/compactor.h"
#include "layers/cascade/layer_store.h"

namespace trafmat {

// After tiles have moved, rewrites the required layers of other tile sets for the owned tiles.
// Small ones come at once, so that the cascade completes the windows that span the move. Large ones
// come after config.repartition_delay, when only slow feeds still require them, and would
// otherwise gain layers with every move. Confined to `executor`.
class Repartitioner {
 public:
  Repartitioner(ServiceContext& context, const TileConfig& config, Executor executor,
                LayerStore& store, Compactor& compactor)
      : context_(context),
        config_(config),
        executor_(std::move(executor)),
        store_(store),
        compactor_(compactor) {}

  // Starts a pass in the background.
  void request_pass();

 private:
  Task<> run_passes();
  Task<Status> continue_cascade(LayerKey foreign_key);
  Task<Status> replace_layer(LayerKey foreign_key);
  // Stores the layer of `key`, made from those that the store holds.
  Task<Status> store_sum(LayerKey key);

  ServiceContext& context_;
  const TileConfig& config_;
  const Executor executor_;
  LayerStore& store_;
  Compactor& compactor_;

  TileSet owned_tiles_;
  TimePoint move_time_;  // When a pass first saw owned_tiles_.
  bool needs_pass_ = false;
  bool is_running_ = false;
};

}  // namespace trafmat
