#include "query/execute/scan_cache.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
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

// A layer can be a term of a sum more than once.
absl::flat_hash_map<const Layer*, int> count_occurrences(std::span<const LayerPtr> layers) {
  absl::flat_hash_map<const Layer*, int> counts(layers.size());
  for (const LayerPtr& layer : layers) {
    ++counts[layer.get()];
  }
  return counts;
}

LayerChanges compare_layers(std::span<const LayerPtr> old_layers,
                            std::span<const LayerPtr> new_layers) {
  LayerChanges changes;
  auto unmatched_counts = count_occurrences(new_layers);
  for (const LayerPtr& layer : old_layers) {
    (unmatched_counts[layer.get()]-- > 0 ? changes.retained : changes.removed).push_back(layer);
  }
  for (const LayerPtr& layer : new_layers) {
    if (unmatched_counts[layer.get()]-- > 0) {
      changes.added.push_back(layer);
    }
  }
  return changes;
}

}  // namespace

ScanCache::ScanCache(ServiceContext& context, std::size_t min_link_count)
    : memory_(context.memory),
      min_link_count_(min_link_count),
      update_counter_(context.metrics.get_counter(
          "evaluation_scan_updates_total", "Scans of a shard that started from an earlier one.")) {
  memory_.add_reclaimer([weak_entries = std::weak_ptr(entries_)](std::size_t /*byte_count*/) {
    if (const std::shared_ptr<Entries> entries = weak_entries.lock()) {
      const std::lock_guard lock(entries->mutex);
      entries->list.clear();
    }
  });
}

std::optional<ScanCache::Base> ScanCache::find_base(std::span<const LayerPtr> layers,
                                                    std::uint32_t top_count,
                                                    std::uint32_t prefix_mask) {
  const auto new_layers = count_occurrences(layers);
  const std::size_t link_count = count_stored_links(layers);
  const auto estimate_cost = [&](const Entry& entry) {
    std::size_t retained_count = 0;
    std::size_t old_count = 0;
    for (const LayerReference& old : entry.layers) {
      old_count += old.link_count;
      if (new_layers.contains(old.address)) {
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
  update_counter_.Increment();
  return Base{best->state, compare_layers(old_layers, layers)};
}

void ScanCache::insert_state(std::span<const LayerPtr> layers, ScanStatePtr state) {
  Entry entry;
  for (const LayerPtr& layer : layers) {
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

void ScanCache::replace_state(const ScanStatePtr& state, ScanStatePtr replacement) {
  const std::lock_guard lock(entries_->mutex);
  const auto entry = std::ranges::find(entries_->list, state, &Entry::state);
  if (entry != entries_->list.end() && !(entry->state = std::move(replacement))) {
    entries_->list.erase(entry);
  }
}

}  // namespace trafmat
