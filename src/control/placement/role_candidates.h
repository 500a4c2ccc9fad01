#pragma once

#include <algorithm>
#include <vector>

#include "control/placement/placement.h"

namespace trafmat {

// Returns Candidate{id, capacity, load_percent} for the up nodes with the highest `get_rank(node)`,
// in id order.
template <typename Candidate, typename RankFunction>
[[nodiscard]] std::vector<Candidate> select_candidates(const Placement& placement,
                                                       RankFunction get_rank) {
  std::vector<Candidate> candidates;
  const NodeInfo* best = nullptr;
  for (const NodeInfo& node : placement.nodes) {
    if (!node.is_up) {
      continue;
    }
    if (best == nullptr || get_rank(node) > get_rank(*best)) {
      candidates.clear();
      best = &node;
    }
    if (get_rank(node) == get_rank(*best)) {
      candidates.push_back({node.id, node.get_capacity(), node.load_percent});
    }
  }
  return candidates;
}

// Returns null unless node `id` is among `candidates`, which are in id order.
template <typename Candidate>
[[nodiscard]] Candidate* find_candidate(std::vector<Candidate>& candidates, NodeId id) {
  const auto candidate = std::ranges::lower_bound(candidates, id, {}, &Candidate::id);
  return candidate != candidates.end() && candidate->id == id ? &*candidate : nullptr;
}

}  // namespace trafmat
