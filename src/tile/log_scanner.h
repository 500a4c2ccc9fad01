#pragma once

#include <list>
#include <vector>

#include "common/notifier.h"
#include "common/service_context.h"
#include "log/log_service.h"
#include "rpc/server.h"
#include "tile/layer_single_flight.h"
#include "tile/layer_store.h"
#include "tile/tile_config.h"
#include "tile/tile_protocol.h"
#include "tile/weighted_semaphore.h"
#include "tile/window_assembler.h"

namespace trafmat {

// Returns the number of packets that a node can scan at once within its share of memory.
[[nodiscard]] std::uint64_t get_scan_capacity(const TileConfig& config, const MemoryBudget& budget);

// Serves kTileScanMethod: turns a range of the log into a layer, once for all the owners that ask
// for it, and sends each one its tiles. A longer range reuses the cached layer of its prefix.
class LogScanner {
 public:
  LogScanner(ServiceContext& context, const TileConfig& config, RpcServer& server, LogService& log,
             LayerStore& cache, LayerStore& rebuild_cache);

 private:
  Task<RpcResult<wire::TileScanResponse>> handle_scan(RpcRequest<wire::TileScanRequest> request);

  [[nodiscard]] LayerStore& get_cache(const LayerKey& key) {
    return key.tiles.all() ? cache_ : rebuild_cache_;
  }
  Task<Result<LayerPtr>> get_layer(LayerKey key, Priority priority);
  Task<Result<LayerPtr>> build_layer(LayerKey key, Priority priority);

  // Appends layers whose sum is the matrix of `key` to `layers`.
  Task<Status> decode_range(LayerKey key, Priority priority, std::vector<LayerPtr>& layers);
  // Returns the parts of a non-empty prefix of `range`, with a bounded number of frames.
  Task<Result<std::vector<WindowPart>>> read_parts(FeedId feed, OffsetRange range);
  // As read_parts, but not at the same time as an adjacent large range. The frame that spans their
  // boundary is then read from disk once, and found in the log's cache the second time.
  Task<Result<std::vector<WindowPart>>> read_parts_exclusively(FeedId feed, OffsetRange range);

  ServiceContext& context_;
  LogService& log_;
  LayerStore& cache_;          // Scans of all tiles.
  LayerStore& rebuild_cache_;  // Scans of moved tiles.

  LayerSingleFlight running_scans_;
  std::list<FeedRange> running_reads_;
  Notifier read_finished_;
  // Scans of up to one split window have their own queue, so they do not wait for a rebuild.
  WeightedSemaphore small_scan_packets_;
  WeightedSemaphore large_scan_packets_;

  prometheus::Counter& scanned_packets_;
};

}  // namespace trafmat
