#pragma once

#include <array>
#include <atomic>
#include <deque>
#include <list>
#include <mutex>

#include "common/notifier.h"
#include "common/service_context.h"
#include "common/weighted_semaphore.h"
#include "layers/cascade/layer_store.h"
#include "layers/cascade/spill_directory.h"
#include "layers/tile_config.h"
#include "layers/tile_loops.h"

namespace trafmat {

// The blocks and allocations of a smaller packed layer would cost most of what packing saves.
inline constexpr std::size_t kMinPackedLinkCount = 1024;

// The indexes of spilled layers stay in memory. Those in the store, and those of one cut, may each
// take this much of `budget`.
[[nodiscard]] inline std::size_t get_max_index_bytes(const MemoryBudget& budget) {
  return budget.get_limit_bytes() / 3;
}

// Keeps a LayerStore compact: runs the cascade, packs layers, and spills required layers that do
// not fit. The inputs of a merge serve queries until it ends. Merges run on the loop of their
// feed's group, and spills on the main loop. Thread-safe.
class Compactor {
 public:
  // Registers a reclaimer that spills.
  Compactor(ServiceContext& context, const TileConfig& config, const TileLoops& loops,
            LayerStore& store);

  // Stores `layer` and starts the merge that it completes. Returns its stored form.
  LayerPtr add_layer(const LayerKey& key, LayerPtr layer);

  // Whether `layer` fits in the budget, after reclaiming, with room left for evaluating it.
  [[nodiscard]] bool can_pin_bytes(std::size_t byte_count);
  [[nodiscard]] bool can_pin_layer(const Layer& layer) {
    return can_pin_bytes(layer.get_memory_bytes());
  }

  // As add_layer, for a caller that keeps the result: spills `layer` itself if memory is short.
  // Returns kDiskFull if it fits neither on disk nor in memory.
  Task<Result<LayerPtr>> add_pinned_layer(LayerKey key, LayerPtr layer, Priority priority);

  // As add_pinned_layer, for a layer that is not stored.
  Task<Result<LayerPtr>> pin_layer(LayerPtr layer, Priority priority);

  [[nodiscard]] bool has_pending_merge(const LayerKey& key) const;
  // Returns when no merge within one of `keys` is pending, at `deadline`, or when the work is
  // cancelled.
  Task<> wait_for_merges(const std::vector<LayerKey>& keys, TimePoint deadline);

  // Returns when no spill is in progress, or at `deadline`.
  Task<> wait_for_spills(TimePoint deadline);

  [[nodiscard]] std::uint64_t get_spilled_bytes() const { return spills_.get_spilled_bytes(); }

 private:
  struct FeedMerges {
    mutable std::mutex mutex;
    std::list<LayerKey> pending;  // The keys of their results.
    Notifier finished;
  };

  // A merged window of kSplitLevel that the store still has.
  struct RetainedInput {
    LayerKey key;
    std::size_t byte_count = 0;
    TimePoint merge_time;
  };

  // Erases the windows of kSplitLevel among `inputs` soon, and those of earlier merges that are
  // due.
  void retire_inputs(const LayerKey& output_key, const std::vector<Hierarchy::Segment>& inputs);
  void start_merge(const LayerKey& input_key);
  Task<> run_merge(LayerKey input_key, std::list<LayerKey>::iterator output_key,
                   std::uint64_t link_count);
  Task<Status> merge_layers(LayerKey input_key);
  Task<Result<LayerPtr>> compute_sum(LayerKey output_key, std::vector<LayerPtr> inputs);

  // Packs `layer` unless it is small, or a split window that is not flat, which a merge will
  // replace.
  Task<LayerPtr> pack_lasting_layer(LayerKey key, LayerPtr layer, Priority priority);

  // Starts spilling unless the store is within `target_bytes` or a spill is running.
  void start_spills(std::size_t target_bytes);
  Task<> spill_largest_layers(std::size_t target_bytes);
  Task<Result<LayerPtr>> spill_layer(KeyedLayer input, Priority priority);
  // Returns kDiskFull if the write fails.
  Task<Result<LayerPtr>> write_spill(LayerPtr layer, std::function<void()> on_read_error,
                                     Priority priority);
  // Returns `spilled`, or after an error `layer` if the budget has room for it.
  Result<LayerPtr> choose_pinned_form(Result<LayerPtr> spilled, LayerPtr layer);

  ServiceContext& context_;
  const TileLoops& loops_;
  LayerStore& store_;
  SpillDirectory spills_;

  WeightedSemaphore merge_slots_;
  std::array<FeedMerges, kMaxFeedCount> merges_;
  const std::size_t max_retained_bytes_;
  std::mutex retained_mutex_;
  std::deque<RetainedInput> retained_inputs_;  // Oldest first.
  std::size_t retained_bytes_ = 0;
  std::atomic<bool> is_spilling_ = false;
  Notifier spills_finished_;

  prometheus::Counter& merged_links_;
  prometheus::Counter& spill_failures_;
};

}  // namespace trafmat
