#pragma once

#include <cstdint>
#include <vector>

#include "common/single_flight.h"
#include "common/weighted_semaphore.h"
#include "layers/cascade/layer_store.h"
#include "layers/reading/part_reader.h"
#include "layers/reading/scan_reader.h"

namespace trafmat {

// Scans ranges whose frames are mostly split. It decodes and caches whole *series*: the parts of
// consecutive frames that have equal tiles. However the tiles have moved since, each series is
// therefore read once for all its owners. Confined to one executor.
class PartScanner {
 public:
  // The running scans hold at most `packet_capacity` packets.
  PartScanner(ServiceContext& context, LogService& log, PartReader& parts, LayerStore& cache,
              std::uint64_t packet_capacity, prometheus::Counter& scanned_packets);

  // Returns layers whose sum is the matrix of `key`.
  Task<Result<std::vector<LayerPtr>>> scan_parts(LayerKey key, Priority priority);

  struct Series {
    LayerKey key;
    std::vector<PartReader::ManifestPtr> manifests;
  };

  // A part can have far more tiles than `key`, and all of them are decoded. A series of several
  // frames therefore has at most `max_packet_count` packets.
  static std::vector<Series> list_series(const std::vector<PartReader::ManifestPtr>& manifests,
                                         const LayerKey& key, std::uint64_t max_packet_count);

 private:
  // Both add to `layers`.
  Task<Status> scan_gaps(std::vector<LayerKey> gaps, Priority priority,
                         std::vector<LayerPtr>& layers);
  Task<Status> scan_gap(LayerKey gap, Priority priority, std::vector<LayerPtr>& layers);
  // Decodes whole frames once for all who ask for a small range.
  Task<Result<LayerPtr>> read_shared_run(const LayerKey& gap, const FrameRun& run,
                                         Priority priority);
  Task<Result<LayerPtr>> read_tiles(Series series, TileSet tiles, Priority priority);
  Task<Result<LayerPtr>> decode_series(const Series& series, Priority priority);

  ServiceContext& context_;
  ScanReader reader_;
  PartReader& parts_;
  LayerStore& cache_;
  WeightedSemaphore running_bytes_;  // Limits the scans that hold manifests and partial results.
  WeightedSemaphore running_packets_;
  std::uint64_t max_series_packet_count_;
  prometheus::Counter& scanned_packets_;
  SingleFlight<FeedRange, Result<ScanInput>, RangeHash> running_reads_;
  SingleFlight<LayerKey, Result<LayerPtr>, RangeHash> running_series_;
};

}  // namespace trafmat
