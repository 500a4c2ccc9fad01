#include "tile/placement_history.h"

#include <algorithm>
#include <utility>

namespace trafmat {

void PlacementHistory::record_placement(const PlacementPtr& placement, const Cut& delivered,
                                        TimePoint now) {
  const std::lock_guard lock(mutex_);
  const PlacementPtr previous = std::exchange(current_, placement);
  if (previous->is_formed() && previous->tile_owners != placement->tile_owners) {
    entries_.push_back({previous, now + timeout_});
    for (const auto& [feed, range] : delivered) {
      entries_.back().delivered_ends[feed] = range.end;
    }
  }
  std::erase_if(entries_, [&](const Entry& entry) {
    return entry.expiry_time <= now ||
           std::ranges::any_of(entry.placement->tile_owners, [&](NodeId id) {
             const NodeInfo* owner = entry.placement->find_node(id);
             return owner == nullptr || !placement->is_process_up(id, owner->incarnation);
           });
  });
}

PlacementPtr PlacementHistory::find_placement(const Cut& cut, TimePoint now) const {
  const std::lock_guard lock(mutex_);
  for (const Entry& entry : entries_) {
    const auto was_delivered = [&](const FeedRange& part) {
      return entry.delivered_ends.contains(part.feed) &&
             part.range.end <= entry.delivered_ends.at(part.feed);
    };
    if (now < entry.expiry_time && std::ranges::all_of(cut, was_delivered)) {
      return entry.placement;
    }
  }
  return nullptr;
}

}  // namespace trafmat
