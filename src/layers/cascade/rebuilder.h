#pragma once

#include <atomic>
#include <mutex>

#include "layers/cascade/layer_loader.h"
#include "layers/cascade/repartitioner.h"
#include "layers/delivery/feed_positions.h"

namespace trafmat {

// Loads what the store lacks of the required windows of the owned tiles. Its work has
// kRebuildPrincipal, also on the nodes that it calls. Thread-safe; the passes run on `executor`.
class Rebuilder {
 public:
  Rebuilder(ServiceContext& context, const TileConfig& config, Executor executor, LayerStore& store,
            Compactor& compactor, LayerLoader& loader, const FeedPositions& positions);

  // A pass that begins after this call follows, and is_rebuilding() holds until it has succeeded.
  void request_rebuild();

  [[nodiscard]] bool is_rebuilding() const { return is_rebuilding_; }

 private:
  // Ends the rebuild and returns false unless another pass has been requested.
  [[nodiscard]] bool continue_rebuild();
  Task<> run_passes();
  Task<Status> run_pass();

  const Executor executor_;
  LayerStore& store_;
  LayerLoader& loader_;
  const FeedPositions& positions_;
  Repartitioner repartitioner_;  // Confined to executor_.

  std::mutex mutex_;  // Orders the end of a rebuild and a request.
  std::atomic<bool> needs_pass_ = false;
  std::atomic<bool> is_rebuilding_ = false;

  prometheus::Counter& rebuilds_;
};

}  // namespace trafmat
