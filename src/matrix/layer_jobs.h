#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "matrix/key_range.h"
#include "matrix/volume.h"

// Divides work on both the links and the volumes of layers into jobs of bounded time and memory.
namespace trafmat {

// The links of a key range with the first part of their volume, or only a later part of it.
struct LayerJob {
  KeyRange links;
  VolumeRange volume_keys;

  [[nodiscard]] bool has_links() const { return volume_keys.first == 0; }
};

// As partition_key_space(), but also divides each range that has more than about `max_entry_count`
// entries of volumes. The jobs are in key order.
[[nodiscard]] std::vector<LayerJob> plan_layer_jobs(std::span<const LayerPtr> layers,
                                                    std::size_t target_link_count,
                                                    std::size_t max_entry_count);

// As slice_key_range(). A job without links gets one empty layer with its volume, which becomes a
// part of an ordinary layer in concatenate_layers().
Result<std::vector<LayerPtr>> slice_layer_job(std::span<const LayerPtr> layers,
                                              const LayerJob& job);

}  // namespace trafmat
