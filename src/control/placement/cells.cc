#include "control/placement/cells.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <deque>
#include <map>
#include <set>
#include <tuple>
#include <utility>

namespace trafmat {
namespace {

constexpr std::uint32_t kMinCellCount = 4;

// A node of this or less would delay all owners of its cell. One move at most halves a capacity.
constexpr std::uint32_t kMinCapacityPercent = 50;

bool is_available(const NodeInfo* node) {
  return node->is_eligible() && !node->is_overloaded &&
         node->capacity_percent > kMinCapacityPercent;
}

// A power of two, so that a growing cluster divides each cell in two and its parts stay useful.
std::uint32_t choose_cell_count(const Placement& placement) {
  std::uint32_t max_count = UINT32_MAX;
  for (const NodeInfo& node : placement.nodes) {
    max_count = node.max_cell_count == 0 ? max_count : std::min(max_count, node.max_cell_count);
  }
  max_count = max_count == UINT32_MAX ? kDefaultMaxCellCount : max_count;
  if (placement.nodes.size() <= max_count) {
    return 0;
  }
  const auto root =
      static_cast<std::uint32_t>(std::sqrt(1.5 * static_cast<double>(placement.nodes.size())));
  return std::min(max_count, std::max(kMinCellCount, std::bit_floor(root)));
}

}  // namespace

Cells::Cells(PlacementPtr placement)
    : placement_(std::move(placement)), members_(placement_->cell_count) {
  for (const NodeInfo& node : placement_->nodes) {
    if (node.slot != kNoSlot) {
      members_[node.slot % members_.size()].push_back(&node);
    }
  }
  std::size_t min_size = SIZE_MAX;
  for (std::vector<const NodeInfo*>& members : members_) {
    std::ranges::sort(members, {}, &NodeInfo::slot);
    min_size = std::min(min_size, members.size());
  }
  row_count_ = std::max<std::size_t>(min_size, 1);
}

bool Cells::is_node_available(NodeId node) const {
  const NodeInfo* const info = placement_->find_node(node);
  return info != nullptr && is_available(info);
}

bool Cells::is_row_available(std::size_t cell, std::uint32_t row) const {
  return row < members_[cell].size() && is_available(members_[cell][row]);
}

std::vector<TileSet> Cells::list_cell_tiles() const {
  std::vector<TileSet> tiles(members_.size());
  const std::vector<NodeId>& owners = placement_->tile_owners;
  std::size_t cell = 0;
  for (std::size_t tile = 0; tile < owners.size(); ++tile) {
    cell = tile > 0 && owners[tile] == owners[tile - 1] ? cell : get_cell(owners[tile]);
    tiles[cell].set(tile);
  }
  return tiles;
}

std::uint32_t Cells::get_feed_row(FeedId feed) const {
  const std::vector<FeedInfo>& feeds = placement_->feeds;
  const std::uint32_t index =
      std::ranges::lower_bound(feeds, feed, {}, &FeedInfo::id) - feeds.begin();
  const std::uint32_t active_count =
      placement_->active_row_count == 0 ? row_count_ : placement_->active_row_count;
  return (placement_->first_active_row + (index % active_count)) % row_count_;
}

std::vector<NodeId> Cells::list_holders(std::size_t cell, std::uint32_t row, FeedId feed,
                                        std::size_t count) const {
  const std::vector<const NodeInfo*>& members = members_[cell];
  const auto get_candidate = [&](std::size_t rank) {
    const std::size_t distance =
        rank == 0 ? 0 : 1 + ((feed / row_count_ + rank - 1) % (members.size() - 1));
    return members[(row + distance) % members.size()];
  };
  std::vector<NodeId> holders;
  const auto get_tier = [](const NodeInfo* node) {
    return is_available(node) ? 0 : node->is_eligible() && !node->is_overloaded ? 1 : 2;
  };
  for (const int tier : {0, 1, 2}) {
    for (std::size_t rank = 0; rank < members.size() && holders.size() < count; ++rank) {
      const NodeInfo* const node = get_candidate(rank);
      if (node->is_up && get_tier(node) == tier) {
        holders.push_back(node->id);
      }
    }
  }
  if (holders.empty() && !members.empty()) {
    holders.push_back(get_candidate(0)->id);
  }
  return holders;
}

NodeId Cells::get_holder(std::size_t cell, FeedId feed) const {
  const std::vector<NodeId> holders = list_holders(cell, get_feed_row(feed), feed, 1);
  return holders.empty() ? kNoNode : holders.front();
}

std::vector<std::vector<NodeId>> Cells::group_nodes(std::span<const NodeId> nodes) const {
  std::vector<std::vector<NodeId>> groups;
  std::map<std::size_t, std::size_t> output_indexes;
  for (const NodeId node : nodes) {
    const auto entry = output_indexes.emplace(get_cell(node), groups.size()).first;
    groups.resize(output_indexes.size());
    groups[entry->second].push_back(node);
  }
  return groups;
}

NodeId Cells::choose_relay(std::span<const NodeId> members, NodeId peer) const {
  const std::size_t row = get_slot(peer) / members_.size();
  // The difference wraps around for an earlier row.
  return std::ranges::min(members, {},
                          [&](NodeId node) { return (get_slot(node) / members_.size()) - row; });
}

NodeId Cells::choose_next_hop(NodeId source, NodeId destination) const {
  std::vector<NodeId> candidates = {source};
  for (const NodeInfo* const node : members_[get_cell(source)]) {
    if (is_available(node)) {
      candidates.push_back(node->id);
    }
  }
  const NodeId relay = choose_relay(candidates, destination);
  return relay == source ? destination : relay;
}

std::uint32_t Cells::get_slot(NodeId node) const {
  const NodeInfo* const info = placement_->find_node(node);
  return info == nullptr || info->slot == kNoSlot ? 0 : info->slot;
}

bool are_neighbors(const Placement& placement, NodeId left, NodeId right) {
  if (!placement.has_cells()) {
    return true;
  }
  const NodeInfo* const first = placement.find_node(left);
  const NodeInfo* const second = placement.find_node(right);
  const std::uint32_t count = placement.cell_count;
  return first != nullptr && second != nullptr &&
         (first->slot % count == second->slot % count ||
          first->slot / count == second->slot / count);
}

void assign_cells(Placement& placement) {
  const std::uint32_t cell_count = placement.cell_count = choose_cell_count(placement);
  if (cell_count == 0) {
    return;
  }
  struct Zone {
    std::deque<NodeInfo*> unassigned_nodes;
    std::map<std::uint32_t, int> counts_by_cell;
    std::map<std::uint32_t, int> counts_by_row;
  };
  std::map<std::string_view, Zone> zones;
  std::set<std::uint32_t> used_slots;
  const auto record_slot = [&](Zone& zone, std::uint32_t slot) {
    used_slots.insert(slot);
    ++zone.counts_by_cell[slot % cell_count];
    ++zone.counts_by_row[slot / cell_count];
  };
  for (NodeInfo& node : placement.nodes) {
    if (node.slot != kNoSlot) {
      record_slot(zones[node.get_zone()], node.slot);
    } else if (node.is_up || node.incarnation != 0) {
      zones[node.get_zone()].unassigned_nodes.push_back(&node);
    }
  }
  for (std::uint32_t slot = 0;; ++slot) {
    std::erase_if(zones, [](const auto& entry) { return entry.second.unassigned_nodes.empty(); });
    if (zones.empty()) {
      return;
    }
    if (used_slots.contains(slot)) {
      continue;
    }
    const auto get_rank = [&](auto& entry) {
      Zone& zone = entry.second;
      return std::tuple(
          zone.counts_by_row[slot / cell_count] + zone.counts_by_cell[slot % cell_count],
          -std::ssize(zone.unassigned_nodes), zone.unassigned_nodes.front()->id);
    };
    Zone& zone = std::ranges::min_element(zones, {}, get_rank)->second;
    zone.unassigned_nodes.front()->slot = slot;
    zone.unassigned_nodes.pop_front();
    record_slot(zone, slot);
  }
}

}  // namespace trafmat
