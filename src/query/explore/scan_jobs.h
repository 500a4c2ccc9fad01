#pragma once

#include <algorithm>
#include <cstddef>
#include <span>
#include <vector>

#include "common/cut.h"
#include "common/tile_set.h"
#include "matrix/key_range.h"
#include "query/execute/job_context.h"

namespace trafmat {

// A job holds up to three copies of its links: unpacked, selected and summed.
inline constexpr std::size_t kScanBytesPerLink = 3 * kBytesPerLink;

// Returns how many items of `item_bytes` a job takes, so that one running job per worker uses about
// a tenth of the memory at most.
[[nodiscard]] inline std::size_t choose_job_size(std::size_t item_bytes, std::size_t max_item_count,
                                                 JobContext context) {
  constexpr std::size_t kMinItemCount = std::size_t{1} << 14;
  const std::size_t job_bytes =
      context.memory.get_limit_bytes() / 10 / context.workers.get_thread_count();
  return std::clamp(job_bytes / item_bytes, kMinItemCount, max_item_count);
}

// Divides `layers` into key ranges of at most about `max_link_count` links.
inline Task<std::vector<KeyRange>> plan_scan_jobs(std::span<const LayerPtr> layers,
                                                  std::size_t max_link_count, JobContext context) {
  const std::size_t link_count = choose_job_size(kScanBytesPerLink, max_link_count, context);
  return context.workers.run(context.priority,
                             [=] { return partition_key_space(layers, link_count); });
}

// Each acquisition bounds only its own reads from the log, so large ones run one at a time.
[[nodiscard]] inline std::size_t choose_concurrent_feed_count(const Cut& cut, const TileSet& tiles,
                                                              const MemoryBudget& memory,
                                                              std::size_t max_count) {
  std::uint64_t max_layer_bytes = 1;
  for (const FeedRange& entry : cut) {
    max_layer_bytes =
        std::max(max_layer_bytes, entry.range.size() * kBytesPerLink * tiles.count() / kTileCount);
  }
  return std::clamp<std::size_t>(memory.get_limit_bytes() / 4 / max_layer_bytes, 1, max_count);
}

[[nodiscard]] inline std::vector<LayerPtr> flatten_layers(
    const std::vector<std::vector<LayerPtr>>& groups) {
  std::vector<LayerPtr> layers;
  for (const std::vector<LayerPtr>& group : groups) {
    layers.insert(layers.end(), group.begin(), group.end());
  }
  return layers;
}

}  // namespace trafmat
