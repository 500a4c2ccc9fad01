#include "layers/moves/placement_history.h"

#include <algorithm>
#include <utility>

#include "layers/tile_protocol.h"
#include "matrix/tile_split.h"

namespace trafmat {
namespace {

constexpr std::size_t kMaxMoveCount = 256;  // About 5 MiB.

// No owner keeps layers of such a range, so each one would request its own scan of it.
bool is_below_cascade(const FeedRange& entry) {
  return entry.range.size() < get_window_size(kMaxScanLevel);
}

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

PlacementPtr PlacementHistory::find_placement(const Placement& current, const Cut& cut,
                                              bool is_required, TimePoint now) const {
  const std::lock_guard lock(mutex_);
  const auto is_recent = [&](const Move& move) { return now < move.time + timeout_; };
  const auto move = std::ranges::find_if(moves_, [&](const Move& candidate) {
    const auto was_delivered = [&](const FeedRange& part) {
      const auto end = candidate.delivered_ends.find(part.feed);
      return end != candidate.delivered_ends.end() && part.range.end <= end->second;
    };
    return (is_recent(candidate) || !is_required) && std::ranges::all_of(cut, was_delivered);
  });
  // An evaluation that a failure interrupts is retried before the move is recorded.
  const bool is_unrecorded = move == moves_.end();
  if (is_unrecorded && (current.version <= current_->version || !current_->is_formed())) {
    return nullptr;
  }
  const std::vector<NodeId>& previous_owners =
      is_unrecorded ? current_->tile_owners : move->previous_owners;
  auto placement = std::make_shared<Placement>(current);
  std::vector<std::size_t> lost_tiles;
  for (std::size_t tile = 0; tile < placement->tile_owners.size(); ++tile) {
    if (placement->tile_owners[tile] == previous_owners[tile]) {
      continue;
    }
    const NodeInfo* const owner = current.find_node(previous_owners[tile]);
    // The required windows are being rebuilt anyway, and most queries are about them.
    if (owner != nullptr && !(owner->is_overloaded && is_required) && owner->is_up &&
        (!owner->is_draining || is_unrecorded || is_recent(*move))) {
      placement->tile_owners[tile] = owner->id;
    } else {
      lost_tiles.push_back(tile);
    }
  }
  if (!lost_tiles.empty() && !cut.empty() && std::ranges::all_of(cut, is_below_cascade)) {
    const std::size_t hash = get_tile(make_link_key(
        cut.front().feed, static_cast<std::uint32_t>(cut.front().range.end >> kMinLevel)));
    const NodeId substitute = placement->tile_owners[lost_tiles[hash % lost_tiles.size()]];
    for (const std::size_t tile : lost_tiles) {
      placement->tile_owners[tile] = substitute;
    }
  }
  return placement;
}

}  // namespace trafmat
