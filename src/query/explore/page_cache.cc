#include "query/explore/page_cache.h"

#include <utility>

#include "matrix/packed_builder.h"

namespace trafmat {

void PageCache::offer_page(std::size_t page, std::span<const LayerPtr> layers) {
  if (!accepts_page(page)) {
    return;
  }
  Entry entry;
  std::size_t byte_count = 0;
  for (const LayerPtr& layer : layers) {
    byte_count += entry.layers.emplace_back(pack_layer(layer))->get_memory_bytes();
  }
  entry.reservation = memory_.force_reserve(byte_count);
  const std::lock_guard lock(mutex_);
  used_bytes_ += byte_count;
  entries_.emplace(page, std::move(entry));
}

std::vector<LayerPtr> PageCache::find_page(std::size_t page) const {
  const std::lock_guard lock(mutex_);
  const auto entry = entries_.find(page);
  return entry == entries_.end() ? std::vector<LayerPtr>() : entry->second.layers;
}

bool PageCache::accepts_page(std::size_t page) const {
  const std::lock_guard lock(mutex_);
  return used_bytes_ < limit_bytes_ && !entries_.contains(page) &&
         memory_.get_used_bytes() < memory_.get_limit_bytes() / 3 * 2;
}

}  // namespace trafmat
