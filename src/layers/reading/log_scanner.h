#pragma once

#include <vector>

#include "common/service_context.h"
#include "common/single_flight.h"
#include "common/weighted_semaphore.h"
#include "layers/cascade/layer_store.h"
#include "layers/reading/part_scanner.h"
#include "layers/reading/scan_reader.h"
#include "layers/tile_config.h"
#include "layers/tile_protocol.h"
#include "rpc/server.h"
#include "storage/log/log_service.h"
#include "storage/log/maintenance/concurrency_limit.h"

namespace trafmat {

// Returns the number of packets that a node can scan at once within its share of memory.
[[nodiscard]] std::uint64_t get_scan_capacity(const TileConfig& config, const MemoryBudget& budget);
// Returns that of the node with the least memory, which may be the one that serves a request.
[[nodiscard]] std::uint64_t get_cluster_scan_capacity(const TileConfig& config,
                                                      const MemoryBudget& budget);

// Serves kTileScanMethod: turns a range of the log into a layer, once for all the owners that ask
// for it, and sends each one its tiles. A longer range reuses the cached layer of its prefix.
class LogScanner {
 public:
  LogScanner(ServiceContext& context, const TileConfig& config, RpcServer& server, LogService& log,
             PartReader& parts, LayerStore& cache, LayerStore& rebuild_cache);

 private:
  // Whether a scan of `range` is queued and cached apart from those of rebuilds.
  [[nodiscard]] bool uses_small_queue(OffsetRange range) const;
  Task<RpcResult<wire::TileScanResponse>> handle_scan(RpcRequest<wire::TileScanRequest> request);

  // Returns a layer of key.range that includes `tiles`. Scans `key` unless one is cached.
  Task<Result<LayerPtr>> get_layer(LayerKey key, TileSet tiles, Priority priority);
  // Calls build_layer once the scan fits in memory.
  Task<Result<KeyedLayer>> queue_scan(const LayerKey& key, Priority priority);
  Task<Result<KeyedLayer>> build_layer(LayerKey key, Priority priority);

  // Returns the non-empty prefix of `range` whose frames are read at once.
  [[nodiscard]] OffsetRange limit_to_memory(FeedId feed, OffsetRange range) const;
  // Appends layers whose sum is the matrix of `key` to `layers`.
  Task<Status> decode_range(LayerKey key, Priority priority, std::vector<LayerPtr>& layers);

  ServiceContext& context_;
  LogService& log_;
  ScanReader reader_;
  PartReader& parts_;
  LayerStore& cache_;          // Small scans.
  LayerStore& rebuild_cache_;  // Large scans.

  const bool rebuilds_single_windows_;  // Whether the scan capacity limits steps to kSplitLevel.
  const std::size_t max_request_count_;
  ConcurrencyLimit pending_requests_;
  SingleFlight<FeedRange, Result<KeyedLayer>, RangeHash> running_scans_;
  // Scans of up to one split window have their own queue, so they do not wait for a rebuild.
  WeightedSemaphore small_scan_packets_;
  WeightedSemaphore large_scan_packets_;

  prometheus::Counter& scanned_packets_;
  PartScanner part_scanner_;
};

}  // namespace trafmat
