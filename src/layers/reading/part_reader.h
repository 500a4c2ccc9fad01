#pragma once

#include <memory>
#include <span>
#include <vector>

#include "common/service_context.h"
#include "common/weighted_semaphore.h"
#include "layers/cascade/layer_key.h"
#include "layers/reading/part_rows.h"
#include "storage/log/log_service.h"
#include "storage/parts/part_service.h"

namespace trafmat {

// Turns the parts of committed frames into layers. Thread-safe.
class PartReader {
 public:
  using ManifestPtr = std::shared_ptr<const Manifest>;

  PartReader(ServiceContext& context, const TileConfig& config, NodeId node, LogService& log,
             PartService& parts);

  [[nodiscard]] PartRows& get_rows() { return rows_; }
  [[nodiscard]] const PartRows& get_rows() const { return rows_; }

  // Whether this node or its cell has parts for nearly all of `range`. A hint that reads no file.
  [[nodiscard]] bool is_split(FeedId feed, OffsetRange range) const;

  // Returns the manifests of the frames of `range`, or kNotFound if one is not split.
  Task<Result<std::vector<ManifestPtr>>> read_manifests(FeedId feed, OffsetRange range);

  // Returns layers whose sum is the matrix of `key` within the frames of `manifests`. Reads or
  // reconstructs every part that has one of key.tiles.
  Task<Result<std::vector<LayerPtr>>> decode_frames(std::span<const ManifestPtr> manifests,
                                                    LayerKey key, Priority priority);

  // Returns the matrix of key.range for those of key.tiles that were split off for this node in
  // every frame. It has no tiles and no layer if there are none, or after any failure.
  Task<KeyedLayer> read_own_tiles(LayerKey key, Priority priority);

  // Returns the matrix of `key`, or null unless this node has its committed parts in memory. Blocks
  // while it decodes them. Callable from any thread.
  [[nodiscard]] LayerPtr sum_cached_parts(const LayerKey& key) const;

 private:
  Task<Result<SharedBytes>> read_part(ManifestPtr manifest, std::uint32_t index);
  Task<Result<std::vector<SharedBytes>>> read_parts(std::span<const ManifestPtr> manifests,
                                                    const TileSet& tiles);
  // Reads this node's `committed_parts`, and removes from `tiles` those that one of their frames
  // lacks.
  Task<Result<std::vector<SharedBytes>>> read_local_parts(std::span<const PartInfo> committed_parts,
                                                          TileSet& tiles);
  // Removes from `key` the tiles of parts that are neither on this node nor mostly within it.
  void restrict_to_own_tiles(const Manifest& manifest, LayerKey& key);
  Task<Result<KeyedLayer>> sum_own_tiles(LayerKey key, Priority priority);
  // Runs `read`, which may restrict key.tiles, and sums its parts. Charges `byte_count` meanwhile.
  Task<Result<KeyedLayer>> read_and_sum_parts(Task<Result<std::vector<SharedBytes>>> read,
                                              const LayerKey& key, std::size_t byte_count,
                                              Priority priority);

  ServiceContext& context_;
  const NodeId node_;
  LogService& log_;
  PartService& parts_;
  PartRows rows_;
  WeightedSemaphore running_bytes_;
  prometheus::Counter& decoded_bytes_;
};

}  // namespace trafmat
