#include "control/placement/standby_assignment.h"

#include <algorithm>
#include <map>
#include <tuple>
#include <utility>
#include <vector>

#include "control/placement/failure_domains.h"

namespace trafmat {
namespace {

// Up to this many candidates are all used, so that a promotion keeps their shares equal.
constexpr std::size_t kMaxPartnerCount = kPartnerCount * 3 / 2;
// With fewer candidates in the owner's cell, a promotion would overload them.
constexpr std::size_t kMinMemberPartnerCount = 3;
// An owner's tiles are divided again once a standby has this many times their mean.
constexpr double kMaxImbalance = 1.25;

using Tiles = std::vector<std::uint32_t>;

struct Partner {
  NodeId id = 0;
  Tiles tiles;
  std::size_t received_count = 0;
};

// Returns, in id order, the nodes that may be standbys of the tiles of `owner`.
std::vector<NodeId> list_standby_candidates(const Placement& placement,
                                            const FailureDomains& domains, NodeId owner) {
  std::vector<NodeId> independent_nodes;
  std::vector<NodeId> other_nodes;
  // A failure then moves no tile to another cell, so the cells' parts and holders stay useful.
  std::vector<NodeId> independent_members;
  for (const NodeInfo& node : placement.nodes) {
    if (node.id != owner && node.is_eligible() && !node.is_overloaded) {
      const bool is_independent = domains.get_domain(node.id) != domains.get_domain(owner);
      (is_independent ? independent_nodes : other_nodes).push_back(node.id);
      if (is_independent && placement.has_cells() &&
          placement.get_cell(node.id) == placement.get_cell(owner)) {
        independent_members.push_back(node.id);
      }
    }
  }
  if (independent_members.size() >= kMinMemberPartnerCount) {
    return independent_members;
  }
  return independent_nodes.empty() ? other_nodes : independent_nodes;
}

class StandbyAssigner {
 public:
  explicit StandbyAssigner(Placement& placement) : placement_(placement), domains_(placement) {
    for (const NodeId standby : placement.tile_standbys) {
      ++standby_tile_counts_[standby];
    }
  }

  void assign_owner_tiles(NodeId owner, const Tiles& tiles) {
    const std::vector<NodeId> candidates = list_standby_candidates(placement_, domains_, owner);
    const std::size_t partner_count = std::min(
        tiles.size(), candidates.size() <= kMaxPartnerCount ? candidates.size() : kPartnerCount);
    std::vector<Partner> partners = list_current_partners(tiles, candidates);
    // The owner of tiles from many nodes would otherwise inherit all their standbys.
    partners.resize(std::min(partners.size(), kMaxPartnerCount));
    if (partner_count > 0 && placement_.displaced_tiles.empty() &&
        placement_.planned_tiles.empty() &&
        placement_.find_node(owner)->capacity_percent >= kMinFullCapacityPercent) {
      release_excess_tiles(partners, (tiles.size() + partner_count - 1) / partner_count);
    }
    const Tiles unassigned = list_unassigned_tiles(tiles, partners);
    if (!unassigned.empty()) {
      add_partners(owner, candidates, partner_count, partners);
      distribute_tiles(unassigned, partners);
    }
  }

 private:
  // Returns the `candidates` that are standbys of some of `tiles`, those with the most first.
  [[nodiscard]] std::vector<Partner> list_current_partners(
      const Tiles& tiles, const std::vector<NodeId>& candidates) const {
    std::map<NodeId, Tiles> tiles_by_standby;
    for (const std::uint32_t tile : tiles) {
      tiles_by_standby[placement_.tile_standbys[tile]].push_back(tile);
    }
    std::vector<Partner> partners;
    for (auto& [standby, standby_tiles] : tiles_by_standby) {
      if (std::ranges::binary_search(candidates, standby)) {
        partners.push_back({standby, std::move(standby_tiles)});
      }
    }
    std::ranges::sort(partners, std::greater(), [](const Partner& partner) {
      return std::pair(partner.tiles.size(), partner.id);
    });
    return partners;
  }

  static void release_excess_tiles(std::vector<Partner>& partners, std::size_t mean_count) {
    if (!partners.empty() && static_cast<double>(partners.front().tiles.size()) >
                                 (kMaxImbalance * static_cast<double>(mean_count)) + 1) {
      for (Partner& partner : partners) {
        partner.tiles.resize(std::min(partner.tiles.size(), mean_count));
      }
    }
  }

  [[nodiscard]] static Tiles list_unassigned_tiles(Tiles tiles,
                                                   const std::vector<Partner>& partners) {
    TileSet assigned_tiles;
    for (const Partner& partner : partners) {
      for (const std::uint32_t tile : partner.tiles) {
        assigned_tiles.set(tile);
      }
    }
    std::erase_if(tiles, [&](std::uint32_t tile) { return assigned_tiles[tile]; });
    return tiles;
  }

  // Adds the `candidates` with the fewest standby tiles per capacity, and then the next ids.
  void add_partners(NodeId owner, const std::vector<NodeId>& candidates, std::size_t partner_count,
                    std::vector<Partner>& partners) {
    std::vector<std::tuple<double, NodeId, NodeId>> ranking;
    for (const NodeId id : candidates) {
      if (std::ranges::count(partners, id, &Partner::id) == 0) {
        ranking.emplace_back(static_cast<double>(standby_tile_counts_[id]) /
                                 static_cast<double>(placement_.find_node(id)->get_capacity()),
                             id - owner, id);
      }
    }
    std::ranges::sort(ranking);
    for (std::size_t index = 0; partners.size() < partner_count; ++index) {
      partners.push_back({std::get<2>(ranking[index])});
    }
  }

  // Each partner gets consecutive elements of `tiles`, because parts and manifests list runs.
  void distribute_tiles(const Tiles& tiles, std::vector<Partner>& partners) {
    if (partners.empty()) {
      partners.push_back({kNoNode});
    }
    for (std::size_t count = 0; count < tiles.size(); ++count) {
      ++std::ranges::min_element(partners, {}, [](const Partner& partner) {
          return partner.tiles.size() + partner.received_count;
        })->received_count;
    }
    auto tile = tiles.begin();
    for (const Partner& partner : partners) {
      for (std::size_t count = 0; count < partner.received_count; ++count, ++tile) {
        --standby_tile_counts_[std::exchange(placement_.tile_standbys[*tile], partner.id)];
        ++standby_tile_counts_[partner.id];
      }
    }
  }

  Placement& placement_;
  const FailureDomains domains_;
  std::map<NodeId, std::size_t> standby_tile_counts_;
};

}  // namespace

void assign_standbys(Placement& placement) {
  placement.tile_standbys.resize(kTileCount, kNoNode);
  std::map<NodeId, Tiles> tiles_by_owner;
  for (std::uint32_t tile = 0; tile < kTileCount; ++tile) {
    tiles_by_owner[placement.tile_owners[tile]].push_back(tile);
  }
  StandbyAssigner assigner(placement);
  for (const auto& [owner, tiles] : tiles_by_owner) {
    assigner.assign_owner_tiles(owner, tiles);
  }
}

std::map<NodeId, NodeId> choose_mirrors(const Placement& placement) {
  std::map<NodeId, NodeId> mirrors;
  if (placement.has_cells() || placement.feature_version < 5) {
    return mirrors;
  }
  const FailureDomains domains(placement);
  std::vector<NodeId> ring(placement.nodes.size());
  std::ranges::transform(placement.nodes, ring.begin(), &NodeInfo::id);
  ring = domains.interleave_nodes(std::move(ring));
  for (std::size_t index = 0; index < ring.size(); ++index) {
    int best_rank = 0;
    for (std::size_t distance = 1; distance < ring.size() && best_rank < 4; ++distance) {
      const NodeInfo& next = *placement.find_node(ring[(index + distance) % ring.size()]);
      const int rank = 1 + (domains.are_independent(ring[index], next.id) ? 2 : 0) +
                       (next.capacity_percent >= kMinFullCapacityPercent ? 1 : 0);
      if (next.is_eligible() && !next.is_overloaded && rank > best_rank) {
        mirrors[ring[index]] = next.id;
        best_rank = rank;
      }
    }
  }
  return mirrors;
}

}  // namespace trafmat
