#pragma once

#include <cstddef>
#include <list>
#include <map>
#include <utility>

#include "common/memory_budget.h"
#include "common/rollback_count.h"

namespace trafmat {

// A cache of immutable values that evicts the least recently used ones. Its entries are charged to
// a MemoryBudget. A rollback of a log empties it. Not thread-safe.
template <typename Key, typename Value>
class LruCache {
 public:
  LruCache(MemoryBudget& memory, std::size_t capacity_bytes)
      : memory_(memory), capacity_bytes_(capacity_bytes) {}

  [[nodiscard]] std::size_t get_byte_count() const { return byte_count_; }

  // Returns Value{} if `key` is absent.
  [[nodiscard]] Value find_value(const Key& key) {
    clear_after_rollback();
    const auto entry = entries_.find(key);
    if (entry == entries_.end()) {
      return {};
    }
    use_order_.splice(use_order_.end(), use_order_, entry->second.use_position);
    return entry->second.value;
  }

  // `byte_count` is the memory that `key` and `value` own. Does nothing if `key` is present, or if
  // `stamp`, which precedes the computation of `value`, is not current.
  void insert_value(const Key& key, Value value, std::size_t byte_count, CacheStamp stamp = {}) {
    clear_after_rollback();
    if (!stamp.is_current()) {
      return;
    }
    const auto [entry, is_new] = entries_.try_emplace(key);
    if (!is_new) {
      return;
    }
    byte_count += kEntryOverheadBytes;
    byte_count_ += byte_count;
    while (byte_count_ > capacity_bytes_ && !use_order_.empty()) {
      byte_count_ -= entries_.extract(*use_order_.front()).mapped().reservation.size();
      use_order_.pop_front();
    }
    entry->second = {std::move(value), memory_.force_reserve(byte_count),
                     use_order_.insert(use_order_.end(), &entry->first)};
  }

 private:
  struct Entry {
    Value value;
    MemoryReservation reservation;
    typename std::list<const Key*>::iterator use_position;
  };

  void clear_after_rollback() {
    if (stamp_.renew()) {
      use_order_.clear();
      entries_.clear();
      byte_count_ = 0;
    }
  }

  static constexpr std::size_t kEntryOverheadBytes = sizeof(Key) + sizeof(Entry) + 64;

  MemoryBudget& memory_;
  std::size_t capacity_bytes_;
  std::size_t byte_count_ = 0;
  CacheStamp stamp_;
  std::map<Key, Entry> entries_;
  std::list<const Key*> use_order_;  // Least recently used first.
};

}  // namespace trafmat
