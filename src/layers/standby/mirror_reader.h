#pragma once

#include <cstdint>
#include <map>
#include <mutex>
#include <vector>

#include "common/weighted_semaphore.h"
#include "layers/cascade/compactor.h"
#include "layers/catalog/layer_catalog.h"
#include "layers/standby/part_mirror.h"

namespace trafmat {

// Reads the recent ranges of tiles that this node has taken over, or evaluates for a late owner,
// from that owner's mirror: one request serves all feeds. Thread-safe.
class MirrorReader {
 public:
  MirrorReader(ServiceContext& context, const TileConfig& config, ClusterView& cluster,
               const LayerCatalog& catalog, LayerStore& store, Compactor& compactor,
               PartReader& reader, PartService& parts, PartMirror& local_mirror);

  // Returns layers whose sum is the matrix of what it removes from `gaps`. Each gap must consist of
  // split windows, or lie within one. Whole windows of owned and standby tiles are also stored.
  Task<std::vector<LayerPtr>> read_gaps(std::vector<LayerKey>& gaps, Priority priority);

 private:
  // The subject of one call. Its keys have equal tiles.
  struct Request {
    NodeId mirror = kNoNode;
    bool is_whole = false;  // Whether the keys consist of split windows.
    std::vector<LayerKey> keys;
    std::uint64_t packet_count = 0;
  };
  struct Outcome {
    std::vector<LayerPtr> layers;
    std::vector<LayerKey> gaps;
  };

  // Returns the tiles of this node's own part of the first frame of `key`, if it is in memory.
  [[nodiscard]] TileSet find_local_tiles(const LayerKey& key) const;
  void append_requests(NodeId mirror, const LayerKey& key, std::vector<Request>& requests) const;
  [[nodiscard]] WeightedSemaphore& get_request_slot(NodeId mirror);
  Task<Outcome> run_request(Request request, Priority priority);
  // Returns one layer, or null, for each of request.keys.
  Task<Result<std::vector<LayerPtr>>> call_mirror(const Request& request, Priority priority);
  [[nodiscard]] bool should_store(const LayerKey& key) const;

  ServiceContext& context_;
  ClusterView& cluster_;
  const LayerCatalog& catalog_;
  LayerStore& store_;
  Compactor& compactor_;
  PartReader& reader_;
  PartService& parts_;
  PartMirror& local_mirror_;
  const std::uint64_t max_request_packet_count_;

  std::mutex mutex_;
  // One request for whole windows runs per mirror, so that concurrent loads find each other's
  // layers.
  std::map<NodeId, WeightedSemaphore> request_slots_;
};

}  // namespace trafmat
