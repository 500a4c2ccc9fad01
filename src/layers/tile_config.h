#pragma once

#include <chrono>
#include <filesystem>
#include <functional>
#include <vector>

#include "common/clock.h"
#include "common/cut.h"
#include "common/memory_budget.h"

namespace trafmat {

// A feed leader splits windows of this level among the tile owners. Part of the wire protocol.
inline constexpr int kSplitLevel = 20;

struct TileConfig {
  // Holds unnamed spill files. Created on first use. If empty, layers that do not fit are dropped.
  std::filesystem::path spill_directory;
  // The next two are as in SpillDirectory.
  std::function<std::uint64_t()> get_min_free_disk_bytes;
  std::function<void()> on_spill_failure;

  // The levels above kSplitLevel at which an owner sums its layers, in increasing order.
  // journal/cascade-levels.md compares the alternatives.
  std::vector<int> cascade_levels = {22, 25};

  // An owner pushes its layers to the standbys whenever a window of this level seals, and they
  // merge those below the last cascade level. At kSplitLevel they are second owners. Lower levels
  // leave less to reconstruct after a failure, but cost more bytes and CPU time all the time. They
  // suit a cluster with spare capacity (journal/standby-layers.md). At 0, only planned owners get
  // layers, and a failed owner's required windows are rebuilt from the log.
  // At kMinLevel, owners push at the last cascade level, and also copy each part to a PartMirror.
  // That makes hedges and promotions cheap at every level, for 0.85 more network bytes per packet.
  // It is off because on shared machines at 2 billion packets/s, the slow nodes could not send
  // those bytes, and the hedges that relied on them collapsed the cluster. Turn it on where the
  // links and event loops have spare capacity, and tile_mirror_dropped_parts_total stays 0
  // (journal/part-mirrors.md).
  int standby_level = 25;
  // Smaller layers are pushed once they are this old. A failover scans as much of a slow feed.
  Duration max_standby_age = std::chrono::seconds(4);
  // A standby fetches a layer that has not arrived this long after it was due.
  Duration max_push_delay = std::chrono::seconds(3);

  // Upper bounds, as shares of the memory budget. Caches yield when the whole budget is used.
  double layer_memory_fraction = 0.6;
  // For layers that save little: see LayerStore::trim_cache() and journal/cache-eviction.md.
  double redundant_layer_fraction = 0.05;
  double delivery_cache_fraction = 0.2;
  double mirror_memory_fraction = 0.12;
  double scan_memory_fraction = 0.2;  // For scans of the log.
  double scan_cache_fraction = 0.04;
  double delivery_memory_fraction = 0.05;  // For windows on their way to the owners.

  // For open windows of kSplitLevel. A leader delivers the excess early, and an owner drops it.
  double open_frame_fraction = 0.08;
  double open_fragment_fraction = 0.15;
  // This long after tiles move, the largest layers that are still required are rewritten.
  Duration repartition_delay = std::chrono::seconds(24);

  // A feed has no credit while a committed window has waited this long for an owner that has not
  // failed.
  Duration max_delivery_lag = std::chrono::seconds(1);
  // An owner reads a missing window from the log once no earlier one has arrived for this long. A
  // query waits as long.
  Duration delivery_wait_timeout = std::chrono::milliseconds(1500);
  // If a query waits or the holder is overloaded, the log supplies a moved layer once its holder
  // has sent no layer for this long.
  Duration urgent_fetch_timeout = std::chrono::seconds(3);
  // A scan may take any time, but its node must answer pings within this time.
  Duration scanner_silence_timeout = std::chrono::seconds(8);
  // acquire_layers waits this long for pending merges, whose results are cheaper to evaluate.
  Duration merge_wait_timeout = std::chrono::milliseconds(300);

  [[nodiscard]] bool has_standbys() const { return standby_level != 0; }
  [[nodiscard]] bool has_mirrors() const { return standby_level == kMinLevel; }
  [[nodiscard]] int get_push_level() const {
    return standby_level >= kSplitLevel ? standby_level : cascade_levels.back();
  }
};

[[nodiscard]] inline std::size_t get_memory_share(const MemoryBudget& budget, double fraction) {
  return static_cast<std::size_t>(fraction * static_cast<double>(budget.get_limit_bytes()));
}

}  // namespace trafmat
