#include "matrix/layer_jobs.h"

#include <memory>

namespace trafmat {

std::vector<LayerJob> plan_layer_jobs(std::span<const LayerPtr> layers,
                                      std::size_t target_link_count, std::size_t max_entry_count) {
  const VolumePtr volume =
      measure_volumes(layers).entry_count > max_entry_count ? sum_volumes(layers) : nullptr;
  std::vector<LayerJob> jobs;
  for (const KeyRange links : partition_key_space(layers, target_link_count)) {
    for (const VolumeRange keys : partition_volume(slice_volume(volume, links), max_entry_count)) {
      jobs.push_back({links, keys});
    }
  }
  return jobs;
}

Result<std::vector<LayerPtr>> slice_layer_job(std::span<const LayerPtr> layers,
                                              const LayerJob& job) {
  if (!job.has_links()) {
    return std::vector{
        attach_volume(std::make_shared<const Layer>(),
                      slice_volume(slice_volume(sum_volumes(layers), job.links), job.volume_keys))};
  }
  TRAFMAT_ASSIGN(std::vector<LayerPtr> slices, slice_key_range(layers, job.links));
  for (LayerPtr& slice : slices) {
    slice = attach_volume(slice, slice_volume(slice->get_volume(), job.volume_keys));
  }
  return slices;
}

}  // namespace trafmat
