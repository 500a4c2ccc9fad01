#pragma once

#include <cstddef>
#include <cstdint>
#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <tuple>
#include <utility>
#include <vector>

#include "common/clock.h"
#include "common/memory_budget.h"
#include "query/volume/marginal.h"

namespace trafmat {

// Keeps the marginals of the volumes that still exist or were recently used, and evicts the least
// recently used. A layer belongs to many cuts, so it is usually decoded once for all rankings. The
// key is the volume's content, because each request gets new copies of small layers. Thread-safe.
class MarginalCache {
 public:
  struct Value {
    VolumeCoverage coverage;
    std::vector<MarginalPtr> marginals;
    std::shared_ptr<MemoryReservation> reservation;  // Set unless the cache holds the marginals.
  };

  // Registers a reclaimer with `memory`.
  MarginalCache(MemoryBudget& memory, std::size_t limit_bytes);

  // One of the results of divide_volume(), whose other argument must not vary.
  struct Part {
    VolumePtr whole;
    std::size_t index = 0;
    VolumePtr volume;
  };

  [[nodiscard]] std::size_t get_limit_bytes() const { return limit_bytes_; }

  // Whether get_marginals() would compute nothing itself.
  [[nodiscard]] bool has_marginals(const Part& part, const QueryOptions& options,
                                   const std::vector<Dimension>& dimensions);

  // As compute_marginals() for part.volume. May block while another thread computes the same.
  Result<Value> get_marginals(const Part& part, const QueryOptions& options,
                              const std::vector<Dimension>& dimensions);

 private:
  using SliceId = std::pair<__uint128_t, std::size_t>;
  using Key = std::tuple<SliceId, std::vector<Dimension>, QueryOptions>;

  struct Slot {
    std::mutex mutex;  // Held during the computation.
    // The others are guarded by mutex_.
    std::weak_ptr<const Volume> volume;
    TimePoint use_time;
    std::optional<Value> value;
    MemoryReservation reservation;
    std::list<Key>::iterator use_position;
  };
  using Slots = std::map<Key, std::shared_ptr<Slot>>;

  // These three require mutex_.
  std::shared_ptr<Slot> find_or_add_slot(const Key& key);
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
