#include "query/execute/scan_cache.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <array>
#include <bit>
#include <utility>

#include "matrix/packed_links.h"

namespace trafmat {
namespace {

constexpr std::size_t kMemoryLimitDivisor = 32;
// Per power of two of links. Small scans are frequent, and must not displace the large ones.
constexpr int kMaxEntriesPerSize = 12;

// Per stored link, relative to a full scan. journal/differential-scans.md has the measurements.
constexpr double kChangedLinkCost = 1.6;
constexpr double kChangedFlatLinkCost = 1.2;  // Few retained links match those of a scan.
constexpr double kRetainedLinkCost = 0.35;
// A full scan also chooses new candidates, so it is preferred at about equal cost.
constexpr double kMaxUpdateCost = 0.9;
// No state whose links differ by a larger factor is cheap enough.
constexpr double kMaxSizeRatio = 2.5;

// A layer can be a term of a sum more than once.
absl::flat_hash_map<const Layer*, int> count_occurrences(std::span<const LayerPtr> layers) {
  absl::flat_hash_map<const Layer*, int> counts(layers.size());
  for (const LayerPtr& layer : layers) {
    ++counts[layer.get()];
  }
  return counts;
}

// Returns nullopt if one of the layers has been freed.
std::optional<std::vector<LayerPtr>> lock_layers(
    std::span<const std::weak_ptr<const Layer>> references) {
  std::vector<LayerPtr> layers;
  layers.reserve(references.size());
  for (const std::weak_ptr<const Layer>& reference : references) {
    if (!layers.emplace_back(reference.lock())) {
      return std::nullopt;
    }
  }
  return layers;
}

// A new layer that merges some of the old ones is replaced by its terms.
LayerChanges compare_layers(std::span<const LayerPtr> old_layers,
                            std::span<const LayerPtr> new_layers) {
  LayerChanges changes;
  auto unmatched_counts = count_occurrences(old_layers);
  const auto is_unmatched = [&](const LayerPtr& layer) {
    const auto entry = unmatched_counts.find(layer.get());
    return entry != unmatched_counts.end() && entry->second > 0;
  };
  const auto match_layer = [&](const LayerPtr& layer) {
    (unmatched_counts[layer.get()]-- > 0 ? changes.retained : changes.added).push_back(layer);
  };
  for (const LayerPtr& layer : new_layers) {
    const auto terms = is_unmatched(layer) ? std::nullopt : lock_layers(layer->get_terms());
    if (terms && std::ranges::any_of(*terms, is_unmatched) &&
        std::ranges::none_of(*terms, is_spilled)) {
      std::ranges::for_each(*terms, match_layer);
    } else {
      match_layer(layer);
    }
  }
  for (const LayerPtr& layer : old_layers) {
    if (unmatched_counts[layer.get()]-- > 0) {
      changes.removed.push_back(layer);
    }
  }
  return changes;
}

double estimate_update_cost(const LayerChanges& changes) {
  double cost = kRetainedLinkCost * count_stored_links(changes.retained);
  for (const std::span layers : {std::span(changes.added), std::span(changes.removed)}) {
    for (const LayerPtr& layer : layers) {
      cost += (is_flat_or_spilled(layer) ? kChangedFlatLinkCost : kChangedLinkCost) *
              layer->get_link_count();
    }
  }
  return cost;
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
  const auto link_count = static_cast<double>(count_stored_links(layers));
  std::optional<Base> best;
  double best_cost = kMaxUpdateCost * link_count;
  const std::lock_guard lock(entries_->mutex);
  std::erase_if(entries_->list, [](const Entry& entry) {
    return std::ranges::any_of(entry.layers, &std::weak_ptr<const Layer>::expired);
  });
  for (const Entry& entry : entries_->list) {
    if (entry.link_count * kMaxSizeRatio < link_count ||
        entry.link_count > kMaxSizeRatio * link_count ||
        !entry.state->sketches[kSourceAxis]->can_rank(top_count, prefix_mask)) {
      continue;
    }
    if (const auto old_layers = lock_layers(entry.layers)) {
      LayerChanges changes = compare_layers(*old_layers, layers);
      if (const double cost = estimate_update_cost(changes); cost < best_cost) {
        best = Base{entry.state, std::move(changes), cost / link_count};
        best_cost = cost;
      }
    }
  }
  update_counter_.Increment(best ? 1 : 0);
  return best;
}

void ScanCache::insert_state(std::span<const LayerPtr> layers, ScanStatePtr state) {
  Entry entry{.layers = {layers.begin(), layers.end()}, .link_count = count_stored_links(layers)};
  for (const LayerPtr& layer : layers) {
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
  entry.reservation = memory_.force_reserve(state_bytes, MemoryPool::kCaches);

  const std::lock_guard lock(entries_->mutex);
  std::list<Entry>& list = entries_->list;
  list.push_front(std::move(entry));
  std::size_t total_bytes = 0;
  std::array<int, 65> counts_by_size = {};
  std::erase_if(list, [&](const Entry& kept) {
    if (++counts_by_size[std::bit_width(kept.link_count)] > kMaxEntriesPerSize) {
      return true;
    }
    total_bytes += kept.byte_count;
    return total_bytes > capacity_bytes;
  });
}

void ScanCache::replace_state(const ScanStatePtr& state, ScanStatePtr replacement) {
  const std::lock_guard lock(entries_->mutex);
  const auto entry = std::ranges::find(entries_->list, state, &Entry::state);
  if (entry == entries_->list.end()) {
    return;
  }
  if (replacement) {
    entry->state = std::move(replacement);
  } else {
    entries_->list.erase(entry);
  }
}

}  // namespace trafmat
