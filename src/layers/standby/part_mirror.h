#pragma once

#include <array>
#include <memory>
#include <mutex>
#include <vector>

#include "common/service_context.h"
#include "control/cluster_view.h"
#include "layers/cascade/layer_store.h"
#include "layers/reading/part_reader.h"
#include "layers/standby/mirror_protocol.h"
#include "layers/standby/mirror_store.h"
#include "protocol/tile.pb.h"

namespace trafmat {

// This node's role as a *mirror*: it keeps the recent data parts of another owner, and decodes them
// only when a node replaces that owner. They supply every range that the standbys lack.
// Thread-safe.
class PartMirror {
 public:
  // Registers RPC handlers.
  PartMirror(ServiceContext& context, const TileConfig& config, ClusterView& cluster,
             PartReader& reader, PartService& parts);

  // `notice` tells this node that one of its own parts is committed.
  void record_commit(const wire::TileFragment& notice);

  // Returns the matrix of each of `keys`, or null for one that has too few parts here. It reads a
  // few missing parts from their holders.
  Task<std::vector<LayerPtr>> read_layers(std::vector<LayerKey> keys, Priority priority);

  // Whether the other mirrors probably still have the frame of `valid_offset`, as this one does.
  [[nodiscard]] bool is_recent(FeedId feed, std::uint64_t valid_offset) const {
    return store_.has_earlier_frame(feed, valid_offset);
  }

  // The caller advances the generations of its feeds.
  [[nodiscard]] LayerStore& get_sum_cache() { return sums_; }
  [[nodiscard]] std::size_t get_memory_bytes() const {
    return store_.get_memory_bytes() + sums_.get_memory_bytes();
  }

 private:
  Task<RpcResult<wire::MirrorPushResponse>> handle_push(
      RpcRequest<wire::MirrorPushRequest> request);
  Task<RpcResult<wire::MirrorReadResponse>> handle_read(wire::MirrorReadRequest request);

  // Returns the series of each of `keys`, or none for a key that keeps a gap.
  Task<std::vector<std::vector<PartSeries>>> collect_series(const std::vector<LayerKey>& keys);
  Task<Status> read_missing_parts(LayerKey gap);
  // Calls `use_layer(index, matrix)` on a worker for each of `keys` that it can supply.
  Task<> visit_layers(const std::vector<LayerKey>& keys, Priority priority,
                      std::function<void(std::size_t, LayerPtr)> use_layer);
  // These two block.
  Result<LayerPtr> sum_key(const LayerKey& key, const std::vector<PartSeries>& all_series);
  Result<LayerPtr> sum_series(const LayerKey& key, const PartSeries& series);

  ServiceContext& context_;
  PartReader& reader_;
  PartService& parts_;
  MirrorStore store_;
  LayerStore sums_;  // Of series, with all tiles of their parts.
  // By feed. All standbys of an owner request the same ranges at once, and only one decodes each.
  std::array<std::mutex, 256> sum_mutexes_;

  prometheus::Counter& decoded_bytes_;
  prometheus::Counter& fetched_parts_;
  const std::shared_ptr<void> rollback_subscription_ =
      subscribe_to_rollbacks([this] { store_.evict_bytes(SIZE_MAX); });
};

}  // namespace trafmat
