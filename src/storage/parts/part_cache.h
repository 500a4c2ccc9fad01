#pragma once

#include <cstddef>
#include <deque>
#include <map>
#include <mutex>

#include "common/bytes.h"
#include "common/memory_budget.h"
#include "storage/files/part_types.h"

namespace trafmat {

// Recently received or read parts, evicted in insertion order. It stands in for the page cache,
// which direct I/O bypasses. Thread-safe.
class PartCache {
 public:
  // Registers a reclaimer with `memory`.
  PartCache(MemoryBudget& memory, std::size_t max_bytes);

  // Does nothing if `id` is present.
  void insert_part(const PartId& id, SharedBytes bytes);
  // Returns no bytes if `id` is absent.
  [[nodiscard]] SharedBytes find_part(const PartId& id) const;

 private:
  struct Entry {
    SharedBytes bytes;
    MemoryReservation reservation;
  };

  using Entries = std::map<PartId, Entry>;

  // Requires mutex_.
  void shrink_to(std::size_t byte_count);

  MemoryBudget& memory_;
  const std::size_t max_bytes_;
  mutable std::mutex mutex_;
  Entries entries_;
  std::deque<Entries::iterator> insertion_order_;
  std::size_t byte_count_ = 0;
};

}  // namespace trafmat
