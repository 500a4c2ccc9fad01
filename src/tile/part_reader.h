#pragma once

#include <memory>
#include <span>
#include <vector>

#include "common/service_context.h"
#include "log/log_service.h"
#include "part/part_service.h"
#include "tile/layer_key.h"

namespace trafmat {

// Turns the parts of committed frames into layers. Thread-safe.
class PartReader {
 public:
  using ManifestPtr = std::shared_ptr<const Manifest>;

  PartReader(ServiceContext& context, NodeId node, LogService& log, PartService& parts);

  // Returns layers whose sum is the matrix of `key` within the frames of `manifests`. Reads or
  // reconstructs every part that has one of key.tiles.
  Task<Result<std::vector<LayerPtr>>> decode_frames(std::span<const ManifestPtr> manifests,
                                                    LayerKey key, Priority priority);

  // Returns the matrix of key.range for those of key.tiles that were split off for this node in
  // every frame. It has no tiles and no layer if there are none, or after any failure.
  Task<KeyedLayer> read_own_tiles(LayerKey key, Priority priority);

 private:
  Task<Result<std::vector<SharedBytes>>> read_parts(std::span<const ManifestPtr> manifests,
                                                    const TileSet& tiles);
  // Returns the data parts on this node that are known to be committed, if they cover `key`.
  Task<Result<std::vector<SharedBytes>>> read_committed_parts(
      const LayerKey& key, std::span<const PartInfo> local_parts);
  // Returns kNotFound if `key` has a frame that is not split.
  Task<Result<std::vector<ManifestPtr>>> read_manifests(const LayerKey& key);
  // Removes from `tiles` those of parts that are neither on this node nor mostly within `tiles`.
  void restrict_to_own_tiles(const Manifest& manifest, TileSet& tiles);
  Task<Result<KeyedLayer>> sum_own_tiles(LayerKey key, Priority priority);

  ServiceContext& context_;
  const NodeId node_;
  LogService& log_;
  PartService& parts_;
  prometheus::Counter& decoded_bytes_;
};

}  // namespace trafmat
