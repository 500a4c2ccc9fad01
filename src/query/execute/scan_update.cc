#include "query/execute/scan_update.h"

#include <algorithm>
#include <array>
#include <utility>

namespace trafmat {

ScanUpdate::ScanUpdate(ScanCache::Base base, std::size_t heavy_link_count)
    : base_(std::move(base)), heavy_links_(heavy_link_count) {
  for (const Axis axis : kAxes) {
    sketches_[axis] = std::make_shared<AxisSketch>(*base_.state->sketches[axis]);
  }
  for (const RankedKey link : base_.state->heavy_links) {
    min_heavy_packets_ = std::min(min_heavy_packets_, link.value);
  }
}

Result<std::vector<LayerPtr>> ScanUpdate::update_range(KeyRange range) {
  LayerChanges slices;
  TRAFMAT_ASSIGN(slices.added, slice_key_range(base_.layers.added, range));
  TRAFMAT_ASSIGN(slices.removed, slice_key_range(base_.layers.removed, range));
  if (slices.added.empty() && slices.removed.empty()) {
    return std::vector<LayerPtr>();
  }
  TRAFMAT_ASSIGN(slices.retained, slice_key_range(base_.layers.retained, range));

  std::unique_lock lock(mutex_);
  HeavyLinks heavy_links = heavy_links_.fork_links();
  lock.unlock();
  PerAxis<AxisSketch::Accumulator> accumulators = {
      AxisSketch::Accumulator(*sketches_[kSourceAxis]),
      AxisSketch::Accumulator(*sketches_[kDestinationAxis])};
  ChangeTotals totals;
  std::vector<LinkKey> changed_keys;
  const bool is_complete = stream_link_changes(slices, [&](const LinkChanges& changes) {
    const ChangeTotals batch_totals = compute_change_totals(changes);
    totals += batch_totals;
    if (batch_totals.max_new_count > heavy_links.get_threshold()) {
      heavy_links.add_links(changes.links);
    }
    if (batch_totals.max_old_count >= min_heavy_packets_) {
      for (std::size_t index = 0; index < changes.links.size; ++index) {
        if (changes.old_counts[index] >= min_heavy_packets_) [[unlikely]] {
          changed_keys.push_back(changes.links.get_key(index));
        }
      }
    }
    for (AxisSketch::Accumulator& accumulator : accumulators) {
      accumulator.add_changes(changes);
    }
  });
  for (AxisSketch::Accumulator& accumulator : accumulators) {
    accumulator.flush_counters();
  }
  lock.lock();
  totals_ += totals;
  heavy_links_.merge_links(heavy_links);
  changed_keys_.insert(changed_keys_.end(), changed_keys.begin(), changed_keys.end());
  has_overflow_ |= !is_complete;
  lock.unlock();
  slices.retained.insert(slices.retained.end(), slices.added.begin(), slices.added.end());
  return std::move(slices.retained);
}

std::optional<ScanState> ScanUpdate::finish_update() && {
  const ScanState& old = *base_.state;
  std::ranges::sort(changed_keys_);
  std::uint64_t known_max_packets = totals_.max_new_count;
  for (const auto [key, packets] : old.heavy_links) {
    if (!std::ranges::binary_search(changed_keys_, key)) {
      heavy_links_.add_link(key, packets);
      known_max_packets = std::max(known_max_packets, packets);
    }
  }
  if (!totals_.has_decrease) {
    known_max_packets = std::max(known_max_packets, old.links.max_link_packets);
  }
  // After a decrease, an unchanged link that is not listed could be the largest.
  if (has_overflow_ || (totals_.has_decrease && known_max_packets < old.unlisted_link_bound)) {
    return std::nullopt;
  }
  ScanState state{.links = {.packet_count = old.links.packet_count + totals_.packet_delta,
                            .link_count = old.links.link_count + totals_.link_delta,
                            .max_link_packets = known_max_packets},
                  .sketches = {sketches_[kSourceAxis], sketches_[kDestinationAxis]},
                  .heavy_links = heavy_links_.extract_links()};
  state.unlisted_link_bound = std::max(old.unlisted_link_bound, heavy_links_.get_discarded_bound());
  return state;
}

}  // namespace trafmat
