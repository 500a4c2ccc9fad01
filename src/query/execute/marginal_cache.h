#pragma once

#include <atomic>
#include <cstddef>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <vector>

#include "common/service_context.h"
#include "matrix/marginals.h"

namespace trafmat {

// The marginals of a node's recently evaluated layers. They are keyed by the identity of an
// immutable layer, not by a cut or by tiles, so no move or rollback can make them wrong. The cache
// keeps no layer alive. Thread-safe.
class LayerMarginalCache {
 public:
  // Consecutive chunks of a layer, few enough for one job.
  class Segment {
   public:
    Segment(const LayerPtr& layer, std::span<const LayerChunk> chunks)
        : layer_(layer), chunks_(chunks) {}

    // Returns null until compute_marginals() has returned.
    [[nodiscard]] const Marginals* find_marginals() const { return ready_marginals_; }

   private:
    friend LayerMarginalCache;

    std::weak_ptr<const Layer> layer_;
    std::span<const LayerChunk> chunks_;
    std::mutex mutex_;  // Held during the computation.
    std::optional<Marginals> marginals_;
    std::atomic<const Marginals*> ready_marginals_ = nullptr;
    MemoryReservation reservation_;
  };
  using SegmentPtr = std::shared_ptr<Segment>;

  // Reading the marginals of a smaller layer saves less than it takes to compute them.
  static constexpr std::size_t kDefaultMinLinkCount = 12'000;

  explicit LayerMarginalCache(ServiceContext& context,
                              std::size_t min_link_count = kDefaultMinLinkCount);

  // Whether `layer` gets marginals. A plain one is merged before it has been read often enough.
  [[nodiscard]] bool accepts_layer(const LayerPtr& layer) const;
  // Whether the marginals of layers with this many links fit the cache.
  [[nodiscard]] bool has_capacity(std::size_t link_count) const;

  // Returns the segments of `layers`, which the cache must accept.
  [[nodiscard]] std::vector<SegmentPtr> get_segments(std::span<const LayerPtr> layers);

  // The caller must hold the layer of `segment`. Blocks while another thread does the same, and
  // then does nothing.
  void compute_marginals(const SegmentPtr& segment);

 private:
  struct Entry {
    std::vector<SegmentPtr> segments;
    std::uint64_t use_index = 0;  // Increases with the time of the last use.
    std::size_t byte_count = 0;
  };

  // Shared with the reclaimer, which the MemoryBudget keeps.
  struct Entries {
    // Erases those of freed layers, and then the least recently used. Requires `mutex`.
    void evict_entries(std::size_t max_bytes);

    std::mutex mutex;
    std::map<std::weak_ptr<const Layer>, Entry, std::owner_less<>> by_layer;
    std::uint64_t use_count = 0;
    std::size_t byte_count = 0;
  };

  [[nodiscard]] std::size_t get_capacity_bytes() const;

  MemoryBudget& memory_;
  std::size_t min_link_count_;
  prometheus::Counter& link_counter_;
  std::shared_ptr<Entries> entries_ = std::make_shared<Entries>();
};

}  // namespace trafmat
