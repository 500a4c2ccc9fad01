#include "query/execute/scan_cache.h"

#include <algorithm>
#include <iterator>
#include <utility>

namespace trafmat {
namespace {

constexpr std::size_t kMemoryLimitDivisor = 32;
constexpr std::size_t kMaxEntryCount = 48;

// Per stored link, relative to a full scan. journal/differential-scans.md has the measurements.
constexpr double kChangedLinkCost = 1.25;
constexpr double kRetainedLinkCost = 0.35;
// A full scan also chooses new candidates, so it is preferred at about equal cost.
constexpr double kMaxUpdateCost = 0.9;

std::vector<LayerPtr> sort_by_address(std::span<const LayerPtr> layers) {
  std::vector<LayerPtr> sorted(layers.begin(), layers.end());
  std::ranges::sort(sorted);
  return sorted;
}

// Both inputs are sorted.
LayerChanges compare_layers(const std::vector<LayerPtr>& old_layers,
                            const std::vector<LayerPtr>& new_layers) {
  LayerChanges changes;
  std::ranges::set_difference(new_layers, old_layers, std::back_inserter(changes.added));
  std::ranges::set_difference(old_layers, new_layers, std::back_inserter(changes.removed));
  std::ranges::set_intersection(old_layers, new_layers, std::back_inserter(changes.retained));
  return changes;
}

}  // namespace

ScanCache::ScanCache(MemoryBudget& memory, std::size_t min_link_count)
    : memory_(memory), min_link_count_(min_link_count) {
  memory.add_reclaimer([weak_entries = std::weak_ptr(entries_)](std::size_t /*byte_count*/) {
    if (const std::shared_ptr<Entries> entries = weak_entries.lock()) {
      const std::lock_guard lock(entries->mutex);
      entries->list.clear();
    }
  });
}

std::optional<ScanCache::Base> ScanCache::find_base(std::span<const LayerPtr> layers,
                                                    std::uint32_t top_count,
                                                    std::uint32_t prefix_mask) {
  const std::vector<LayerPtr> new_layers = sort_by_address(layers);
  const std::size_t link_count = count_stored_links(layers);
  const auto estimate_cost = [&](const Entry& entry) {
    std::size_t retained_count = 0;
    std::size_t old_count = 0;
    for (const LayerReference& old : entry.layers) {
      old_count += old.link_count;
      if (std::ranges::binary_search(new_layers, old.address, {}, &LayerPtr::get)) {
        retained_count += old.link_count;
      }
    }
    const double changed_count = static_cast<double>(link_count + old_count) - 2.0 * retained_count;
    return kChangedLinkCost * changed_count + kRetainedLinkCost * retained_count;
  };

  const std::lock_guard lock(entries_->mutex);
  std::erase_if(entries_->list, [](const Entry& entry) {
    return std::ranges::any_of(entry.layers, [](const auto& old) { return old.layer.expired(); });
  });
  const Entry* best = nullptr;
  double best_cost = kMaxUpdateCost * link_count;
  for (const Entry& entry : entries_->list) {
    if (entry.state->sketches[kSourceAxis]->can_rank(top_count, prefix_mask)) {
      if (const double cost = estimate_cost(entry); cost < best_cost) {
        best = &entry;
        best_cost = cost;
      }
    }
  }
  if (best == nullptr) {
    return std::nullopt;
  }
  std::vector<LayerPtr> old_layers;
  for (const LayerReference& old : best->layers) {
    if (!old_layers.emplace_back(old.layer.lock())) {
      return std::nullopt;
    }
  }
  ++hit_count_;
  return Base{best->state, compare_layers(old_layers, new_layers)};
}

void ScanCache::insert_state(std::span<const LayerPtr> layers, ScanStatePtr state) {
  Entry entry;
  for (const LayerPtr& layer : sort_by_address(layers)) {
    entry.layers.push_back({layer.get(), layer->get_link_count(), layer});
    if (!layer->is_packed()) {
      entry.pinned_layers.push_back(layer);
      entry.byte_count += layer->get_memory_bytes();
    }
  }
  std::size_t state_bytes =
      std::span(entry.layers).size_bytes() + std::span(state->heavy_links).size_bytes();
  for (const auto& sketch : state->sketches) {
    state_bytes += sketch->get_memory_bytes();
  }
  entry.byte_count += state_bytes;
  entry.state = std::move(state);
  const std::size_t capacity_bytes = memory_.get_limit_bytes() / kMemoryLimitDivisor;
  if (entry.byte_count > capacity_bytes || memory_.is_exceeded()) {
    return;
  }
  entry.reservation = memory_.force_reserve(state_bytes);

  const std::lock_guard lock(entries_->mutex);
  std::list<Entry>& list = entries_->list;
  list.push_front(std::move(entry));
  std::size_t total_bytes = 0;
  std::size_t entry_count = 0;
  std::erase_if(list, [&](const Entry& kept) {
    total_bytes += kept.byte_count;
    return total_bytes > capacity_bytes || ++entry_count > kMaxEntryCount;
  });
}

void ScanCache::erase_state(const ScanStatePtr& state) {
  const std::lock_guard lock(entries_->mutex);
  std::erase_if(entries_->list, [&](const Entry& entry) { return entry.state == state; });
}

}  // namespace trafmat
