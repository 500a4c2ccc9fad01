#include "server/table_quorum.h"

#include <algorithm>
#include <utility>

namespace trafmat {
namespace {

std::size_t count_votes(const VoterSet& nodes, const VoterSet& voters) {
  return std::ranges::count_if(nodes, [&](NodeId node) { return voters.contains(node); });
}

bool has_majority(const VoterSet& nodes, const VoterSet& voters) {
  return 2 * count_votes(nodes, voters) > voters.size();
}

template <typename Predicate>
void erase_old_sets(std::vector<VoterSet>& sets, Predicate predicate) {
  if (!sets.empty()) {
    const auto last = sets.end() - 1;
    sets.erase(std::remove_if(sets.begin(), last, predicate), last);
  }
}

}  // namespace

void VoterConfiguration::follow_placement(std::uint64_t current_generation_id,
                                          const Placement& placement) {
  VoterSet voters;
  for (const NodeInfo& node : placement.nodes) {
    if (!node.is_draining) {
      voters.insert(node.id);
    }
  }
  if (generation_id != current_generation_id || sets.empty()) {
    *this = {current_generation_id, placement.version, {std::move(voters)}};
  } else if (placement.version > placement_version && voters != sets.back()) {
    placement_version = placement.version;
    std::erase(sets, voters);
    sets.push_back(std::move(voters));
  }
}

void VoterConfiguration::drop_old_sets(const VoterConfiguration& saved_configuration,
                                       const VoterSet& saved_nodes) {
  // After another append, the saved revision is no newer than those that end in an old set.
  if (saved_configuration.placement_version == placement_version) {
    erase_old_sets(sets, [&](const VoterSet& voters) { return has_majority(saved_nodes, voters); });
  }
}

void VoterConfiguration::remove_stopped_node(NodeId node) {
  for (std::size_t index = 0; index + 1 < sets.size(); ++index) {
    sets[index].erase(node);
  }
  erase_old_sets(sets, [](const VoterSet& voters) { return voters.empty(); });
}

const VoterSet* VoterConfiguration::find_set_without_majority(const VoterSet& saved_nodes) const {
  const auto voters = std::ranges::find_if(
      sets, [&](const VoterSet& candidate) { return !has_majority(saved_nodes, candidate); });
  return voters == sets.end() ? nullptr : &*voters;
}

BootTime ConfirmationRound::add_response(NodeId peer, Duration peer_age,
                                         const VoterConfiguration& voters) {
  responders_.insert(peer);
  const bool has_half = !voters.sets.empty() && 2 * count_votes(responders_, voters.sets.back()) >=
                                                    voters.sets.back().size();
  // The peer's own confirmation also holds for a node that has adopted its table.
  return has_half ? request_time_ : request_time_ - peer_age;
}

}  // namespace trafmat
