#pragma once

#include "common/service_context.h"
#include "tile/compactor.h"
#include "tile/layer_store.h"

namespace trafmat {

// After tiles have moved, replaces the required layers of other tile sets with layers of the owned
// tiles. Otherwise the cascade would never complete the windows that span the move, and each move
// would leave queries more layers to read and filter. Confined to the executor of `compactor`.
class Repartitioner {
 public:
  Repartitioner(ServiceContext& context, const TileConfig& config, Executor executor,
                LayerStore& store, Compactor& compactor)
      : context_(context),
        config_(config),
        executor_(std::move(executor)),
        store_(store),
        compactor_(compactor) {}

  // Starts a pass in the background after config.repartition_delay.
  void request_pass();

 private:
  Task<> run_passes();
  // Returns whether the layer of `foreign_key` was replaced.
  Task<Result<bool>> replace_layer(LayerKey foreign_key);

  ServiceContext& context_;
  const TileConfig& config_;
  const Executor executor_;
  LayerStore& store_;
  Compactor& compactor_;

  bool needs_pass_ = false;
  bool is_running_ = false;
};

}  // namespace trafmat
