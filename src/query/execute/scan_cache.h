#pragma once

#include <cstdint>
#include <list>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <vector>

#include "common/service_context.h"
#include "matrix/column_sum.h"
#include "query/execute/axis_sketch.h"
#include "query/execute/contender_history.h"

namespace trafmat {

// What a scan has counted in the sum of some layers, without filters.
struct ScanState {
  LinkTotals links;
  PerAxis<std::shared_ptr<const AxisSketch>> sketches;
  std::vector<RankedKey> heavy_links;     // With their exact packets.
  std::uint32_t unlisted_link_bound = 0;  // No other link has more packets.
};

using ScanStatePtr = std::shared_ptr<const ScanState>;

// The states of a node's recent scans, from which the scan of a similar sum of layers can start.
// A state is keyed by the identity of its immutable layers, not by a cut or by tiles, so no move or
// rollback can make it wrong. Thread-safe.
class ScanCache {
 public:
  struct Base {
    ScanStatePtr state;
    LayerChanges layers;       // From those of `state` to the requested ones.
    double relative_cost = 1;  // Of the update, estimated, where a full scan costs 1.
  };

  // A smaller scan gains less than it takes to copy its state.
  static constexpr std::size_t kDefaultMinLinkCount = std::size_t{1} << 19;

  explicit ScanCache(ServiceContext& context, std::size_t min_link_count = kDefaultMinLinkCount);

  [[nodiscard]] std::size_t get_min_link_count() const { return min_link_count_; }

  [[nodiscard]] ContenderHistory& get_contender_history() { return contender_history_; }

  // Returns the state that is cheapest to update to `layers`, unless a full scan costs less.
  [[nodiscard]] std::optional<Base> find_base(std::span<const LayerPtr> layers,
                                              std::uint32_t top_count, std::uint32_t prefix_mask);

  void insert_state(std::span<const LayerPtr> layers, ScanStatePtr state);
  // Does nothing if `state` is not cached. A null `replacement` erases it.
  void replace_state(const ScanStatePtr& state, ScanStatePtr replacement);

 private:
  struct Entry {
    ScanStatePtr state;
    std::vector<std::weak_ptr<const Layer>> layers;
    std::size_t link_count = 0;
    // Small layers are freed soon after their merge, but an update must subtract them.
    std::vector<LayerPtr> pinned_layers;
    std::size_t byte_count = 0;     // With the pinned layers, which are charged already.
    MemoryReservation reservation;  // For the rest.
  };

  // Shared with the reclaimer, which the MemoryBudget keeps.
  struct Entries {
    std::mutex mutex;
    std::list<Entry> list;  // Newest first.
  };

  MemoryBudget& memory_;
  std::size_t min_link_count_;
  prometheus::Counter& update_counter_;
  ContenderHistory contender_history_;
  std::shared_ptr<Entries> entries_ = std::make_shared<Entries>();
};

}  // namespace trafmat
