#pragma once

#include <array>
#include <atomic>
#include <vector>

#include "common/single_flight.h"
#include "common/weighted_semaphore.h"
#include "layers/cascade/compactor.h"
#include "layers/cascade/layer_store.h"
#include "layers/catalog/layer_fetcher.h"
#include "layers/delivery/delivery_cache.h"
#include "layers/reading/part_reader.h"
#include "layers/reading/scan_client.h"
#include "layers/standby/mirror_reader.h"

namespace trafmat {

// Produces the layers of any keys: from the store or the delivery cache where possible, otherwise
// from a mirror, another holder, this node's parts or the log, and then stores them. Thread-safe:
// a load stays on its caller's loop, except that `fetcher` is called on the main loop.
class LayerLoader {
 public:
  LayerLoader(ServiceContext& context, const TileConfig& config, const TileLoops& loops,
              LayerStore& store, LayerStore& tails, DeliveryCache& deliveries, Compactor& compactor,
              MirrorReader& mirrors, LayerFetcher& fetcher, PartReader& parts, ScanClient& scans);

  [[nodiscard]] PartReader& get_part_reader() const { return parts_; }

  // Returns non-empty layers whose sum is that of the matrices of `keys`.
  Task<Result<std::vector<LayerPtr>>> load_layers(std::vector<LayerKey> keys, Priority priority,
                                                  Future<bool> cancellation);

  // Stores the missing parts of `keys`, which consist of split windows, without pinning them. Each
  // feed is read on the loop of its group. Skips a scan unless `is_needed`, which must be
  // thread-safe, still holds when its turn comes. A scan that fails with kDataLoss is no error: its
  // windows stay missing, so each query of them reads the log again.
  Task<Status> prefetch_layers(std::vector<LayerKey> keys, KeyPredicate is_needed);

  // Keeps a delivered fragment that ends within its window, for the open cuts that end with it or
  // soon after it. Ignores any other.
  void cache_fragment(const LayerKey& key, const LayerPtr& layer, std::uint64_t generation);

 private:
  struct Load;

  Task<FetchOutcome> fetch_layers(std::vector<LayerKey> keys, FetchPurpose purpose,
                                  KeyPredicate is_needed);
  // The part of prefetch_layers that reads parts and the log.
  Task<Status> scan_gaps(std::vector<LayerKey> keys, KeyPredicate is_needed,
                         std::uint64_t max_concurrency);
  // Also reads what mirrors have, and decodes the small ranges whose parts are in memory.
  Task<Load> plan_load(const std::vector<LayerKey>& keys, Priority priority,
                       KeyPredicate is_needed);
  void plan_key(const LayerKey& key, Load& load);
  void plan_partial_window(const LayerKey& key, Load& load) const;
  void plan_gap(const LayerKey& gap, Load& load) const;
  // `key` consists of split windows, or is a part of one whose frames are split.
  void plan_missing_range(const LayerKey& key, Load& load) const;
  void plan_scans(const LayerKey& gap, Load& load) const;
  // Decodes load.split_ranges from the cached parts in a few jobs, and plans steps for the rest.
  Task<> decode_split_ranges(Load& load);
  [[nodiscard]] std::uint64_t get_read_weight(const LayerKey& key) const;
  void record_read_size(const LayerKey& key, const Layer& layer);
  Task<Status> run_load(Load& load);
  Task<Status> run_steps(Load& load);
  Task<Result<LayerPtr>> run_step(const KeyedLayer& step, const Load& load);
  Task<Result<LayerPtr>> produce_layer(KeyedLayer step, const Load& load);
  Task<Result<LayerPtr>> read_and_pin_windows(LayerKey key, const Load& load);
  // For a range that begins or ends inside a window of kSplitLevel.
  Task<Result<LayerPtr>> read_and_pin_tail(LayerKey key, const Load& load);
  // Reads what it can from the parts on this node, and has the other tiles scanned.
  Task<Result<LayerPtr>> read_layer(LayerKey key, const Load& load);
  Task<Result<LayerPtr>> fetch_if_needed(LayerKey key, const Load& load);

  ServiceContext& context_;
  const TileConfig& config_;
  const TileLoops& loops_;
  LayerStore& store_;
  LayerStore& tails_;  // Caches the ranges after the last whole window of kSplitLevel.
  DeliveryCache& deliveries_;
  Compactor& compactor_;
  MirrorReader& mirrors_;
  LayerFetcher& fetcher_;
  PartReader& parts_;
  ScanClient& scans_;
  const std::uint64_t scan_capacity_;
  // Whether each feed's last read had no volume, or at most kBytesPerLink per packet.
  std::array<std::atomic<bool>, kMaxFeedCount> is_compact_{};

  SingleFlight<LayerKey, Result<LayerPtr>, RangeHash> running_steps_;
  WeightedSemaphore requested_small_scans_;
  WeightedSemaphore requested_packets_;      // Of large scans.
  WeightedSemaphore unstored_packets_;       // Of the whole windows that are being read.
  WeightedSemaphore unpinned_tail_packets_;  // Separate, so that tails do not wait for a rebuild.
};

}  // namespace trafmat
