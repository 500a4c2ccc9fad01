#include "cluster/role_assignment.h"

#include <algorithm>

namespace trafmat {
namespace {

// Each pointer refers to the field that names the holder of one role.
using Roles = std::vector<NodeId*>;

struct Candidate {
  NodeId id = 0;
  std::uint64_t weight = 1;
  Roles roles;
};

using Candidates = std::vector<Candidate>;  // Sorted by id.

enum class RoleKind : std::uint8_t { kTileOwner, kLogLeader };

// Returns the up nodes that are best suited to `kind`.
Candidates select_candidates(const Placement& placement, RoleKind kind) {
  Candidates candidates;
  int best_rank = 0;
  for (const NodeInfo& node : placement.nodes) {
    const bool is_capable = kind == RoleKind::kTileOwner || node.reaches_etcd;
    const int rank =
        (is_capable ? 4 : 0) + (node.is_draining ? 0 : 2) + (node.dedicated_feeds.empty() ? 1 : 0);
    if (!node.is_up || rank < best_rank) {
      continue;
    }
    if (rank > best_rank) {
      candidates.clear();
      best_rank = rank;
    }
    candidates.push_back({node.id, node.weight, {}});
  }
  return candidates;
}

Candidate* find_candidate(Candidates& candidates, NodeId id) {
  const auto candidate = std::ranges::lower_bound(candidates, id, {}, &Candidate::id);
  return candidate != candidates.end() && candidate->id == id ? &*candidate : nullptr;
}

// Orders candidates by their load per weight after receiving `added_count` roles.
auto compare_load(std::size_t added_count) {
  return [added_count](const Candidate& left, const Candidate& right) {
    return (left.roles.size() + added_count) * right.weight <
           (right.roles.size() + added_count) * left.weight;
  };
}

void assign_role(NodeId* role, Candidate& receiver) {
  *role = receiver.id;
  receiver.roles.push_back(role);
}

// Returns `candidates` with the roles that they now hold.
Candidates balance_roles(const Roles& roles, Candidates candidates) {
  Roles unassigned;
  for (NodeId* role : roles) {
    Candidate* holder = find_candidate(candidates, *role);
    (holder != nullptr ? holder->roles : unassigned).push_back(role);
  }
  for (NodeId* role : unassigned) {
    assign_role(role, *std::ranges::min_element(candidates, compare_load(1)));
  }
  while (true) {
    Candidate& donor = *std::ranges::max_element(candidates, compare_load(0));
    Candidate& receiver = *std::ranges::min_element(candidates, compare_load(1));
    if ((receiver.roles.size() + 1) * donor.weight >= donor.roles.size() * receiver.weight) {
      return candidates;
    }
    assign_role(donor.roles.back(), receiver);
    donor.roles.pop_back();
  }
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
      placement.tile_owners[entry.first] = owner->id;
    }
    return owner == nullptr || owner->is_up || owner->is_draining;
  });
}

void assign_tiles(Placement& placement) {
  update_displaced_tiles(placement);
  Roles tiles;
  for (NodeId& owner : placement.tile_owners) {
    tiles.push_back(&owner);
  }
  // A donor gives its last roles first, so displaced tiles move before any other.
  std::ranges::partition(tiles, [&](const NodeId* owner) {
    return !placement.displaced_tiles.contains(owner - placement.tile_owners.data());
  });
  balance_roles(tiles, select_candidates(placement, RoleKind::kTileOwner));
}

NodeId find_dedicated_leader(const Placement& placement, FeedId feed) {
  for (const NodeInfo& node : placement.nodes) {
    if (node.is_eligible() && node.reaches_etcd &&
        std::ranges::count(node.dedicated_feeds, feed) > 0) {
      return node.id;
    }
  }
  return kNoNode;
}

void assign_log_leaders(Placement& placement) {
  Roles active_feeds;
  Roles retired_feeds;
  for (FeedInfo& feed : placement.feeds) {
    if (const NodeId leader = find_dedicated_leader(placement, feed.id); leader != kNoNode) {
      feed.leader = leader;
    } else {
      (feed.is_retired ? retired_feeds : active_feeds).push_back(&feed.leader);
    }
  }
  const Candidates candidates = select_candidates(placement, RoleKind::kLogLeader);
  balance_roles(retired_feeds, candidates);
  Candidates leaders = balance_roles(active_feeds, candidates);
  if (find_candidate(leaders, placement.publisher) == nullptr) {
    // Ties go to the highest id, because the next feed goes to the lowest.
    placement.publisher = std::min_element(leaders.rbegin(), leaders.rend(), compare_load(1))->id;
  }
}

}  // namespace

void assign_roles(Placement& placement) {
  if (placement.is_formed() && std::ranges::any_of(placement.nodes, &NodeInfo::is_up)) {
    assign_tiles(placement);
    assign_log_leaders(placement);
  }
}

}  // namespace trafmat
