#include "control/placement/log_handover.h"

#include <absl/random/random.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/future.h"
#include "control/placement/leader_assignment.h"

namespace trafmat {
namespace {

// Per call. The next failed takeover probes another sample.
constexpr std::size_t kMaxCandidateCount = 8;

// Returns the `targets` for which `witness` does not confirm that it reaches them.
Task<std::vector<NodeId>> find_unreachable_nodes(PeerMonitor& monitor, NodeId witness,
                                                 std::vector<NodeId> targets) {
  std::vector<Task<ProbeOutcome>> probes;
  probes.reserve(targets.size());
  for (const NodeId target : targets) {
    probes.push_back(monitor.request_probe(witness, target));
  }
  const std::vector<ProbeOutcome> outcomes = co_await gather_results(std::move(probes));
  std::vector<NodeId> unreachable;
  for (std::size_t index = 0; index < targets.size(); ++index) {
    if (!is_reachable(outcomes[index])) {
      unreachable.push_back(targets[index]);
    }
  }
  co_return unreachable;
}

}  // namespace

Task<Status> hand_over_log(const MemberContext& context, PlacementReplicator& replicator,
                           PeerMonitor& monitor, LogId log, std::vector<NodeId> members) {
  const NodeId self = context.config.node_id;
  const std::vector<NodeId> unreachable =
      co_await find_unreachable_nodes(monitor, self, std::move(members));
  if (unreachable.empty()) {
    co_return Status{};
  }
  const PlacementPtr placement = context.placements.get_placement();
  std::vector<NodeId> candidates = list_leader_candidates(*placement);
  std::erase(candidates, self);
  // A random order breaks ties, so that the log does not alternate between two nodes.
  std::ranges::shuffle(candidates, absl::InsecureBitGen());
  candidates.resize(std::min(candidates.size(), kMaxCandidateCount));
  // An overloaded node is chosen only if it reaches more members than the others.
  std::ranges::partition(candidates,
                         [&](NodeId node) { return !placement->is_node_overloaded(node); });
  std::vector<Task<std::vector<NodeId>>> probes;
  probes.reserve(candidates.size());
  for (const NodeId candidate : candidates) {
    probes.push_back(find_unreachable_nodes(monitor, candidate, unreachable));
  }
  const auto results = co_await gather_results(std::move(probes));
  const auto best = std::ranges::min_element(results, {}, std::ranges::size);
  if (best == results.end() || best->size() == unreachable.size()) {
    co_return Status{};
  }
  const NodeId receiver = candidates[best - results.begin()];
  TRAFMAT_CO_TRY(co_await replicator.commit_change([&](Placement& next) {
    if (next.get_log_leader(log) == self) {
      apply_log_handover(next, log, receiver);
    }
    return Status{};
  }));
  if (context.placements.get_placement()->get_log_leader(log) == receiver) {
    spdlog::warn("handed {} over to node={}: this node cannot reach its members={}",
                 !is_feed_log(log) ? "the publisher's log" : fmt::format("feed={}", log), receiver,
                 fmt::join(unreachable, ","));
  }
  co_return Status{};
}

}  // namespace trafmat
