#include "tile/moves/placement_history.h"

#include <algorithm>
#include <utility>

namespace trafmat {
namespace {

constexpr std::size_t kMaxMoveCount = 256;  // About 5 MiB.

}  // namespace

void PlacementHistory::record_placement(const PlacementPtr& placement, const Cut& delivered,
                                        TimePoint now) {
  const std::lock_guard lock(mutex_);
  const PlacementPtr previous = std::exchange(current_, placement);
  if (previous->is_formed() && previous->tile_owners != placement->tile_owners) {
    moves_.push_back({previous->tile_owners, now});
    for (const auto& [feed, range] : delivered) {
      moves_.back().delivered_ends[feed] = range.end;
    }
    if (moves_.size() > kMaxMoveCount) {
      moves_.pop_front();
    }
  }
}

PlacementPtr PlacementHistory::find_placement(const Cut& cut, bool is_required,
                                              TimePoint now) const {
  const std::lock_guard lock(mutex_);
  const auto is_recent = [&](const Move& move) { return now < move.time + timeout_; };
  const auto move = std::ranges::find_if(moves_, [&](const Move& candidate) {
    const auto was_delivered = [&](const FeedRange& part) {
      const auto end = candidate.delivered_ends.find(part.feed);
      return end != candidate.delivered_ends.end() && part.range.end <= end->second;
    };
    return (is_recent(candidate) || !is_required) && std::ranges::all_of(cut, was_delivered);
  });
  if (move == moves_.end()) {
    return nullptr;
  }
  auto placement = std::make_shared<Placement>(*current_);
  for (std::size_t tile = 0; tile < placement->tile_owners.size(); ++tile) {
    if (placement->tile_owners[tile] == move->previous_owners[tile]) {
      continue;
    }
    const NodeInfo* const owner = current_->find_node(move->previous_owners[tile]);
    if (owner != nullptr && owner->is_up && !owner->is_overloaded &&
        (!owner->is_draining || is_recent(*move))) {
      placement->tile_owners[tile] = owner->id;
    }
  }
  return placement;
}

}  // namespace trafmat
