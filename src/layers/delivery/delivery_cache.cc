#include "layers/delivery/delivery_cache.h"

#include <algorithm>
#include <utility>

namespace trafmat {
namespace {

constexpr std::size_t kEntryOverheadBytes = 256;

}  // namespace

DeliveryCache::DeliveryCache(MemoryBudget& budget, std::size_t limit_bytes)
    : budget_(budget), limit_bytes_(limit_bytes) {
  budget_.add_reclaimer([this](std::size_t byte_count) { evict_windows(byte_count); },
                        MemoryPool::kDeliveries);
}

void DeliveryCache::insert_window(const LayerKey& key, SharedBytes encoded_layer,
                                  bool is_high_cardinality) {
  // The allocator rounds a size up by an eighth on average.
  MemoryReservation reservation = budget_.force_reserve(
      encoded_layer.size() * 9 / 8 + kEntryOverheadBytes, MemoryPool::kDeliveries);
  const std::size_t high_cardinality_bytes = is_high_cardinality ? reservation.size() : 0;
  {
    const std::lock_guard lock(mutex_);
    if (is_high_cardinality && 2 * high_cardinality_bytes_ >= memory_bytes_) {
      return;
    }
    if (!newest_tiles_ || *newest_tiles_ != key.tiles) {
      newest_tiles_ = std::make_shared<const TileSet>(key.tiles);
    }
    const auto [entry, is_new] = entries_.try_emplace(
        {key.feed, key.range}, Entry{newest_tiles_, std::move(encoded_layer),
                                     std::move(reservation), high_cardinality_bytes});
    if (is_new) {
      memory_bytes_ += entry->second.reservation.size();
      high_cardinality_bytes_ += high_cardinality_bytes;
      entry->second.use_position = use_order_.insert(use_order_.end(), entry->first);
    }
  }
  evict_windows(0);
}

CachedWindow DeliveryCache::find_window(FeedId feed, OffsetRange range) {
  const std::lock_guard lock(mutex_);
  const auto entry = entries_.find({feed, range});
  if (entry == entries_.end()) {
    return {};
  }
  use_order_.splice(use_order_.end(), use_order_, entry->second.use_position);
  return {*entry->second.tiles, entry->second.encoded_layer};
}

void DeliveryCache::erase_windows_before(FeedId feed, std::uint64_t valid_offset) {
  const std::lock_guard lock(mutex_);
  const auto end = entries_.lower_bound({feed, {valid_offset, 0}});
  for (auto entry = entries_.lower_bound({feed, {}}); entry != end;) {
    entry = erase_entry(entry);
  }
}

std::size_t DeliveryCache::get_memory_bytes() const {
  const std::lock_guard lock(mutex_);
  return memory_bytes_;
}

void DeliveryCache::evict_windows(std::size_t byte_count) {
  const std::lock_guard lock(mutex_);
  const std::size_t target_bytes =
      std::min(limit_bytes_, memory_bytes_ - std::min(memory_bytes_, byte_count));
  while (memory_bytes_ > target_bytes) {
    erase_entry(entries_.find(use_order_.front()));
  }
}

DeliveryCache::EntryMap::iterator DeliveryCache::erase_entry(EntryMap::iterator entry) {
  memory_bytes_ -= entry->second.reservation.size();
  high_cardinality_bytes_ -= entry->second.high_cardinality_bytes;
  use_order_.erase(entry->second.use_position);
  return entries_.erase(entry);
}

}  // namespace trafmat
