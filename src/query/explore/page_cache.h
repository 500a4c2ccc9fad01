#pragma once

#include <cstddef>
#include <map>
#include <mutex>
#include <span>
#include <vector>

#include "common/memory_budget.h"
#include "matrix/layer.h"

namespace trafmat {

// Keeps packed copies of the pages of an export that reads them repeatedly. It accepts a page only
// while a third of the node's memory is free, so that it displaces no other cache. Thread-safe.
class PageCache {
 public:
  explicit PageCache(MemoryBudget& memory) : memory_(memory) {}

  // The initial limit is 0. Call this before any concurrent use.
  void set_limit_bytes(std::size_t limit_bytes) { limit_bytes_ = limit_bytes; }

  void offer_page(std::size_t page, std::span<const LayerPtr> layers);

  // Returns packed layers, or none if the page is not cached.
  [[nodiscard]] std::vector<LayerPtr> find_page(std::size_t page) const;

 private:
  struct Entry {
    std::vector<LayerPtr> layers;
    MemoryReservation reservation;
  };

  [[nodiscard]] bool accepts_page(std::size_t page) const;

  MemoryBudget& memory_;
  std::size_t limit_bytes_ = 0;
  mutable std::mutex mutex_;  // Guards the next two members.
  std::size_t used_bytes_ = 0;
  std::map<std::size_t, Entry> entries_;
};

}  // namespace trafmat
