#include "control/placement/tile_assignment.h"

#include <algorithm>
#include <cmath>
#include <iterator>
#include <map>
#include <utility>

#include "control/placement/role_candidates.h"
#include "control/placement/standby_assignment.h"

namespace trafmat {
namespace {

// In a large cluster, shares are inexact by as much as a partner adds (journal/tile-moves.md).
constexpr double kShareTolerance = 1.0 / kPartnerCount;

using Tiles = std::vector<std::uint32_t>;

struct Owner {
  NodeId id = 0;
  std::uint64_t capacity = 1;
  std::uint32_t load_percent = 100;
  Tiles tiles;
  std::uint32_t cell = 0;
};

using Group = std::vector<Owner*>;

// Orders owners by their tiles per capacity after receiving `added_count` tiles.
auto compare_load(std::size_t added_count) {
  return [added_count](const Owner* left, const Owner* right) {
    return (left->tiles.size() + added_count) * right->capacity <
           (right->tiles.size() + added_count) * left->capacity;
  };
}

// The members of a cell keep the tiles of one that has failed.
double get_share_tolerance(const Placement& placement) {
  if (!placement.has_cells() || placement.displaced_tiles.empty()) {
    return kShareTolerance;
  }
  const auto node_count = static_cast<double>(placement.nodes.size());
  const double promoted_share = 1 / std::max((node_count / placement.cell_count) - 2, 3.0);
  return kShareTolerance + promoted_share + (node_count / kTileCount);  // And one tile of rounding.
}

double sum_capacities(const Group& owners) {
  double capacity = 0;
  for (const Owner* owner : owners) {
    capacity += static_cast<double>(owner->capacity);
  }
  return capacity;
}

std::size_t count_tiles(const Group& owners) {
  std::size_t tile_count = 0;
  for (const Owner* owner : owners) {
    tile_count += owner->tiles.size();
  }
  return tile_count;
}

// Returns the owners that are too far from their share, the least busy others as receivers of their
// excess and of `unassigned_count` tiles, and the busiest others as donors.
Group select_affected_owners(const Group& owners, std::size_t unassigned_count, double tolerance) {
  const double total_capacity = sum_capacities(owners);
  const auto total_count = static_cast<double>(count_tiles(owners) + unassigned_count);
  Group group;
  Group others;
  auto excess_count = static_cast<double>(unassigned_count);
  double deficit_count = 0;
  for (Owner* const owner : owners) {
    const double share = total_count * static_cast<double>(owner->capacity) / total_capacity;
    const double difference = static_cast<double>(owner->tiles.size()) - share;
    if (std::abs(difference) <= tolerance * share + 1) {
      others.push_back(owner);
    } else {
      group.push_back(owner);
      (difference > 0 ? excess_count : deficit_count) += std::abs(difference);
    }
  }
  std::ranges::sort(others, {}, [](const Owner* owner) {
    return std::pair(static_cast<double>(owner->tiles.size() * owner->load_percent) /
                         static_cast<double>(owner->capacity),
                     owner->id);
  });
  const auto count_partners = [&](double tile_count) {
    return static_cast<std::size_t>(
        std::ceil(kPartnerCount * tile_count * static_cast<double>(owners.size()) / total_count));
  };
  for (std::size_t index = 0; index < others.size(); ++index) {
    if (index < count_partners(excess_count) ||
        index + count_partners(deficit_count) >= others.size()) {
      group.push_back(others[index]);
    }
  }
  return group;
}

// Fills the last `received_counts` slots of each owner with consecutive elements of `tiles`. Every
// part and manifest lists the runs of its tiles, so these should be few.
void distribute_tiles(const Tiles& tiles, const std::map<Owner*, std::size_t>& received_counts) {
  auto next_tile = tiles.begin();
  std::vector<std::pair<Owner*, std::size_t>> receivers(received_counts.begin(),
                                                        received_counts.end());
  std::ranges::sort(receivers, {}, [](const auto& entry) {
    return std::pair(entry.first->cell, entry.first->id);
  });
  for (const auto& [receiver, count] : receivers) {
    std::copy_n(next_tile, count, receiver->tiles.end() - static_cast<std::ptrdiff_t>(count));
    next_tile += static_cast<std::ptrdiff_t>(count);
  }
}

// Minimizes the highest load in `group`. Returns whether a tile was assigned or moved.
bool balance_group(const Group& group, const Tiles& unassigned) {
  std::map<Owner*, std::size_t> received_counts;
  for (std::size_t count = 0; count < unassigned.size(); ++count) {
    Owner* const receiver = std::ranges::min(group, compare_load(1));
    receiver->tiles.emplace_back();
    ++received_counts[receiver];
  }
  distribute_tiles(unassigned, std::exchange(received_counts, {}));
  // A donor's tiles are collected first, so that each receiver gets those of only one or two
  // donors.
  std::map<Owner*, Tiles> donated_tiles;
  while (!group.empty()) {
    Owner& donor = *std::ranges::max(group, compare_load(0));
    Owner& receiver = *std::ranges::min(group, compare_load(1));
    if ((receiver.tiles.size() + 1) * donor.capacity >= donor.tiles.size() * receiver.capacity) {
      break;
    }
    donated_tiles[&donor].push_back(donor.tiles.back());
    donor.tiles.pop_back();
    receiver.tiles.emplace_back();
    ++received_counts[&receiver];
  }
  Tiles moved_tiles;
  for (const auto& [donor, tiles] : donated_tiles) {
    moved_tiles.insert(moved_tiles.end(), tiles.begin(), tiles.end());
  }
  distribute_tiles(moved_tiles, received_counts);
  return !unassigned.empty() || !moved_tiles.empty();
}

// Balances the members of each cell that has about its share of the tiles. A move between two cells
// makes the stored parts and layers of all their holders incomplete. Returns whether a tile moved.
bool balance_within_cells(const Group& owners, double tolerance) {
  std::map<std::uint32_t, Group> cells;
  for (Owner* const owner : owners) {
    cells[owner->cell].push_back(owner);
  }
  const double total_capacity = sum_capacities(owners);
  bool has_moved = false;
  for (const auto& [cell, members] : cells) {
    const double share = kTileCount * sum_capacities(members) / total_capacity;
    const double excess = static_cast<double>(count_tiles(members)) - share;
    // A node that is added takes its tiles from all cells.
    if (excess <= kShareTolerance * share &&
        -2 * excess * static_cast<double>(members.size()) <= share) {
      has_moved |= balance_group(select_affected_owners(members, 0, tolerance), {});
    }
  }
  return has_moved;
}

// Returning a displaced tile restores the tile sets with which the nodes built their older layers.
// A node that returns with a fraction of its share gets none, because most would move twice.
void update_displaced_tiles(Placement& placement) {
  constexpr std::uint64_t kMaxReturnedShareCount = 2;
  for (std::uint32_t tile = 0; tile < kTileCount; ++tile) {
    if (!placement.is_node_responsive(placement.tile_owners[tile])) {
      placement.displaced_tiles.try_emplace(tile, placement.tile_owners[tile]);
    }
  }
  std::map<NodeId, std::uint64_t> displaced_counts;
  for (const auto& [tile, owner] : placement.displaced_tiles) {
    ++displaced_counts[owner];
  }
  std::uint64_t total_capacity = 0;
  for (const NodeInfo& node : placement.nodes) {
    total_capacity += node.is_eligible() && !node.is_overloaded ? node.get_capacity() : 0;
  }
  std::erase_if(placement.displaced_tiles, [&](const auto& entry) {
    const NodeInfo* owner = placement.find_node(entry.second);
    const bool has_returned = placement.is_node_responsive(entry.second);
    if (has_returned && !owner->is_draining &&
        displaced_counts.at(owner->id) * total_capacity <=
            kMaxReturnedShareCount * kTileCount * owner->get_capacity()) {
      placement.planned_tiles[entry.first] = owner->id;
    }
    return owner == nullptr || has_returned || owner->is_draining;
  });
}

// Gives each tile of an unresponsive owner to its standby, if that is among `owners`.
void promote_standbys(Placement& placement, std::vector<Owner>& owners) {
  for (std::uint32_t tile = 0; tile < kTileCount; ++tile) {
    if (!placement.is_node_responsive(placement.tile_owners[tile]) &&
        find_candidate(owners, placement.tile_standbys[tile]) != nullptr) {
      placement.tile_owners[tile] = placement.tile_standbys[tile];
    }
  }
}

// Adds each tile to its planned owner, or else to its current one, or else to its standby. Returns
// the tiles for which `owners` has none of them.
Tiles collect_tiles(const Placement& placement, std::vector<Owner>& owners) {
  Tiles unassigned;
  for (std::uint32_t tile = 0; tile < kTileCount; ++tile) {
    const auto plan = placement.planned_tiles.find(tile);
    Owner* owner =
        plan != placement.planned_tiles.end() ? find_candidate(owners, plan->second) : nullptr;
    owner = owner != nullptr ? owner : find_candidate(owners, placement.tile_owners[tile]);
    owner = owner != nullptr ? owner : find_candidate(owners, placement.tile_standbys[tile]);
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
  placement.tile_standbys.resize(kTileCount, kNoNode);
  update_displaced_tiles(placement);
  std::vector<Owner> owners = select_candidates<Owner>(placement, [](const NodeInfo& node) {
    return std::pair(!node.is_draining, !node.is_overloaded);
  });
  for (Owner& owner : owners) {
    owner.cell = placement.get_cell(owner.id);
  }
  promote_standbys(placement, owners);
  Tiles unassigned = collect_tiles(placement, owners);
  Group group;
  std::ranges::transform(owners, std::back_inserter(group), [](Owner& owner) { return &owner; });
  // Exact shares are not worth moves that compete with the recovery from a failure.
  if (owners.size() <= 2 * kPartnerCount && placement.displaced_tiles.empty()) {
    balance_group(group, unassigned);
  } else {
    const double tolerance = get_share_tolerance(placement);
    while (
        (placement.has_cells() && unassigned.empty() && balance_within_cells(group, tolerance)) ||
        balance_group(select_affected_owners(group, unassigned.size(), tolerance), unassigned)) {
      unassigned.clear();
    }
  }
  placement.planned_tiles.clear();
  for (const Owner& owner : owners) {
    for (const std::uint32_t tile : owner.tiles) {
      if (!placement.is_node_responsive(placement.tile_owners[tile])) {
        placement.tile_owners[tile] = owner.id;
      } else if (placement.tile_owners[tile] != owner.id) {
        placement.planned_tiles[tile] = owner.id;
      }
    }
  }
  assign_standbys(placement);
}

}  // namespace trafmat
