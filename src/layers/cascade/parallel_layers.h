#pragma once

#include <algorithm>
#include <cstddef>
#include <utility>
#include <vector>

#include "block/volume/volume_merge.h"
#include "common/bytes.h"
#include "common/result.h"
#include "common/tile_set.h"
#include "common/worker_pool.h"
#include "layers/cascade/layer_store.h"
#include "matrix/layer_jobs.h"
#include "matrix/packed_links.h"

// Layer operations that run as short jobs on a WorkerPool. They accept packed layers.
namespace trafmat {

// Smaller jobs run on the caller's thread: waking a worker would cost more than the job.
inline constexpr std::size_t kMinWorkerLinkCount = 4096;
inline constexpr std::size_t kMinWorkerEncodedBytes = 4 * kMinWorkerLinkCount;

// The memory of the sum of `layers`, if they have no link in common.
[[nodiscard]] inline std::size_t estimate_sum_bytes(std::span<const LayerPtr> layers) {
  return (count_stored_links(layers) * kBytesPerLink) + measure_volumes(layers).encoded_bytes;
}

// Returns `function(index)` for each index in [0, count), or the first error.
template <typename T, typename Function>
Task<Result<std::vector<T>>> map_in_parallel(WorkerPool& workers, Priority priority,
                                             std::size_t count, Function function) {
  std::vector<Result<T>> results(count);
  co_await workers.run_parallel(priority, count,
                                [&](std::size_t index) { results[index] = function(index); });
  std::vector<T> values(count);
  for (std::size_t index = 0; index < count; ++index) {
    TRAFMAT_CO_ASSIGN(values[index], std::move(results[index]));
  }
  co_return values;
}

// Returns `function(slices)` for the slices of `layers` in each job of plan_layer_jobs(). The
// slices are in memory, and may be packed.
template <typename T, typename Function>
Task<Result<std::vector<T>>> map_key_ranges(WorkerPool& workers, Priority priority,
                                            std::vector<LayerPtr> layers, Function function) {
  constexpr std::size_t kJobLinkCount = std::size_t{1} << 19;  // About 2 ms of work.
  constexpr std::size_t kJobEntryCount = 2 * kJobLinkCount;
  if (count_stored_links(layers) < kMinWorkerLinkCount &&
      count_volume_bytes(layers) < kMinWorkerEncodedBytes &&
      std::ranges::none_of(layers, is_spilled)) {
    TRAFMAT_CO_ASSIGN(T value, Result<T>(function(layers)));
    co_return std::vector<T>(1, std::move(value));
  }
  const std::vector<LayerJob> jobs = plan_layer_jobs(layers, kJobLinkCount, kJobEntryCount);
  co_return co_await map_in_parallel<T>(
      workers, priority, jobs.size(), [&](std::size_t index) -> Result<T> {
        TRAFMAT_ASSIGN(std::vector<LayerPtr> slices, slice_layer_job(layers, jobs[index]));
        for (LayerPtr& slice : slices) {
          TRAFMAT_ASSIGN(slice, load_volume(slice));
        }
        return function(slices);
      });
}

struct SumOptions {
  TileSet tiles = get_all_tiles();  // The result is restricted to these.
  bool packs_result = false;
};

// Fails only if a spill file is unreadable.
Task<Result<LayerPtr>> sum_in_parallel(WorkerPool& workers, Priority priority,
                                       std::vector<LayerPtr> layers, SumOptions options = {});

// Returns cover.layers and the restrictions of cover.supersets, or kNotFound if `cover` has a gap.
Task<Result<std::vector<LayerPtr>>> restrict_cover(WorkerPool& workers, Priority priority,
                                                   LayerCover cover);

// Calls decode_layer for each of `encoded_layers`.
Task<Result<std::vector<LayerPtr>>> decode_in_parallel(WorkerPool& workers, Priority priority,
                                                       std::vector<SharedBytes> encoded_layers);

}  // namespace trafmat
