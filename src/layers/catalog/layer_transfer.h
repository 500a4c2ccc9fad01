#pragma once

#include <vector>

#include "common/service_context.h"
#include "layers/cascade/compactor.h"
#include "layers/cascade/layer_store.h"
#include "layers/delivery/delivery_cache.h"
#include "layers/reading/part_reader.h"
#include "layers/tile_protocol.h"

namespace trafmat {

// Layers on their way from one node to another.
struct LayerBatch {
  wire::LayerBatch message;
  Attachments attachments;

  void append_batch(LayerBatch other);
  [[nodiscard]] std::size_t count_bytes() const;
};

// Turns the layers that this node holds into messages and back, for fetches and for pushes to
// standbys. It never reads the log. Confined to the executor of `compactor`.
class LayerTransfer {
 public:
  LayerTransfer(ServiceContext& context, const TileConfig& config, LayerStore& store,
                DeliveryCache& deliveries, PartReader& parts, Compactor& compactor);

  // Returns the stored layers within `key`, which consists of split windows, and a piece without a
  // layer for each other window that encode_piece() can supply. If `accepts_larger_layers`, a
  // merged layer that exceeds `key` replaces inputs that are no longer held.
  [[nodiscard]] std::vector<LayerPiece> list_pieces(const LayerKey& key,
                                                    bool accepts_larger_layers);

  // Returns one batch for each of the disjoint `tile_sets`, with its part of `piece`, if any.
  Task<Result<std::vector<LayerBatch>>> encode_piece(LayerPiece piece,
                                                     std::vector<TileSet> tile_sets,
                                                     Priority priority);

  // Stores the layers of `batch`, except those from before a rollback. Returns their link count.
  Task<Result<std::uint64_t>> store_batch(LayerBatch batch, Priority priority);

 private:
  // Appends a piece for each window of `gap` and returns true, or returns false if one is missing.
  bool append_unstored_windows(const LayerKey& gap, std::vector<LayerPiece>& pieces);
  Task<Result<LayerPtr>> read_unstored_window(LayerKey key, Priority priority);
  Task<Result<std::uint64_t>> store_layer(const wire::LayerBatch::Layer& entry,
                                          std::span<const SharedBytes> attachments,
                                          Priority priority);

  ServiceContext& context_;
  const TileConfig& config_;
  LayerStore& store_;
  DeliveryCache& deliveries_;
  PartReader& parts_;
  Compactor& compactor_;
};

}  // namespace trafmat
