#pragma once

#include <cstddef>
#include <cstdint>
#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <tuple>
#include <vector>

#include "common/memory_budget.h"
#include "query/volume/marginal.h"

namespace trafmat {

// Keeps the marginals of the volumes that still exist, and evicts the least recently used. A layer
// belongs to many cuts, so it is usually decoded once for all rankings. Thread-safe.
class MarginalCache {
 public:
  struct Value {
    VolumeCoverage coverage;
    std::vector<MarginalPtr> marginals;
  };

  // Registers a reclaimer with `memory`.
  MarginalCache(MemoryBudget& memory, std::size_t limit_bytes);

  // As compute_marginals() for `links` of `volume`. May block while another thread computes the
  // same.
  Result<Value> get_marginals(const VolumePtr& volume, KeyRange links, const QueryOptions& options,
                              const std::vector<Dimension>& dimensions);

 private:
  using SliceId = std::tuple<std::uint64_t, LinkKey, LinkKey>;
  using Key = std::tuple<SliceId, std::vector<Dimension>, QueryOptions>;

  struct Slot {
    std::weak_ptr<const Volume> volume;
    std::mutex mutex;  // Held during the computation.
    // The others are guarded by mutex_.
    std::optional<Value> value;
    MemoryReservation reservation;
    std::list<Key>::iterator use_position;
  };
  using Slots = std::map<Key, std::shared_ptr<Slot>>;

  // These three require mutex_.
  std::shared_ptr<Slot> find_or_add_slot(const Key& key, const VolumePtr& volume);
  Slots::iterator erase_slot(Slots::iterator slot);
  void evict_slots(std::size_t max_bytes);

  MemoryBudget& memory_;
  const std::size_t limit_bytes_;
  std::mutex mutex_;
  Slots slots_;
  std::list<Key> use_order_;  // Least recently used first.
  std::size_t byte_count_ = 0;
  std::size_t additions_until_sweep_ = 0;
};

}  // namespace trafmat
