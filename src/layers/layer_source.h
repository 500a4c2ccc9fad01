#pragma once

#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "common/async.h"
#include "common/cut.h"
#include "common/future.h"
#include "common/result.h"
#include "common/tile_set.h"
#include "common/worker_pool.h"
#include "control/placement/placement.h"
#include "matrix/layer.h"

namespace trafmat {

class SpillDirectory;

// The read interface of the hierarchy.
class LayerSource {
 public:
  virtual ~LayerSource() = default;

  // Returns layers whose sum is exactly the matrix of `cut` restricted to `tiles`. Each range must
  // be committed, and its ends must be multiples of 2^kMinLevel or frame ends. Works on any node
  // for any `tiles`, but is cheap only for the tiles that this node owns: the rest comes from the
  // log. The layers stay charged to the node's MemoryBudget until they are released.
  //
  // Returns kExpired if a range is below the retention floor and no longer held, and a retryable
  // error if memory or log replicas are unavailable. Callable from any thread.
  virtual Task<Result<std::vector<LayerPtr>>> acquire_layers(Cut cut, TileSet tiles,
                                                             Priority priority) = 0;

  // As acquire_layers, but may fail instead of reading more of the log once `cancellation` is set.
  virtual Task<Result<std::vector<LayerPtr>>> acquire_layers_until(
      Cut cut, TileSet tiles, Priority priority, const Future<bool>& /*cancellation*/) {
    return acquire_layers(std::move(cut), tiles, priority);
  }

  // Returns how many ranges of `cut` are probably stored as parts, so that only the tile owners
  // read them cheaply. Callable from any thread.
  [[nodiscard]] virtual std::size_t count_split_ranges(const Cut& /*cut*/) const { return 0; }

  // Returns whether most ranges of `cut` are split, and probably held by the standbys and mirrors.
  // Callable from any thread.
  [[nodiscard]] virtual bool is_mirrored(const Cut& /*cut*/) const { return false; }
  // Returns whether the mirrors alone probably hold every range of a mirrored `cut`.
  [[nodiscard]] virtual bool is_fully_mirrored(const Cut& /*cut*/) const { return false; }

  // With cells, returns the row whose holders probably store the parts of `entry`, if it is split.
  // Callable from any thread.
  [[nodiscard]] virtual std::optional<std::uint32_t> find_part_row(
      const FeedRange& /*entry*/) const {
    return std::nullopt;
  }

  // Returns a placement with the earlier tile owners, which hold the layers or parts of `cut`, or
  // null if the current owners should evaluate it. Callable from any thread.
  [[nodiscard]] virtual PlacementPtr find_previous_owners(const Cut& /*cut*/) const {
    return nullptr;
  }

  // Registers the current work, a shard of an evaluation of `cut`, with the SealLatencyTracker
  // while the result exists. Callable from any thread.
  [[nodiscard]] virtual std::shared_ptr<void> track_evaluation(const Cut& /*cut*/,
                                                               bool /*is_costly*/) {
    return nullptr;
  }

  // Returns whether a query for a newly sealed window needs this node's processors and memory.
  [[nodiscard]] virtual bool should_defer_background_work() const { return false; }

  // Returns where evaluations may spill their intermediate results, or null.
  [[nodiscard]] virtual SpillDirectory* get_evaluation_spills() { return nullptr; }
};

}  // namespace trafmat
