#include "layers/reading/scan_response.h"

#include <utility>

#include "block/codec/layer_codec.h"
#include "layers/cascade/parallel_layers.h"
#include "matrix/layer_sum.h"
#include "matrix/tile_split.h"

namespace trafmat {
namespace {

// The size of a decoded layer, relative to its encoding.
constexpr std::size_t kDecodedSizeFactor = 3;
// The sum and its encoding, relative to the terms.
constexpr std::size_t kEncodingSizeFactor = 2;

}  // namespace

Task<Result<Attachments>> encode_scan_response(WorkerPool& workers, MemoryBudget& memory,
                                               Priority priority, std::vector<LayerPtr> layers,
                                               TileSet tiles) {
  const MemoryReservation reservation = co_await memory.reserve_for_job(
      kEncodingSizeFactor *
      ((count_stored_links(layers) * kBytesPerLink) + count_volume_bytes(layers)));
  const auto encode_slices = [&](const std::vector<LayerPtr>& slices) {
    return encode_layer(*filter_layer(sum_layers(slices), tiles));
  };
  TRAFMAT_CO_ASSIGN(
      Attachments attachments,
      co_await map_key_ranges<SharedBytes>(workers, priority, std::move(layers), encode_slices));
  for (SharedBytes& bytes : attachments) {
    bytes = charge_bytes(memory, bytes);
  }
  co_return attachments;
}

Task<Result<LayerPtr>> decode_scan_response(WorkerPool& workers, MemoryBudget& memory,
                                            Priority priority, Attachments attachments) {
  const MemoryReservation reservation = co_await memory.reserve_for_job(
      kDecodedSizeFactor * RpcPayload{.attachments = attachments}.get_byte_count());
  TRAFMAT_CO_ASSIGN(const std::vector<LayerPtr> parts,
                    co_await decode_in_parallel(workers, priority, std::move(attachments)));
  co_return concatenate_layers(parts);
}

}  // namespace trafmat
