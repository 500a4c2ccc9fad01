#include "cluster/tile_assignment.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "cluster/role_candidates.h"

namespace trafmat {
namespace {

// Every node whose tiles change must reorganize its layers, and after a failure it requests a part
// of every scan. So a node's tiles go to, or come from, only this many others, and shares are
// inexact.
constexpr std::size_t kPartnerCount = 10;
constexpr double kShareTolerance = 1.0 / kPartnerCount;

using Tiles = std::vector<std::uint32_t>;

struct Owner {
  NodeId id = 0;
  std::uint64_t capacity = 1;
  Tiles tiles;
};

using Group = std::vector<Owner*>;

// Orders owners by their tiles per capacity after receiving `added_count` tiles.
auto compare_load(std::size_t added_count) {
  return [added_count](const Owner* left, const Owner* right) {
    return (left->tiles.size() + added_count) * right->capacity <
           (right->tiles.size() + added_count) * left->capacity;
  };
}

// Returns the owners that are too far from their share, and partners for them and for
// `unassigned_count` tiles.
Group select_affected_owners(std::vector<Owner>& owners, std::size_t unassigned_count) {
  Group sorted;
  double total_capacity = 0;
  for (Owner& owner : owners) {
    sorted.push_back(&owner);
    total_capacity += static_cast<double>(owner.capacity);
  }
  std::ranges::sort(sorted, {}, [](const Owner* owner) {
    return std::pair(
        static_cast<double>(owner->tiles.size()) / static_cast<double>(owner->capacity), owner->id);
  });
  // In units of the tolerance.
  const auto get_excess = [&](const Owner* owner) {
    const double share = kTileCount * static_cast<double>(owner->capacity) / total_capacity;
    return (static_cast<double>(owner->tiles.size()) - share) / (kShareTolerance * share + 1);
  };
  std::size_t receiver_count =
      kPartnerCount * ((unassigned_count * owners.size() + kTileCount - 1) / kTileCount);
  std::size_t donor_count = 0;
  for (const Owner* owner : sorted) {
    receiver_count += get_excess(owner) > 1 ? kPartnerCount : 0;
    donor_count += get_excess(owner) < -1 ? kPartnerCount : 0;
  }
  Group group;
  for (std::size_t index = 0; index < sorted.size(); ++index) {
    if (index < receiver_count || index + donor_count >= sorted.size() ||
        std::abs(get_excess(sorted[index])) > 1) {
      group.push_back(sorted[index]);
    }
  }
  return group;
}

// Minimizes the highest load in `group`. Returns whether a tile was assigned or moved.
bool balance_group(const Group& group, const Tiles& unassigned) {
  for (const std::uint32_t tile : unassigned) {
    std::ranges::min(group, compare_load(1))->tiles.push_back(tile);
  }
  bool has_changed = !unassigned.empty();
  while (!group.empty()) {
    Owner& donor = *std::ranges::max(group, compare_load(0));
    Owner& receiver = *std::ranges::min(group, compare_load(1));
    if ((receiver.tiles.size() + 1) * donor.capacity >= donor.tiles.size() * receiver.capacity) {
      break;
    }
    receiver.tiles.push_back(donor.tiles.back());
    donor.tiles.pop_back();
    has_changed = true;
  }
  return has_changed;
}

// Returning a displaced tile restores the tile sets with which the nodes built their older layers.
void update_displaced_tiles(Placement& placement) {
  for (std::uint32_t tile = 0; tile < kTileCount; ++tile) {
    if (!placement.is_node_up(placement.tile_owners[tile])) {
      placement.displaced_tiles.try_emplace(tile, placement.tile_owners[tile]);
    }
  }
  std::erase_if(placement.displaced_tiles, [&](const auto& entry) {
    const NodeInfo* owner = placement.find_node(entry.second);
    if (owner != nullptr && owner->is_eligible()) {
      placement.planned_tiles[entry.first] = owner->id;
    }
    return owner == nullptr || owner->is_up || owner->is_draining;
  });
}

// Adds each tile to its planned owner, or else to its current one. Returns the tiles for which
// `owners` has neither.
Tiles collect_tiles(const Placement& placement, std::vector<Owner>& owners) {
  Tiles unassigned;
  for (std::uint32_t tile = 0; tile < kTileCount; ++tile) {
    const auto plan = placement.planned_tiles.find(tile);
    Owner* owner =
        plan != placement.planned_tiles.end() ? find_candidate(owners, plan->second) : nullptr;
    owner = owner != nullptr ? owner : find_candidate(owners, placement.tile_owners[tile]);
    (owner != nullptr ? owner->tiles : unassigned).push_back(tile);
  }
  // A donor gives its last tiles first, so those that are moving anyway come last.
  for (Owner& owner : owners) {
    std::ranges::partition(owner.tiles, [&](std::uint32_t tile) {
      return !placement.displaced_tiles.contains(tile) && !placement.planned_tiles.contains(tile);
    });
  }
  return unassigned;
}

}  // namespace

void assign_tiles(Placement& placement) {
  update_displaced_tiles(placement);
  std::vector<Owner> owners = select_candidates<Owner>(placement, [](const NodeInfo& node) {
    return std::pair(!node.is_draining, !node.is_dedicated());
  });
  Tiles unassigned = collect_tiles(placement, owners);
  while (balance_group(select_affected_owners(owners, unassigned.size()), unassigned)) {
    unassigned.clear();
  }
  placement.planned_tiles.clear();
  for (const Owner& owner : owners) {
    for (const std::uint32_t tile : owner.tiles) {
      if (!placement.is_node_up(placement.tile_owners[tile])) {
        placement.tile_owners[tile] = owner.id;
      } else if (placement.tile_owners[tile] != owner.id) {
        placement.planned_tiles[tile] = owner.id;
      }
    }
  }
}

}  // namespace trafmat
