#include "layers/cascade/parallel_layers.h"

#include "block/codec/layer_codec.h"
#include "matrix/layer_sum.h"
#include "matrix/packed_builder.h"
#include "matrix/tile_split.h"

namespace trafmat {

Task<Result<LayerPtr>> sum_in_parallel(WorkerPool& workers, Priority priority,
                                       std::vector<LayerPtr> layers, SumOptions options) {
  const auto sum_slices = [&](const std::vector<LayerPtr>& slices) {
    if (options.packs_result && options.tiles.all()) {
      return compact_volume(sum_and_pack_layers(slices));
    }
    const LayerPtr sum = filter_layer(sum_layers(slices), options.tiles);
    return compact_volume(options.packs_result ? pack_layer(sum) : sum);
  };
  TRAFMAT_CO_ASSIGN(
      const std::vector<LayerPtr> parts,
      co_await map_key_ranges<LayerPtr>(workers, priority, std::move(layers), sum_slices));
  co_return concatenate_layers(parts);
}

Task<Result<std::vector<LayerPtr>>> restrict_cover(WorkerPool& workers, Priority priority,
                                                   LayerCover cover) {
  if (!cover.gaps.empty()) {
    co_return make_error(ErrorCode::kNotFound, "valid_offset={} of feed={} is not held",
                         cover.gaps.front().range.begin, cover.gaps.front().feed);
  }
  for (const auto& [key, layer] : cover.supersets) {
    const SumOptions options{.tiles = key.tiles, .packs_result = layer->is_packed()};
    TRAFMAT_CO_ASSIGN(LayerPtr restricted,
                      co_await sum_in_parallel(workers, priority, {layer}, options));
    cover.layers.push_back(std::move(restricted));
  }
  co_return std::move(cover.layers);
}

Task<Result<std::vector<LayerPtr>>> decode_in_parallel(WorkerPool& workers, Priority priority,
                                                       std::vector<SharedBytes> encoded_layers) {
  std::size_t byte_count = 0;
  for (const SharedBytes& bytes : encoded_layers) {
    byte_count += bytes.size();
  }
  // A delivery within a cell has dozens of layers, each of which is smaller than a job's overhead.
  constexpr std::size_t kMaxSmallLayerBytes = kMinWorkerEncodedBytes / 4;
  constexpr std::size_t kMaxSmallTotalBytes = 8 * kMinWorkerEncodedBytes;
  if (byte_count < std::clamp(encoded_layers.size() * kMaxSmallLayerBytes, kMinWorkerEncodedBytes,
                              kMaxSmallTotalBytes)) {
    std::vector<LayerPtr> layers;
    for (const SharedBytes& bytes : encoded_layers) {
      TRAFMAT_CO_ASSIGN(layers.emplace_back(), decode_layer(bytes.span()));
    }
    co_return layers;
  }
  co_return co_await map_in_parallel<LayerPtr>(
      workers, priority, encoded_layers.size(),
      [&](std::size_t index) { return decode_layer(encoded_layers[index].span()); });
}

}  // namespace trafmat
