#include "storage/parts/part_cache.h"

#include <algorithm>
#include <utility>

namespace trafmat {
namespace {

constexpr std::size_t kEntryOverheadBytes = 256;

}  // namespace

PartCache::PartCache(MemoryBudget& memory, std::size_t max_bytes)
    : memory_(memory), max_bytes_(max_bytes) {
  memory.add_reclaimer([this](std::size_t byte_count) {
    const std::lock_guard lock(mutex_);
    shrink_to(byte_count_ - std::min(byte_count_, byte_count));
  });
}

void PartCache::insert_part(const PartId& id, SharedBytes bytes) {
  MemoryReservation reservation =
      memory_.force_reserve(bytes.size() + kEntryOverheadBytes, MemoryPool::kCaches);
  const std::lock_guard lock(mutex_);
  if (const auto [entry, is_new] = entries_.try_emplace(id); is_new) {
    byte_count_ += reservation.size();
    entry->second = {std::move(bytes), std::move(reservation)};
    insertion_order_.push_back(entry);
    shrink_to(max_bytes_);
  }
}

SharedBytes PartCache::find_part(const PartId& id) const {
  const std::lock_guard lock(mutex_);
  const auto entry = entries_.find(id);
  return entry == entries_.end() ? SharedBytes{} : entry->second.bytes;
}

void PartCache::shrink_to(std::size_t byte_count) {
  for (; byte_count_ > byte_count; insertion_order_.pop_front()) {
    byte_count_ -= insertion_order_.front()->second.reservation.size();
    entries_.erase(insertion_order_.front());
  }
}

}  // namespace trafmat
